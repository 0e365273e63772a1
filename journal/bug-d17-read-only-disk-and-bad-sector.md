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

An origin is ready beside a description that it cannot read. If that file alone held a withdrawal, it takes effect only when the file can be read again, or a link tells of it.

## Tests

`TestBugSavedReplaysPlayFromADiskThatHasTurnedReadOnly`, `TestWhatCannotBeSyncedPlaysAndIsNotConfirmed`, `TestBugAFileOnABadSectorIsReplacedByTheOtherOriginsCopy` and
`TestBugAFileThatCannotBeReadGivesWayOnlyToItsOwnCopy`.
