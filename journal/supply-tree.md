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
