# N-origins-1: an origin's start waited for its disk to take tombstones

## How it showed

By reading. At the first start after an upgrade, on a disk that reads but whose writes hang, no saved replay would have played.

## Cause

`Load` wrote the tombstone of each withdrawal that an earlier version had saved, before it returned anything.

## Fix

`Load` only notes them. The next `Sync` writes them, which is 2 s later and after the catalog has been given the disk.

## Cost

Those withdrawals have one record for 2 s longer.

## Tests

`TestLoadWaitsForNoWrite` and `TestAWithdrawalThatAnEarlierVersionSavedOutlastsItsFileToo`.
