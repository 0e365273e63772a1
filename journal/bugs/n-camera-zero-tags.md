# Colour tags of all zeros cost a camera its picture

An independent test of the cameras saw it once. A matrix of 0 means RGB, so such H.264 was refused as unconvertible. But pictures that really are RGB come in that layout. So in any other the tag now counts as missing.

`TestColourTagsOfAllZerosCostNoPicture`
