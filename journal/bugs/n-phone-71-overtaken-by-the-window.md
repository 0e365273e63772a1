# N-phone-71: a rewound fan whom the origins' window overtakes waits, or loses picture

**Mended.** [The phone now moves on before it runs dry](../phone-forecasts.md), and its test passes unmarked. The loss of picture at full speed was not played again. The rest is from while it was open.

## How it showed

On wild nights 53083, 53255 and 53304, fans in slow motion on weak paths fell out of the origins' window, and waited for over a second at the jump.
On 53056 and 53305, fans at full speed on full links were at the window's very edge. They hardly stalled, but lost 4 s of picture or more, which counts as a wait.

## Cause

A phone moves on from a segment that has left the window only once it has stalled (`belongsAt`, in `follow.go`), since a link may still hold that segment.
One traced phone had been told 3.5 s before that its segment was gone, and no part came meanwhile. It then began the new segment with nothing in hand, and at its granted rung.

At full speed, one traced seek had begun on a segment that had just left the window, and that a link still held. That fan played behind the edge for a minute, by fetching ahead.
When its links grew busier and sent each part later, the rest of a segment left the window before it had come.

## What was tried

A rewound phone moved on as soon as it had under 2 s in hand, if its segment had left the window and nothing of the next part had come.

| Steady waits | As it is | With that |
|---|---|---|
| The test's hall, with four rates of path on three networks | 15 | 0 |
| Wild night 53056 | 3 | 0 |
| Wild night 53083 | 2 | 1 |
| Wild night 53255 | 9 | 7 |
| Wild night 53304 | 2 | 1 |
| Wild night 53305 | 1 | 2 |

Each night is one run. So it mends the test, but only one of the five nights. It can also give up parts that a link would still have brought, and it was not taken.

## Cost

None.

## Tests

`TestFansWhomTheWindowOvertakesDoNotWait` is expected to fail. It shows the wait in slow motion. The loss at full speed has only those two nights.
