# N-replays-23: a rollback to v0.2.0 expires replays early

Found by an audit of the code and the journal. That release counts each angle as a replay. The loss needed the node's folder to be made anew by hand, around the newer data.

No mend existed while a rollback to v0.4.0 was allowed, since v0.2.0 reads whatever that reads. v0.6.0 allows no rollback, so [descriptions have a new magic](../tracks.md#the-disk), which no earlier release reads. Older ones are rewritten at the first start.

`TestNoEarlierReleaseCanReadADescription` checks the files against those releases' rule for a label. It does not run their programs.
