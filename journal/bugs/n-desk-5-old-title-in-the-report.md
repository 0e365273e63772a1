# N-desk-5: the report kept a replay's old title

Found by an independent test of the console. Ten minutes after a new title, every form of the report had the old one.

## Cause

A row took its label only with a tally, and nobody watched any more.

## Fix and cost

Every count takes the replays' titles from the origins' newest word. Controllers now list the feeds every 10 s with no fans too.

## Test

`TestTheConsoleKnowsTitlesReportsAndWhatItDoesNotKnow`
