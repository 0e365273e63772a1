# T54-8: a restore after the event had closed spoiled two reports

An independent test lost every controller's disk while fans watched, began the next event, and restored the backup five minutes later.

**The next event got viewing that it never had.** After the loss, a fan's running total was over its allowance, and so was held back. The backup showed it to be true, and it was counted in the only event that was still open. What the backup has of a closed event is now taken off what was held back. `TestALateRestoreGivesTheNextEventNothing`

The other controllers also took the restored fans for news, and counted them in that event. What was folded before the first open event began is now never counted again. `TestALateRestoreGivesTheNextEventNothingOnTheOtherControllers`

**The closed event lost the fans who came after the loss. That was open until [the event was kept open for the backup](../report-gaps.md).** The two counts overlap by an unknown part of the viewings that span the loss, and a closed count has only sums. To add them would count that part twice, so `Join` takes the larger. No join of those sums can be exact. Whether the fans who came after the loss are the backup's or others, the closed count is the same, and the true number of fans is not. Only the viewers' numbers tell, and the manual promises that they are dropped.
Adding just the periods after the backup's end was tried, in "audience: try adding the later periods of two counts that overlap". It gave 2 fans of 3, and 14.4 minutes of 14. Feeds and links have no periods, so their tables no longer added up. `TestALateRestoreKeepsTheFansSinceTheLoss`
