# A standing second connection, or a dial on failure

A phone whose edge fails must reach the backup. It could keep a quiet connection there, or dial when it needs one. Commit `5d111189` has both.

In a full hall the handshakes did matter, and phones now [dial later](dial-storm.md) than this page says.

## Measured

Simulated halls of 300 phones, 6 links and 3 edges. One edge fails in steady play, and another 1 to 2 s into a goal. The figure is the wait of the
slowest 1% of the viewings that met a fault, in seconds, as the mean of three seeds. "When alone" stands by only if all of a phone's paths are at one edge.

| Links a phone | Round trip, ms | Fault | Dial on failure | Stand by when alone | Always | Dial at a missed part |
|---|---|---|---|---|---|---|
| 2 or 3 | 8 | kill | 0.12 | 0.12 | 0.34 | 0.09 |
| 2 or 3 | 8 | cut | 0.50 | 0.46 | 0.52 | 0.26 |
| 2 or 3 | 60 | cut | 0.87 | 0.81 | 0.78 | 0.52 |
| 2 or 3 | 150 | cut | 1.85 | 1.12 | 1.11 | 1.19 |
| 1 | 8 | kill | 0.07 | 0.07 | 0.07 | 0.07 |
| 1 | 8 | pause | 0.77 | 0.77 | 0.77 | 0.35 |
| 1 | 8 | cut | 0.72 | 0.68 | 0.68 | 0.33 |
| 1 | 60 | kill | 0.48 | 0.42 | 0.42 | 0.47 |
| 1 | 60 | pause | 1.28 | 1.05 | 1.05 | 0.69 |
| 1 | 60 | cut | 1.32 | 0.98 | 0.98 | 0.79 |
| 1 | 150 | cut | 2.36 | 1.86 | 1.86 | 1.66 |

## What it showed

- A standing connection saves the three round trips of a handshake and nothing else. At a hall's 8 ms that is within the noise.
- The wait was for the *detection*: 0.9 s of silence. We had guessed that the handshakes of a third of the hall would matter. They did not.
- It doubles the files. A stadium's edge has 17,000 phones, and may be allowed 20,000 files.

So no phone stands by while it is well, and the detection was changed. The rescue already knows when a part is overdue. If its edge has also been silent for two round
trips and no other path is good, the phone dials then, and changes over 200 ms later, by when TCP would have repaired one lost packet. The handshake runs meanwhile.
A false alarm costs a handshake. The standby then stays for 10 s, and the phone changes over in such haste only once in 10 s.

## What each change gains by itself

| Change | Hall | Without | With |
|---|---|---|---|
| Dial at a tap that is not answered | One link, 8 ms, cut | 0.72 | 0.35 |
| And at any other missed part | The same; its longest stall | 0.68 | 0.10 |
| A miss counts against every path at that edge. Before, one rescued the other, and both then waited for the silence | Several links, 8 ms, cut | 0.46 | 0.28 |
| A tap's rung counts only paths that will serve its key frame, which a backup does not | Several links, 8 ms, kill | 0.131 | 0.086 |
| Only one of a path's two dials is patient at a time | Scripted gaps between radios; the longest wait after one | 0.96 | under 0.5 |
| A path that has gone dark has no patient dial for 8 s | 60 phones, heavy loss, links of their own; slowest 1%, mean of 32 and 80 networks | 1.20 | 1.07 |
| A path that works dials a sender that refuses it every second, and not every 0.15 s | Scripted; dials in 20 s | 125 | at most 25 |

## Tried and dropped

- Changing over after 100 ms gave 0.24 in place of 0.34 at 8 ms, and nothing at 60 ms. But one lost packet at a tap would then cost a segment at the lowest rung.
- Dialling at a miss although another path is good: 0.25 against 0.27, for 16 to 22% more dials.
- Counting a miss at a busy link when the fan is stalled: no change at all.

A phone whose sender and backup are both frozen waits up to 8 s for the backup's handshake, since it cannot tell that from an edge that a third of the hall is dialling.
