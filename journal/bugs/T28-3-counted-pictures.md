# T28-3: a camera with no time stamps began at the wrong speed

A tester found it, and [two mends](T26-1-live-cameras-by-http.md#what-the-first-mend-broke) [left it open](n-camera-what-cannot-be-told.md#t28-3). Then the customer's CI failed `TestAJPEGCameraPlaysAtItsOwnSpeed`.
That log is lost. But the test allows 3 to 5 flashes, its two cameras gave just 3 and 5 with no fault, and pauses of 0.1 to 0.3 s failed it in 4 runs of 6.

**Cause.** The rate was measured on pictures as they left ffmpeg. The stream's trial, ffmpeg's start and the converter's hold the first 2 s back, and those then leave at once, and played at 25 a second. So every camera began with a store, of our own making.
A pause just after a bunch also passed for a slow rate, which was then given to the pause's whole backlog.

**Mend.** The bytes are read ahead first, ffprobe says where each picture begins, and the rate is that of the pictures that arrived promptly (`decode/cadence.go`). A store or a stall does not change it. It holds until the backlog has gone and seven rates have been measured as before.

| Flashes, filmed at 1, 3, 5 and 7 s | Before | After, in 6 runs of 6 with those pauses |
|---|---|---|
| 10 pictures a second | 0.7, 1.7, 3.6, 5.6, 7.6 | 1, 3, 5, 7 |
| 50 | 2.3, 5.8, 7.6 | 1, 3, 5, 7 |

The slope of the hull's best edge alone was 3% off for 2 to 4 of 2,000 random cameras, so the line is fitted to all prompt pictures.

**Cost.** Such a camera comes on 1 to 2 s later, or up to 6 s if it is slow or unsteady, and catches that up. `source_fps` spares the wait.

That left a stream that begins within a picture, one that keeps no pace for 6 s, and multipart JPEG by irregular HTTP. Those are now measured first too, the second by its mean rate.
With that, one picture a second in bunches still drifted by 0.3%: the later rates were averaged as if all had been measured over the same time. They are now weighted. `TestCountedPicturesKeepToTheClockFromTheFirst`, `TestCountedPicturesHaveTheirOwnRateFromTheFirstHoweverTheyBegin`

To refuse such a camera without `source_fps` would have deleted about 200 lines, and stopped cameras that play. Only by a protocol that ffmpeg must read itself is the rate still guessed at first, and flagged.

Bare video that stated a gigabyte or more, or whose HTTP was irregular, was left to ffmpeg too. A tester saw H.264 play at the rate that it stated, and JPEG give no picture, since ffmpeg wants a megabyte to know it.
Both are now measured, unless the answer has a file's `Last-Modified`, `ETag` or `Accept-Ranges`. With those, a camera and a large file on a slow wire send the same.
`TestBareH264ThatStatesAnEndlessLengthPlaysAtItsOwnSpeed`, `TestBareJPEGThatStatesAnEndlessLengthPlaysAtItsOwnSpeed`, `TestBareJPEGWhoseHTTPIsOddPlaysAtItsOwnSpeed`, `TestAHugeFileOfBareJPEGKeepsItsStatedRate`

`TestCountedPicturesKeepTheirTimesThroughARoughStart`, `TestACamerasFirstCountedPicturesHaveTheirOwnRate`, `TestMultipartJPEGThatStatesAnEndlessLengthPlaysAtItsOwnSpeed`
