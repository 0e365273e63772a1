# D18: after the ladder had changed, a settled name went to a second replay, and old files never expired

## How it showed

An origin that started with another number of rungs gave a saved replay's short name away, and kept its files beyond `max_replays`.

## Cause

A description whose headers did not fit the ladder was passed over, as if it were not on the disk.

## Fix

Such a replay is restored like any, from the disk or from a peer, with its headers as they were. It keeps its name, its files count towards the limits, and it expires in its turn. It is not
offered to fans, takes no segments, and does not count as an unfinished upload. It plays again if its ladder returns.

## Cost

None. Its video is not copied to an origin with an empty disk, as before.

## Tests

`TestReplaysOfAnEarlierLadderKeepTheirNamesAndExpire` and `TestReplaysOfAnEarlierLadderCountOnTheDiskAndBlockNoUpload`.

## Attacked

An independent review had the last version write a disk with a cut and its angle, rival replays, a withdrawal, and a whole and an unfinished upload. This version served the same names, dates
and bytes from it, also through an origin with an empty disk, and the withdrawn name stayed taken.

A second review emptied one origin's disk while the ladder was another, and then brought the ladder back. The name stayed taken there, and the replay was then copied:
`TestAnEmptyDiskLearnsTheNamesOfAnEarlierLadderWhoseReplaysReturnWithIt`.
