# N-check-30: the judge read only the sum of a link's shards

**Found by** [a drill of 50,000](../real-servers.md#3-the-race-meeting), which failed "a link's epoch never goes back" though no shard was seen to.

An edge writes one slot for all its shards of a link, with the newest plan of those that wrote. An idle shard writes nothing. So the sum went back when the newest shard was idle and another lagged.
A test showed the opposite fault too, which is worse: a shard that really went back, or took a plan of nobody's, passed beside one that was ahead.

- The judge now holds each shard to both rules. It still holds the sum to them too, so it passes nothing that it failed before.
- The sum counts an idle shard at its last plan, which is what the format means by the newest that was accepted. So a judge that knows nothing of shards reads it rightly. A shard counts for its last word and not its highest, so the sum still goes back if its newest shard does.

The drill was not run again, and its records would still fail. The phones of no known radio are summed as before.

**Tests.** `TestEachShardIsHeldToItsOwnEpoch`, `TestAShardMayLagBehindOneThatIsIdle`, `TestASumGoesBackOnlyIfItsNewestShardDoes`
