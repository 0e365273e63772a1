# N-desk-3: the console went on saying what was no longer so

Found by an independent test of the console. A repeated cut "is on fans' screens" after a new event, a new title or a withdrawal. A dead link "is in use again". With the origins down there were "No replays yet" and "No camera is on air". A failed change gave the browser's raw error, dimmed, and with no majority Drain vanished.

## Cause

Each line was written once, from one answer. No answer was drawn as an empty one.

## Fix and cost

A cut's line follows the origins' list, and a drain's the status, each from an answer that was asked for after the change. A failure says whether the change was refused or is in doubt. An open console now lists the replays every 2 s, also with that card closed.

## Test

`TestTheDeskSaysWhatFansHave`, `TestTheConsoleSaysWhatBecameOfADrain`, `TestTheConsoleKnowsTitlesReportsAndWhatItDoesNotKnow`
