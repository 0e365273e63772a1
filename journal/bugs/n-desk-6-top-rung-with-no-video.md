# N-desk-6: a viewer with no video was said to have the top rung

Found by an independent test of the console. That was with both origins down.

## Cause

The answer explained only the plan.

## Fix and cost

A viewer that waits with an empty buffer is explained by its links' supply, the origins and the cameras first. If none is to blame, the answer says that the cause is not known.

## Test

`TestTheConsoleKnowsTitlesReportsAndWhatItDoesNotKnow`
