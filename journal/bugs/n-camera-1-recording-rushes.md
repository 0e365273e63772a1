# N-camera-1: a recording of no stated length rushed its first 12 s

A review of the manual found it. Such a recording differs from a relay with 12 s in store only after those 12 s, and it played while that was open.

It was thought that deciding first would mean decoding that far. But the stamps are enough, and ffprobe reads those from the bytes. So the stream is read in rounds of a second, until it ends, is 12 s ahead of the clock, or stops gaining on it (`decode/trial.go`).

A camera by HTTP starts about 0.1 s later, or 1.1 s in a format other than MPEG-TS and FLV, and a second more if it has a store. It catches that up. A recording that comes at under 1.5 times its speed still passes for live, and plays at that speed until it is 12 s ahead.

At first it also measured multipart JPEG whose server does not call it that. ffmpeg counts those pictures at 25 a second, so a camera with 50 passed for a recording. `TestAJPEGCameraPlaysAtItsOwnSpeed` showed it.

`TestARecordingOfUnknownLengthIsPacedFromItsStart`
