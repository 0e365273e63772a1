# An RTSP camera's first picture was shown before its time

`TestAnRTSPCameraMaySendItsFirstPictureLongAfterItsSound` failed 5 times of 18 on overloaded cores. The feed opened with a frozen picture, for as long as sound had come before it.

**Cause.** ffmpeg gives the first picture the stamp 0, however late that is.

**Mend.** That picture is left out.

`TestAnRTSPCamerasFirstPictureIsNotShownBeforeItsTime`
