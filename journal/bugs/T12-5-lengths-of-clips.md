# T12-5: whole AVIs were refused, slides were cut short, and a half-zeroed MOV passed

Found by a tester.

- An AVI was held to the length of its longest track, and a lone picture counted as one frame. It is now held to what its header says of the pictures. Trusting its size alone would have passed one whose second half is zeros.
- In FLV and TS, the first step between silent slides passed for a jump of the stamps. The timeline now starts from the frame rate that the file states.
- Zeros are good PCM, so sound hid the lost half of a ProRes file's pictures. When ffmpeg complains and the pictures end early, the last one decoded is now held against the last one stored. Without that second look, a whole file with one bad picture and longer sound would be refused.

`TestAClipKeepsAllThatComesBeforeAndAfterItsPictures`, `TestAClipThatCannotBePublishedIsRefusedByItsCause`
