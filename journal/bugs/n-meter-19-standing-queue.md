# N-meter-19: a fan asked for the lowest rung beside a slow wire, where 2 or 3 was fair

Found by an independent sweep of ordinary evenings, on 3 of 200. Those seeds were not kept. So the sign was sought in short evenings that each stress one kind of trouble.

| Evenings of 25 to 48 s | With that sign |
|---|---|
| A goal, and faults of links and an origin, beside steady fans | 0 of 114 |
| Many fades, and one long fault of a link | 1 of 130, in a silent sag |
| A silent sag, where a quarter of the fans have little else | 5 of 100, and 3 more with a wait |

## Causes and fixes

- **A queue stood on the wire.** The link wrote at 99% of an estimate that is up to 3% too high. A weak path then waits for the wire after each train, and brings half of its rate for seconds. A slow wire is now written to and booked at 95%. This was the commonest cause.
- **The plan followed each such dip** down a rung, and the phone went one under that. While a wire is slow, the plan now hears of a path's fall only after 3 s.
- **Trials cleared a wire that was only just full**, since holding back then relieves little. Its estimate doubled, and for 3 s the paths took the blame. Such a verdict no longer holds once paths starve.
- **A conviction counted towards the next, at a far lower rate**, where only weak paths had backlogs. It now does so only if paths starve.
- **A path's first stop of a second passed for a failed link**, under 1% loss. The phone began its segment again at the lowest rung. If the segment can wait, TCP now gets 0.3 s more. If it cannot, the phone still prefers the low rung to a stall.

| Evenings of the last kind | Broken |
|---|---|
| Before | 8 of 100 |
| The second and third fixes, and two rules that were dropped | 7 of 100 |
| The first alone | 2 of 150 |
| The first, second, third and fifth, and one or both of those rules | 0 of 150 |

One dropped rule began a trial again if far less arrived than was written. It took faded paths for a slow wire. The other kept blame off the paths until the wire had delivered more than it was convicted of, and gained nothing.

Two pinned evenings then failed, and each showed an older bug:

- **A faded path kept its old rate all evening** (`meter/stuck.go`). Each connection was handed 100 kB, and was hung up on before it had two samples. A slow handshake after such an end now counts as a measurement. Where every path of a link fades and heals, 4 networks of 96 break promise 5, and not 7.
- **A wire that was wrongly thought slow recovered over 10 s**, since a low plan keeps bursts short. A burst half over the estimate that leaves no queue now triples it.

## Cost

A slow wire has a twentieth less for the plan, so one that is full at the lowest rung has that many fewer places. Quality fell from 0.813 to 0.809 on those evenings.

## Tests

`TestNoQueueStandsOnASlowWireThatWeakPathsNeed`, whose hall broke on 10 networks of 18 and now on none of 24. `TestASlowWireThatWasClearedWhileHardlyFullIsSoonTriedAgain`,
`TestAPathsFirstStopOfASecondCostsNoTwoRungs`, `TestAPathThatIsHungUpOnBeforeItIsMeasuredLosesItsOldRate`, `TestAPathThatHasHealedIsSoonUsedAgain`.
