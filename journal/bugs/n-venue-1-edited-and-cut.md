# N-venue-1: `init` takes a venue file that was edited and then cut short

## How it showed

A review of [D3](d3-cut-venue-file.md) changed a link's `kbps` in the operator's own file, and cut the file at the end of a later line. `init` took it, and the links and keys after that line were gone.
No replay is lost and no revoked node let back, since those need a flag. The next `init` of the whole file puts the rest back.

## Cause

The cut file is, byte for byte, what an operator writes who means both changes.

## Fix

The file says where it ends: its last line is `# end of venue` (`venue/whole.go`). The sample has that line, and `init` takes no file without it. The mark is a comment, and not YAML's `...`, since keys that were added after that would go unread.

At first a file that had never had the mark was still taken, if it dropped nothing that the venue had. A cut could then lose lines that the same edit had added at the end, such as a newly revoked name.

## Cost

The format has changed. The operator adds the line once to a file of v0.3.0, which that version can still read. Until then `init` refuses it and says so, and the playbook stops at its first task, before it touches a node.
Nodes still read their own files of v0.3.0.

## Tests

`TestInitRefusesAFileThatWasEditedAndCutShort`, `TestNoPartOfAnUnmarkedFileLosesWhatAnEditAdded`, `TestInitRefusesTheFirstPartOfItsLastFile` and `TestNoPartOfTheSamplePassesForWhole`.

## Attacked

An independent review showed that the cut file can be, byte for byte, the file that the venue already runs on. So the only fix is to refuse every file that lacks the mark.
A second review found one line at an upgrade a smaller harm than a revoked node that can still connect, and made that change.

A third review ran `init` on the sample, on that with CRLF and a byte order mark, on a node's copy with its checksum, and on the sample of v0.3.0 with the line added. All pass. A file in UTF-16, or whose lines end in CR alone, is now refused even with the line.
The tests that expect `init` to refuse something else give it files with a checksum, so the new refusal passes none of them. The review found [N-venue-4](n-venue-4-second-document.md).
