# W2, W7, W8: a jump in a camera's stamps destroyed the window, and sound, colours and shape were silently wrong

Found by the review of v0.4.0. [Following a source](../camera-sources.md) has the cause and the design. A tester then found these siblings:

| | What happened | Mend | Test |
|---|---|---|---|
| T5-1 | After a gap, dates were early by its length, so a cut had the wrong footage | Allow for pictures that the decoder holds back | `TestAGapKeepsItsLengthThoughTheDecoderHoldsPicturesBack` |
| T5-2 | A frozen frame was confirmed as the play | A gap is a hole | `TestAnOutageIsAHoleAndNotAFrozenPicture` |
| T5-3 | RTMP stamps over 2^31 ms lost all sound | Clear their top bit | `TestSoundIsKeptIfTheStampsOfFLVBeginHigh` |
| T5-4 | Untagged HD kept the colours of the format before it | Start the decoder again | `TestColoursComeOutAsTheyWereFilmed` |
| T5-5 | A looped file with less sound than picture had its sound early | Loop outside ffmpeg | `TestAFileKeepsItsPaceAndItsSound` |
| T5-6 | A live source by HTTP was dated 5 s late | Pace it from when it is opened | `TestASourceCatchesUpWithTheTimeThatItTookToOpen` |
| T5-14 | RTSP whose picture began late was hung up on; narrow interlaced HEVC had half its height | No copy of the picture in the sound's output; a field is also told by its height | `TestAnRTSPCameraMaySendItsFirstPictureLongAfterItsSound`, `TestASquareStaysSquare` |

The first three bugs are held by `TestAJumpOfAnySizeTakesNoTime`, `TestSoundStaysWithItsPicture`, `TestALiveSourceKeepsItsPaceAndItsSoundOverAJump` and the tests of files above.

## The margin of the live test

`TestALiveSourceKeepsItsPaceAndItsSoundOverAJump` failed once, when its processes were stopped at random for up to 0.6 s: the second flash came 0.57 s late, with its beep.
The timeline does that if the stamps jump within 8 pictures of a pause of over 0.5 s, since only the clock then tells how much time has passed.
In 64 takes on three cores, under the race detector, the longest pause at that place was 53 ms. Flashes were at most 33 ms off, of the 100 allowed, and beeps 8 ms of 45. So neither was changed.
