# N-desk-4: double presses, dead ends and a broken layout in the console

Found by an independent test of the console. Enter twice made two replays, and a double click on Drain an error. A withdrawn replay's marks could not be cut again. After two new events the night's report had no link. On a tablet the clock wrapped, and the marks' buttons parted.

## Cause

Only the mouse's double click on Cut was one press. A cut's name is made of its marks, and a withdrawn name is never used again. There was one link, to the last report.

## Fix and cost

A second press within 2 s, with nothing changed, is the first. Drain is disabled until the status shows the change. After a withdrawal the desk asks for one more press, and takes the next name. Every kept report has a link.

## Test

`TestTheDeskSaysWhatFansHave`, `TestTheConsoleSaysWhatBecameOfADrain`, `TestTheConsoleFitsATablet`
