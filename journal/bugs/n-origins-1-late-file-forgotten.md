# N-origins-1: a confirmed replay whose file was read late did not play until the next restart

## How it showed

One seed in 2,500 of the origins' simulation with angles (511). A replay was listed as broken, though its file was good.

## Cause

An origin could not read the file at its start, so it copied the seq from its peer, and its disk was too full to save the copy. When the file could be read again, the origin ignored it, since it had the
seq in memory. Newer replays then pushed that copy out, and the peer lost its disk.

## Fix

The origin notes that the seq has a file. If the copy in memory is given up, it goes back to that file.

## Cost

None.

## Tests

`TestASeqWhoseFileIsReadLateIsNotForgottenWithItsCopy`.
