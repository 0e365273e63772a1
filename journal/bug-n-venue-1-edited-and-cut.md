# N-venue-1: `init` takes a venue file that was edited and then cut short

## How it showed

A review of [D3](bug-d3-cut-venue-file.md) changed a link's `kbps` in the operator's own file, and cut the file at the end of a later line. `init` took it, and the links and keys after that line were gone.
No replay is lost and no revoked node let back, since those need a flag. The next `init` of the whole file puts the rest back.

## Cause

The cut file is, byte for byte, what an operator writes who means both changes.

## Fix

The file says where it ends: its last line is `# end of venue` (`venue/whole.go`). The sample has that line, and its first line names it, so no part of the sample passes even at the first `init`. Once `init` has been given
a file with the mark, it takes none without. The mark is a comment, and not YAML's `...`, since keys that were added after that would go unread.

Files of v0.3.0 have no mark, and are still taken, with a warning. But such a file may not drop a key that counted, shorten a list, or change and end within a line. So a cut loses nothing that the venue had.
Until the mark is added, a cut can still lose lines that the same edit added at the end: that file is the one that the operator had before, or might have written.

## Cost

To remove a node or a key, the operator adds the line once. The refusal says so.

## Tests

`TestBugInitRefusesAFileThatWasEditedAndCutShort`, `TestBugNoPartOfAnEditedFileLosesWhatTheVenueHad` and `TestBugNoPartOfTheSamplePassesForWhole`.
`TestBugInitRefusesTheFirstPartOfItsLastFile` took any comment for the end, and now takes only the mark.

## Attacked

An independent review gave the rest a marked test, `TestBugNoPartOfAnUnmarkedFileLosesWhatAnEditAdded`. The cut file can be, byte for byte, the file that the venue already runs on. So the only
fix is to refuse every file of v0.3.0 until it has the mark, and those must still be read.
