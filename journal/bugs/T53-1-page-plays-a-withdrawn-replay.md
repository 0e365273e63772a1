# T53-1: the page played on a replay whose signed withdrawal it had

Found by an independent tester, who withdrew it at a server that was cut off from the fan's edge.

**Cause.** The statement only filtered the list. Whether to leave the replay was asked of one edge, which had not heard.

**Mend.** The statement answers that too, also for the replay's other angles.

**Test.** `TestAPartitionHidesNoFeedAndBringsBackNoWithdrawnOne` has the list's part. Only the tester's script, in Chromium, shows the page leaving.
