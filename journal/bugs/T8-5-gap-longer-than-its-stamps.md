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

**Open** where the stamps show no outage, that is, a gap of 0.5 s or less. That looks like any hiccup of the network. The same mend would end a segment and make cuts wait at each of those, so it was not built.
It needs a date that can be doubted in the middle of a segment, and settled as soon as the source catches up, while `FinalAt` can only rise. `TestBugAGapThatTheStampsHideIsDatedByTheClock`.
