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
