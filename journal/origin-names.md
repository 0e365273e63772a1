# Who settles a name

**Problem.** An attack on `a857d0a` found seven faults in the origins, each reproduced on real processes. An encoder that
numbered from 0 again had links serve old bytes beside new ones. Two cuts under one name were both confirmed, and played
as a splice of two cameras. A clock that was set back deleted the newest replay. A withdrawn replay came back. An empty disk
said that it was ready. A damaged digest was never repaired, and a full disk filled the memory. Most have one cause:
`main/17` named whatever was last put under it, and the wall clock decided between rivals.

## The name of a content

| Option | Why not, or why |
|---|---|
| The controllers' store hands out names | Match night loses the controllers' majority and an origin at the same time, and a goal's replay must still play. So publishing cannot wait for the store, and bytes would need a name of their own anyway. Not built. |
| Origins save each feed's highest seq | Fails with an empty or old disk, and is what kept a camera with a wrong clock off air for good. |
| Each origin numbers its own takes | Origins that are cut apart give one camera two takes, and losing an origin becomes a break in the picture. Not built. |
| **The maker draws the take** | Needs no agreement, disk or clock. A cut's take is a digest of what is cut, so both origins make the same one. |

The price is in the interface: another encoder must send its segments to the full name that its declaration returned.

## The short name of a replay

Two nodes cannot both stay available and agree, so while one origin is away something must give. We let the replay play
under its short name at once, and confirm only its full name. The short name is settled when every origin has saved the
claim. Rivals from both sides of a split are both kept, and neither gets the short name, since it has by then meant one
thing to some fans and another to others.

The controllers' store as a third vote would settle short names with one origin down. It would add a port, a second
protocol and a dependence of origins on controllers, only to change which of two names a command prints. Not built.

## Withdrawals

An origin that missed a withdrawal needs a witness while the other is down. The links are sixty witnesses that it already
talks to. An origin signs each withdrawal, links save it, and they tell it to every origin.

## The order of replays

The simulation (`lab/sim/origins`) decided this. Its judge holds that a replay expires only if enough others
can be newer, and that the last one made never does.

| Order | Seeds that lose a replay |
|---|---|
| The wall clock | 206 of 3,000 |
| A logical clock alone. An origin with an empty disk starts it from 1, so its new replay looks the oldest | 26 of 3,000 |
| The same, and an origin stamps a replay that it missed above all that it knows (`88e4af5`) | 10 of 3,000 |
| **The lowest and the highest stamp are both kept, and only replays wholly above count as newer** | 0 of 20,000 |

The first two rows are the later design with that one rule changed. The third was our design until the simulation ran.
It fails when one origin has old replays that the other missed, and both have a new one: the old ones are stamped above it. With spans, replays from the two sides of a split do not
push each other out, so the limits can be exceeded for a while. We took that over deleting a replay that may be the newest.

## What else the simulation found

- An origin told links that a replay had expired, and crashed before saving that. It then kept the replay, and the links
  hid it for good. Links now take an expired replay back.
- Links passed withdrawals on only when they connected, and origins ignored those of takes that they did not know. A
  camera's withdrawn take was then accepted by an origin with a new disk, and stayed dead on the links.
- A link forgot a replay that no origin within its reach had any more, and lent the name to a rival, though the first was
  safe on the origin that was down. One seed in 30,000 showed it.
- With a read error and a full disk at once, the copy fetched to replace a file was given up for want of memory, and the
  good file was forgotten with it. Two seeds in 20,000 showed it.

Three of its failures were the judge's own. It let both copies of a file be damaged when a withdrawal had been asked for
and lost. It took one maker's word for which replays were older when two origins had made the same replay. And it wanted
links to forget that a claim was settled when the origin that said so had crashed.

A review then found the judge too kind in two places. It excused any number of replays over the limits after a split, and
one replay beyond repair excused them all. It now allows only as many as were made apart, and excuses each replay by itself.

## What a second attack found

Someone who had written none of this attacked it on real processes. Under random kills and pauses, 147 confirmed replays
and 7,744 segments were all right. But the simulation had small catalogues, honest links and disks that could be read at
a start, and the faults lay just outside those.

