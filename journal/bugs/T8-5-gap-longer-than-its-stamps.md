# T8-5: a gap that is longer than its stamps say misdates the next 10 s

Found by a tester. A date goes by the promptest part of the last 10 s, and an outage moved those by its length in stamps. If the stamps showed only 1 s of 2, what followed passed for late, and was dated 1 s early.

When pictures return, nothing tells a longer gap from a delay. Only a delay is caught up afterwards.

| Option | |
|---|---|
| Believe the clock at once | After a stall of the network, dates would be late by the stall, and final. Not built. |
| Hold the pictures back until it shows | That delays fans, and a slow route takes seconds to catch up. Not built. |
| Make the date provisional if the pictures return from an outage over 0.2 s late | Built. It settles in 8 s, as a new source's does. If another outage comes first it goes by the stamps, so that a camera on a congested route is still dated. |

The cost is that cuts and changes of angle wait for those 8 s. A camera with true stamps that stays late for all of them is dated late from the outage on, and not only from 10 s after it.
`TestBugAnOutageThatIsLongerThanItsStampsSayIsDatedByTheClock`, `TestACameraThatReturnsLateAgainAndAgainIsDatedByItsStamps`.

## Where the stamps show no outage

A gap of 0.5 s or less in the stamps looked like any hiccup of the network, so the next 10 s were still early.

| Option | |
|---|---|
| Take every late return for an outage | Ends a segment, and makes cuts wait 8 s, at each hiccup. Not built. |
| Doubt the date at the next segment | Leaves up to 2 s misdated. Not built. |
| **Read up to 0.5 s ahead, and see whether the source gains on the clock** | Built. A backlog shows within a few pictures, which come at once, so fans lose nothing. With none, the pause becomes a hole. |

Pictures that a starved encoder has kept waiting are a backlog too, since the encoder rests while they are read ahead.
That was not enough. On two cores that also ran a browser, the decoder could not gain either: a new camera got a false hole in every segment and was never dated, and `make page` failed in 3 runs of 3.
So only a source that has been prompt for 10 s is judged, and its pace must hold to 50 ms and not 100. `TestBugASourceThatIsLateAgainAndAgainIsPausedOnceAtMost`.
Two more runs had no false hole. One still failed, while both encoders made only 8 s of video in 10 and so dated it late.
The cost is 0.5 s more of wait at a true gap. A route that has under an eighth to spare after a stall is taken for a gap, and gets a hole and a provisional date.
`TestBugAGapThatTheStampsHideIsDatedByTheClock`, `TestBugAHiddenGapInASegmentIsAHoleAndADelayIsNot`.

## What cannot be known

**Open.** Take two cameras that count their stamps, fall silent for 3 s, send 1 s of pictures at once, and then go on 2 s late. One has kept the first second of the silence, and the other the last.
Their stamps and arrivals are the same, and the second was filmed 2 s apart. So no rule dates both rightly. Nor can it be left undated: it was sent while it might have been the start of a whole catch-up, and a final date never moves.
It is dated as the first kind. Only that backlog is wrong: 1 s in the test. `TestBugOnlyTheBacklogAfterAHiddenGapCanBeMisdated` holds that, and `TestBugABacklogAfterAHiddenGapIsDatedByTheClock` shows the rest.

Likewise the few pictures that a decoder holds over a hidden gap are dated after it, and a gap of under 0.2 s passes for jitter.
