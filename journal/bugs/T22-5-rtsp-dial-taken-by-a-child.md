# T22-5: a camera that pushed by RTSP was sometimes locked out for a minute

Found by a tester, in about one push of 20 on four busy cores. The encoder closes a listener, leaves its port to ffmpeg, and dials it. A child between fork and exec still holds that listener, and so took the dial.
It is now shut down first, which holds for every copy. `TestTheDialToFFmpegIsNotTakenByAChildsCopyOfTheListener`