| Fault | Mend |
|---|---|
| With thousands of replays, the list for a new subscriber overran its queue. The subscriber was dropped and asked again, for ever | The list is made as the subscriber takes it, and live news passes it |
| A file that could not be read at a start was as good as absent. The origin was ready, and settled the name a second time | Until every file is read, it vouches for no name and is not ready |
| A stolen link filled an origin's memory with connections and unread answers | One connection for each node, bounded in bytes |
| A hung disk at a start stopped live video | The disk is read beside it |
| A replay could not be withdrawn while its only holder was down | The full name needs no holder |

The simulation now has unreadable files and slow disks at a start, and a subscriber that is busy. With those, the mutant
that settles a name before the peer has saved it was no longer caught: it needs a hung disk, a power cut and a rival, in
that order. Three runs in ten now end with that order, and it is caught in 368 seeds of 3,000.

**Left as it is.** An origin with a disk of its own is ready when its peer is down, though it cannot know what it lacks.
Waiting would keep the only origin unready for as long as the other is being repaired. `kestrel status` compares the two
instead, and says whose disk must be kept.

## Four faults that the second attack left

**Uploads that are given up filled the disk.** Only whole replays counted toward the limits.

| Option | Why not, or why |
|---|---|
| Count them with the whole ones | An upload that never finishes would push out a confirmed replay. |
| Delete any that is silent for 30 s | What looks unfinished may be whole on an origin that is away, and expiry reaches every origin. |
| Limits of their own. Expire while all origins are in touch, and refuse otherwise (`575a9c0`) | Our first choice. A cut takes up to 3 s to notice, so an upload that was finished on the other origin in those seconds was confirmed and then expired. With that order in the simulation, 27 seeds of 300 lost a replay. |
| Drop only this origin's copy of a silent upload | Each of its seqs was confirmed as saved, and the peer would copy them back. Not built. |
| **Limits of their own, and only refuse new uploads** | Nothing is deleted, so no timing matters: 0 seeds of 5,000. The price is a disk of about twice `replays_mb`, and that failed uploads can block later ones until an operator withdraws them, or newer cuts push them out. |

The first choice also left two holes. A declaration with no segment was not counted, though its headers are kept and sent to every link. And
only the bytes that had arrived were counted, so 200 uploads could begin small and grow to 2 GB each. Now an upload counts from its
declaration, at its nominal size. A segment may be three times that, so this bounds the disk only loosely.

**Rival encoders changed places when both origins restarted.** Live takes are not saved, so they were stamped afresh in
the order heard, while links that stayed up kept the old stamps. Saving them fails with an empty disk. The encoder's own
clock would keep a restarted encoder off the air for 6 s if it had gone back. Putting the order into the take's number
leaves too few random bits. So the encoder keeps the stamp that the origins gave it. Our first thought was that this is
enough, but an encoder that starts while both origins are down would then be stamped 1, so the wall clock is a floor. It
orders no saved data.

**A broken replay stayed listed**: for 30 s on a link that never heard of the damaged seq, and for good on one that had.
Telling links that it has expired would need no new field, but one passing read error would then end every viewing and
empty the caches. So it is a flag that only the list heeds. Peers cannot be told that the seq is gone, or one with an empty
disk would call itself ready. With three origins the simulation showed that a peer that had failed could be asked again
and again before the third, so it now waits its turn.

**A short name could be withdrawn falsely.** If this origin's own replay of that name was already removed, the call
succeeded, though the absent origin had another. And the refusal sent operators to the links for a full name, which links
do not list. The command could look the take up itself, but the links' public port is on the fans' network, with
another certificate. Not built: the refusal says how to do it.

These changes shifted the simulation's orders, and one seed in 5,000 then showed an older fault. An origin with an empty
disk relied on its peer to stamp its new replay above the peer's older ones. The peer lost its disk first, and the newest
replay expired. An origin now widens the stamps of its own pending replays when a peer's list brings one that it had missed.

A review of those mends found three more faults.

| Fault | Mend |
|---|---|
| A mistyped stamp was cut down to the highest allowed. So was the next encoder's after a restart, and the two tied | A stamp that is too high counts as none |
| Each replay in a peer's list widened every pending one again. With 100 on each side, 4,954 descriptions were queued for each link at once | That news waits until the subscriber has time |
| A mistyped full name was reported as withdrawn, with no warning, if every origin answered: while they were apart, or at a second try | An origin names only takes that it knew, and the command fails if none did |

**Left at first, and [since mended](bugs/d23-mended-replay-hidden.md).** A link heeded the last word on whether a replay is broken, from whichever origin. An origin that is cut off
keeps its word, so a link that reconnected to it could hide a replay that another had mended.
