# T15-5: fans who came before a camera counted under "(other)", and were never saved

Found by a tester. Ten phones asked for a camera before its encoder had started. A viewing kept the feed with which it was first counted. Its tallies were no progress, and only progress had a count saved or copied, so one restart lost them.

A viewing now moves to its feed's row, with all that it has, as soon as that has a name. A count is saved and copied whenever its time changes.
The tester's run now has all 2.481 minutes under the camera, after each controller's restart.

`TestAViewingGetsItsFeedsNameHoweverLate`, `TestFansOfAnUnnamedFeedAreCopiedToo`.

**T15-6** is a limit, which the manual now gives: a fan who arrives while all controllers are down counts for a minute of that at most. Nothing tells such a phone from one that lies.
