# D17: saved replays did not play from a read-only disk, and a file on a bad sector was never replaced

## How it showed

After its disk had turned read-only, an origin that restarted served no replay, though it could read them all. And with one file that gave a read error, both origins stayed unready
and settled no short name, though both had a good copy.

## Cause

Reading the folder began by syncing it, and gave up if that failed. A file that gave an error might hold a rival replay of the same name, so the copy was saved beside it, and the file counted as unread for ever.

## Fix

The sync is a step of its own. While it fails, replays play, but the origin confirms nothing, vouches for nothing to its peer, and is not ready.

A seq's file is replaced when the descriptions on the disk show that it can be no other replay's (`replaystore/names.go`). A description is still never written over, since it
may have a withdrawal that its copy lacks. It stops counting as unread once the copy is of a settled replay and no other take has files under that name, and it is still tried.

## Cost

An origin is ready beside a description that it cannot read.

## Tests

`TestSavedReplaysPlayFromADiskThatHasTurnedReadOnly`, `TestWhatCannotBeSyncedPlaysAndIsNotConfirmed`, `TestAFileOnABadSectorIsReplacedByTheOtherOriginsCopy` and
`TestAFileThatCannotBeReadGivesWayOnlyToItsOwnCopy`.

## Attacked

An independent review withdrew a replay while the other origin and the links were down, and then spoilt the one file that held the withdrawal. When the other origin returned, the replay
was back on both, and both were ready. An origin now also records a withdrawal in the name of an empty file, which the folder gives without a read. That costs two more syncs for each
replay and angle that is withdrawn. `TestAWithdrawalOutlastsTheFileThatHoldsIt` shows it, with a file that is damaged and one that cannot be opened.

A second review gave that file to the withdrawals of earlier versions too, when an origin first reads them: `TestAWithdrawalThatAnEarlierVersionSavedOutlastsItsFileToo`. The naming of files held
against three rival replays with any of their files unreadable, in `TestRivalsKeepTheirFilesWhicheverCannotBeRead`.
