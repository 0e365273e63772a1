# Files that were joined lost all but the first

A tester saw a chained Ogg file of 8 s published as 4 s, with no word. Two files joined by `cat` did the same in MP4, QuickTime, fragmented MP4, FLV, WMV, GIF and IVF. Matroska, AVI and MXF kept their length when both halves had one format.

**Cause.** ffmpeg reads one header. The checks for damage take what follows the first file for a trailer.

| Option | |
|---|---|
| Refuse a file with many unread bytes | Cameras append trailers of any size. Not built. |
| Refuse a file in which another begins | It would refuse the Matroska that worked. Not built. |
| Find each file by its signature, and check and play it by itself | Built. The timeline had pieces already, for MPEG-TS. |

The search begins where a file says that it ends, so an attachment is no piece. 25 kinds of joined file now have all their 8 s, and 96 other files kept their lengths and verdicts.
A camera's looped file is searched for only 256 MB beyond each stated end, so that it starts soon. So a loop still misses what follows a larger Ogg or FLV, which state none. A URL is not searched.

`TestFilesThatWereJoinedArePlayedWhole`, `TestAFileWithinAnotherIsNoPiece`, `TestAJoinedFileThatIsCutOffIsRefusedByItsNumber`.

**T28-1.** A tester found that each picture of JPEG 2000 in MXF was then taken for an MP4. `TestAPictureOfJPEG2000IsNoPiece`

**T28-7.** A tester found MPEG-TS and MPEG-PS left out behind another format. They have no header, so they become pieces only at a stated end, and M2TS not even there.
To part a file wherever their packets turn up would also cut a recorder's own header off its stream. So `publish` looks for the packets of whichever ffmpeg does not take the file for, beyond its stated size, and refuses it. That costs one more reading of the file. A loop does not look.
The tester's five such files are now refused by name. `TestAStreamThatIsJoinedToAnotherFormatIsNotLeftOut`, `TestWhatOnlyLooksLikeAJoinedStreamIsPublished`

Of 79 other files, 77 kept their lengths and verdicts. Two joined ones failed together with "nothing arrives" on overloaded cores, and in none of 12 more tries.
The likely cause is that a clip had a camera's limit of 5 s with no frame, in which its next piece had to be opened. It now has a minute. `TestAClipOutlastsAStallBetweenItsPieces`
