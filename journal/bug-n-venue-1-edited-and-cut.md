# N-venue-1: `init` takes a venue file that was edited and then cut short

## How it showed

A review of [D3](bug-d3-cut-venue-file.md) changed a link's `kbps` in the operator's own file, and cut the file at the end of a later line. `init` took it, and the links and keys after that line were gone.
No replay is lost and no revoked node let back, since those need a flag. The next `init` of the whole file puts the rest back.

## Cause

The cut file is, byte for byte, what an operator writes who means both changes.

## What was tried

`init` refuses a first part of its last file, which covers a cut with no edit before it. To cover this one, every file would need a last line that marks its end, or every removal a flag. The first refuses all
files in use, and the second misses a cut in lines that the edit added. It is open. `init` prints how many nodes it found.

## Cost

None.

## Tests

`TestBugInitRefusesAFileThatWasEditedAndCutShort` is marked as expected to fail.
