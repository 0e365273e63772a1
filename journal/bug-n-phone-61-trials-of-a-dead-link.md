# N-phone-61: trials of a dead link stall a fan who needs all its other paths

## How it showed

Four fans reached five links, and the one good link died for good. Of 20 evenings, with other paths of 240 to 1,200 kbit/s, 12 broke promise 5, by steady waits of up to 3 s or by segments two rungs under fair.
Before [N-plan-11](bug-n-plan-11-good-path-given-up.md)'s mend, 4 did.

## Cause

A phone gives up its weakest path before it dials a spare. A dead link promises again what it once carried, so the fan is without one of its four paths for 2 s in every 6.

## What was tried

This is open, and no fix was built. N-plan-11's mend stays, since without it a link's failure of a few seconds leaves its fans under fair for good.
Rarer trials would leave them so for longer after the link is back. The cure is to dial the spare first, and give up a path only once its link has answered.

## Cost

None.

## Tests

`TestBugTrialsOfADeadLinkDoNotStallAFan` is expected to fail.
