# Origins save replays, and keep live feeds in memory

**Problem.** What an origin confirms as saved must survive a power cut. Six cameras bring 21 MB a second, and a replay
brings 55 MB at once, half a second before the house taps it.

**Live feeds are not written.** A live segment is worthless after 30 s, the other origin has it, and syncing all of them
would keep the disk busy for good, beside a controller's log on a small installation. So the answer to a live PUT says
"published", never "saved". Writing them was not built, so this rests on reasoning alone. The price is memory: with six
feeds an origin peaked at 1.1 to 1.4 GB, and at 0.82 to 0.92 GB on a full house once the collector was set to run at 25%
growth. And if both origins fail together, the next replay can reach back only to their return.

**A replay is published first and confirmed afterwards.** Fans need not wait for the disk; the operator must. With a
hung or full disk the replay still plays, and the call hangs or fails.

**Origins are equals, with no log between them.** Each subscribes to the other as a link does, and copies what it lacks
after 300 ms. That one rule covers an empty, old or damaged disk, a cut from the encoder, and an encoder that feeds only
one origin. Two nodes cannot both stay available and agree, so two encoders that send different bytes to origins that
are cut apart are detected, not prevented.

**A trap: "the last 16 s" is not one thing.** An origin that is paused, and hears the call when it wakes, would cut other
seqs under the same name. So the client settles on the seqs first and sends those to both.

**The test.** On Pebble's crashable file system the power is cut before every create, sync and rename, and after every
confirmation, keeping none or half of what was unsynced: 68 cuts. It fails when any one of three syncs is removed: the
file's, the folder's, or that of the folder's own name in its parent.

**A wrong guess.** When a seq's rungs were refused as misaligned, the origin at first kept them, so that an encoder need
only replace the bad one. Then resending the good ladder was refused too, until the bad rung's turn came. Now they go.

**Bounds in bytes.** With 100 feeds an origin took 4.2 GB. Twelve were cameras; the rest was replays, each held for 30 s after
its last use. Saved replays now share 512 MB, the least lately used leaving first, and the cameras' windows shorten to fit
`window_mb`. On `hopping` with 300 seats for 60 s, the largest origin went from 4,216 to 2,106 MB. The disk has `replays_mb`.

## What is kept, case by case

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

| | Where | After a crash or a power cut |
|---|---|---|
| Live feeds | Origins' memory: `window_seconds` of each, or less to fit `window_mb`, and one segment more for cuts that are under way. When a camera joins, what it pushes out can be cut for a second more, as far as that fits `window_mb`. | Copied back from the other origin. Lost if both go down; the encoder then sends the current segment again. |
| Replays | Origins' disks, and up to 512 MB of memory while they are watched or wait for the disk | Whatever was confirmed is there. A replay that an older version saved in whole segments is cut into parts when it is read. |
| The names of removed replays | Origins' disks, for ever: one small file each, and for a withdrawal an empty one besides | They stay removed, and withdrawn even if the first file cannot be read. |
| Withdrawals | Links' disks too, signed by an origin | Links tell them to any origin that missed them. |
| The origins' time | Links' disks, as the latest signed statement | Origins go on from it, though their clocks were set back. |

**An origin that starts** carries live video within a second, whatever its disk and its peers do: it waits half a second to hear of withdrawals. Replays wait until it
has read its disk and heard what the others hold. It gives up on a peer that is silent for a second, and on a disk
after 30 s. It is **ready** when it has read its own files back, has saved every replay that it knows another origin to have, and has copied
their live video. With an empty disk it is not ready until it has heard from all of them, though it carries live video
and new replays meanwhile. With a disk of its own and its peer down it is ready, and cannot know what it lacks: so
before you give up an origin's disk, see that `kestrel status` does not say to keep it. It says so of any origin that
does not answer, too.

**Damage.** Every saved byte is under a checksum, and each file is read back after a start and then daily. A file that
cannot be read is never deleted. It is tried again every second, and replaced by the other origin's copy if there is one.
If there is none, the origins are not ready and name the replay: withdraw it. As soon as they have all failed to read a
segment, the replay leaves the fans' list, and it returns if a copy can be read again. An origin that is away may have a
good copy, so they do not judge without it, nor take back what they have judged. A link lists the replay while any origin
that it reaches says that it plays. If the file is one that describes a replay or its removal, the origin names
the file and settles no short name meanwhile, since it may hide a rival. That ends when a copy of a settled replay has been saved beside it. Delete it if none will come.

**A full or hung disk** confirms nothing and stops nothing. An origin tries a small write every 2 s. It is not ready if that fails or takes 8 s, or if there is no room for 16 s of every camera. The newest replays play from memory, and past 512 MB the
oldest unsaved ones are given up. From a disk that has turned read-only the saved replays still play.

**After a change of the number of rungs,** earlier replays are not offered to fans. They keep their names, are copied, count towards the limits, and expire in their turn.
Nodes whose venue files have different ladders refuse each other, and their logs give both.

**What cannot be known.** A withdrawn replay can come back only while every origin and link that knows of the withdrawal
is down or has lost its disk. An origin with an empty or old disk, whose peer is down, does not know which short names are
taken, and may lend one to a new replay. The settled replay has it back as soon as the peer returns.
