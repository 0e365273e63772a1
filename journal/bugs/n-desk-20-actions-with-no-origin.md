# N-desk-20: actions were not logged while both origins were away

**Found by** a check of the promises, in which both origins were killed for 6 s. Thirteen changes and refusals of that time were afterwards in neither origin's log. A controller tried once.

It now tries each second until an origin has the action. Those that wait take turns, and there are at most 4,096. They are kept in memory, since a controller's own log has each already.
A try that timed out but was saved leaves a line twice, and the list shows it once.

**Test.** `TestActionsAreLoggedOnceTheOriginsAreBack`
