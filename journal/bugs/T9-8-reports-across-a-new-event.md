# T9-8: a pause or a cut across a new event spoilt both reports, on every controller

Found by a tester.

It is also T9-4. A standby that was paused for 4 s made 9.97 minutes into 12.13. One that was cut off from the origins made a finished event's 10 fans into 40.

**Cause.** Each controller put a tally into the event that it knew of when it read it. The count with the most tallies then won, and at a boundary that is the wrong one.

**Mend.** Three things, each with its case in the test:

- An edge names the event in each batch, so all controllers agree on it. Tallies of an event that a controller cannot confirm are left out, and later ones make up for them.
- A count is also judged by the one that it followed. One that missed the end of an event has that time in its next, since totals run on.
- A controller that is cut off together with an edge cannot know. When it learns of the event, what it counted alone after the start counts against it. If it still wins, the report has a doubt.

**Not built.** To divide all tallies by the event's start needs no message, but an origin's clock that is an hour slow would make an emptier count win. The clock now judges only
what was counted alone. To count only what every origin has confirmed fails for as long as one is dead.

**Tests.** `TestAFaultAcrossANewEventChangesNeitherReport`, `TestAPauseAcrossANewEventCountsNothingTwice`.
