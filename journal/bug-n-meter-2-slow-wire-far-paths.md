# N-meter-2: a wire that is slow from the start is still seen late, or never, where paths are far

## How it showed

The hall of [N-meter-1](bug-n-meter-1-wire-slow-from-the-start.md), with 38 ms of delay, no signal readings and eight arrivals a second, has 5 to 9 steady waits on each of four networks.
It has none if the links are told what their wires carry.

## Cause

It is N-meter-1's, as far as it was traced: the link takes the wire's queue for slow paths. Since [F-2](bug-f-2-weak-phones-jam.md) it then also says that it is idle.

## What was tried

It is open. Counting a path in the slack while the wire's probes wait cured the first hall below, and left the others about as bad or worse. It was left out.

## Cost

**The mends of the meter have made some such halls worse.** These are simulated, and summed over six networks each. Each cell has the steady waits, and then all waits of over a second.

| Delay, arrivals a second | Before the mends | Now | Now, without F-2 | With what was tried |
|---|---|---|---|---|
| 15 ms, 8 | 5, 144 | 16, 48 | 0, 14 | 0, 16 |
| 25 ms, 8 | 0, 155 | 18, 92 | 15, 77 | 25, 99 |
| 38 ms, 25 | 5, 198 | 39, 41 | 48, 50 | 39, 41 |
| 38 ms, 8 | 2, 165 | 37, 195 | 9, 146 | 24, 206 |
| The same, with signal readings | 2, 189 | 7, 320 | 1, 175 | 15, 254 |

F-2 is kept, since the evening that it mends had 134 steady waits.

## Tests

`TestBugAWireThatIsSlowFromTheStartIsSeenOverFarPaths`, which is marked as expected to fail.
