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

`TestBugFilesThatWereJoinedArePlayedWhole`, `TestAFileWithinAnotherIsNoPiece`, `TestAJoinedFileThatIsCutOffIsRefusedByItsNumber`.

**T28-1.** A tester found that each picture of JPEG 2000 in MXF was then taken for an MP4. `TestBugAPictureOfJPEG2000IsNoPiece`

**T28-7, open.** MPEG-TS and MPEG-PS have no signature, so they are found only at a stated end, and M2TS not even there. To search for them would also find those that another container wraps. `TestBugAStreamThatIsJoinedToAnotherFormatIsPublished`
