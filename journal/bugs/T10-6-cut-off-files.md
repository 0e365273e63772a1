# T10-6: half of a WMV or an AVI was published as if it were whole

Found by a tester. A clip was refused if it ended before the length that ffmpeg gave. But ffmpeg scales an AVI's length by how many of its bytes are there, and gives none for a WMV that lacks many.

Refusing every file of which ffmpeg complains would refuse whole ones with one bad picture, and miss a cut between two packets. Both formats state their size in bytes, so that is now held against the file's, before any encoding.
A file that was written to a pipe states no size, and cannot be checked.

`TestAClipThatCannotBePublishedIsRefusedByItsCause`, `TestOnlyAFileWithFewerBytesThanItStatesIsCutOff`.
