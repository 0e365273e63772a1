# N-doors-7. One long replay kept a restarted edge dark

**Found by** an independent test of the disks. With a replay of 12 hours, the edge had no live video a minute after its start.

**Cause.** News of each seq listed the whole replay. Each was also inserted at the front of a slice, since origins list backwards.

**Mend.** Replays are not listed on news, and the slice has room at its front. In the same case the edge now has live video at its first answer. An origin still queues a replay's news at once, ahead of later live news: an estimated 12 MB for 12 hours of six rungs.

`TestNewsOfAReplaysSeqDoesNotHaveAllOfItListed`, `TestAReplayThatIsListedBackwardsIsNotMovedAtEachSeq`
