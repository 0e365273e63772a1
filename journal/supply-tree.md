# Segments reach the links down a striped tree

**Problem.** If every link fetches from the origins, their traffic grows with the venue: 666 links that each want six
feeds at four rungs would take 35 Gbit/s from two machines. But a tap's wait includes any cache miss, so relaying must
cost next to nothing at 60 links, also when a relay fails.

**Choice.** Links stand in groups of eight. Each fetches one eighth of the segments for its group, and only the top
eight groups go to the origins. A link so has at most eight parents, few enough to keep every connection open. News
skips the tree: it is some 60 bytes a seq, and comes from both origins.

Two others were dropped on paper. One plain tree has eight links relay eight times their intake. A tree for each feed
and rung, by hashing, gives a link 59 possible parents, so a new replay would begin with handshakes.

`BenchmarkFanOut` has every link miss the same 200 KB segment at once, 32 times (smaller segments above 60 links). All
nodes are in one process, on 14 busy cores; one run each, so the tails are rough.

| | Links | Copies sent by the origins | Wait: median / p99 / worst, ms |
|---|---|---|---|
| Direct | 60 | 59 | 9 / 39 / 48 |
| Tree | 8 | 1.0 | 4 / 18 / 19 |
| **Tree** | 60 | **8.0** | 13 / 40 / 49 |
| Tree, a parent frozen | 60 | 8.9 | 12 / 63 / 70 |
| Tree, a parent killed | 60 | 9.5 | 11 / 79 / 92 |
| Tree | 128 | 11.5 | 18 / 106 / 139 |
| Tree | 256 | 10.8 | 16 / 68 / 78 |

The tree costs a miss about 4 ms. Copies above 8 are links that gave up on a late parent. One process has too few files
for 666 links, so at that size only the tree's shape is tested here.

**One framed connection, not HTTP requests.** HTTP cannot tell a paused parent from one that is waiting for its own.
Here the serving side pulses every 15 ms while it owes an answer, and sends the shortest segment first.

**A wrong guess: a fixed 40 ms of patience** (942da99). It looked safe, since a needless second fetch only costs bytes.
But on a starved machine every parent is late, so every link turns to the origins, and that starves it further. A drill
of 60 links and 960 viewers, 34 s, squeezed onto four shared cores, one run each:

| Patience | Written by the origins | Live feeds stayed on their 2 s beat |
|---|---|---|
| Fixed at 40 ms | 10.2 GB | no |
| **Twice the longest recent silence, 40 to 400 ms** | 6.5 GB | yes |

Viewers were ruined in both: the machine was far too small. The benchmark above, on one core, had shown no difference
(8.3 to 8.7 copies against 8.1 to 8.9), because one Go scheduler is fair to all its nodes where the kernel is not.

**Under faults.** `kestrel scenario dying-origins` with 60 links, 960 viewers and a quarter of the rates pauses, kills
or cuts an origin five times, twice together with a relaying link just before a replay. From the first fault on there
were three stalls, the longest 0.07 s. Start-ups took 0.09 s at the median with or without a fault; the worst took 0.43
and 0.59 s, each while a link was down too. The run as a whole still broke the promise of service: in its first 16 s,
before any fault, other work filled the cores and viewers stalled for up to 5.5 s. Two earlier runs like it were starved
throughout and say nothing of waits.

**Also found.** A peer that fell silent in the middle of a segment was forgiven as soon as that fetch was abandoned, so
each later fetch paid the 40 ms again. A test on a fake clock caught it.

**What is fetched ahead.** All rungs of six feeds to 60 links would be 10 Gbit/s. A link holds ready only the two lowest
rungs where a viewing can start, and a new replay's first segment at the rungs that it is playing, within a third of
its cache. Beyond that it fetches the next seq of whatever its phones have just asked for.

## When a source is left, and an edge gives way

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

Each link hears of every new part from every origin. It subscribes to a segment when one of its phones, or another link,
first wants it, and is then sent each part as soon as its source has it. Until it has heard every origin, it answers 503 and not 404 for a name that it does not know. It fetches nothing on a guess, and keeps a segment for 6 s after its last use.

The first source is another link, in a tree, so the origins send each segment twice however large the venue is, and more often only for the links next to one that has failed. Links with no `address`
fetch from the origins. A link checks every part against its signed header, whoever sent it. It checks the signature too, unless an origin's own news had that header's fingerprint.

| A source that | is left |
|---|---|
| sends a part that no origin signed, or loses its connection | at once |
| is silent, though the part exists | after 20 ms if it is an origin, and 40 ms if it is a link; up to 200 ms while the next source has lately been slow too |
| is sending other parts, but not this one | after 200 ms. Each time that both origins are late, the next is given four times as long, up to 4 s. An origin that was down, or refused, is meanwhile asked as well every 200 ms. One that has said nothing for 750 ms, while the other speaks, is left at once |
| is a link that answers a probe, which it is sent after 20 ms and then every 200 | once the segment is 1 s behind its playing time, or twice what the origins have lately taken. After 200 ms, if it was left the last time too |

A part that is held up near the top of the tree is late for all the links below. So a link that is running and hears the origins is left to go round its own source.

The link then goes on at an origin, from the part that it lacks, and for 4 s asks the one that failed last. That also passes by a node that is short of processor time.
It cancels what it no longer needs, and a live segment that its viewers have skipped.

A part must continue the bytes before it, and a segment must end as the origins announced. So a link never joins two contents that an encoder has sent under one name.

### Detours

A link cannot tell a slow parent from slow origins. When the origins fall behind, every link asks them directly, which is a **detour**. Two rules let the tree recover all the same:

- **An origin sends the tree's parts at once, and detours in turns**: two links at a time, about 128 kB each, and the next when that has arrived. Links whose parents are gone, refuse, or have been late for 4 s, go first, and among those the lowest rung.
  A turn that takes four times as long as most links' do no longer counts, so a slow or stolen link keeps nobody waiting.
- **A link stays subscribed to its late parent**, and goes back to it as soon as that brings a part first.

Turns suit origins that are within a millisecond or two of the links: at a round trip of 10 ms an origin's detours would carry only 200 Mbit/s.
Give each origin's wire at least three times its usual load. A dead link at the top of 60 adds about half to that load. `make supply` drills this.

### A link that is short of supply

| When a link | it |
|---|---|
| has had a quarter of its segments over 0.5 s behind for 2 s, though parts do come | serves only the lowest rung, and is not ready. Phones prefer their other links |
| is still behind 6 s later, or has heard no origin for 1.5 s | is **unsupplied**. It asks phones to prefer their other links, and goes on serving. If it hears no origin, a phone that wishes for a higher rung of which nothing has come for 0.4 s is turned to the lowest |
| hears an origin again | serves only the lowest rung for as long as it was unsupplied, up to 4 s, since all links may be catching up at once. After a fault of most links, the plan holds those that are still unsupplied to that rung too |
| has been unsupplied for 1 s, and most links have not been in the last 6 s | is **set aside** by the leader: it keeps only the fans who have no supplied link, and steers stock players to its neighbours |

So the loss of all origins sets no link aside, and replays that are in the caches play on, at the granted rung or else at the lowest. A link that heard no origin is supplied again as soon as it hears one.
One whose video came slowly tries again 1 s after that has ended. If that returns within 30 s it waits 4 s, then 16 and then 64.
It has not ended while the origins' news of cameras comes over 1 s late, since news waits behind video on a slow backhaul.

Origins copy only whole segments from each other. So while an encoder reaches only one origin, links get its newest parts from that one.
