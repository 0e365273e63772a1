# T61-2: a replay's angle that lacked the instant jumped without a word

Found by an independent tester, with a camera that was off for the first or the last 10 s of a play. The picture moved by 8 s.

**Cause.** The page judged the jump, and only then moved the point into the angle. It also told only of jumps forward, and of none in a replay that had not been paused or sought.

**Mend.** It judges the point that it will show, in both directions, unless the fan follows a camera live. The fan's place is still that of the picture on the screen, so a change back does not undo the jump.

`TestThePageSaysThatAnAngleLacksTheInstant`, in Chromium.
