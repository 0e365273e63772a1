# T54-8: a restore after the event had closed spoiled two reports

An independent test lost every controller's disk while fans watched, began the next event, and restored the backup five minutes later.

**The next event got viewing that it never had.** After the loss, a fan's running total was over its allowance, and so was held back. The backup showed it to be true, and it was counted in the only event that was still open. What the backup has of a closed event is now taken off what was held back. `TestBugALateRestoreGivesTheNextEventNothing`

The other controllers also took the restored fans for news, and counted them in that event. What was folded before the first open event began is now never counted again. `TestBugALateRestoreGivesTheNextEventNothingOnTheOtherControllers`

**The closed event lost the fans who came after the loss. That is open.** The two counts overlap by an unknown part of the viewings that span the loss, and a closed count has only sums. To add them would count that part twice, so `Join` takes the larger. A mend needs each fan's share of a closed event, which is dropped so that reports name nobody. None was built. `TestBugALateRestoreKeepsTheFansSinceTheLoss`
