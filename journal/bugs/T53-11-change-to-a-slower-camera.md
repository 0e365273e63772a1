# T53-11: a change to a slower camera showed an earlier instant

Found by an independent tester, with an HLS camera whose `delay_ms` was 6000. The paused picture was of 4 to 6 s earlier.

**Cause.** The phone took a point that was over a segment ahead of its camera for a bad one, and started live.

**Mend.** A paused or rewound viewing waits for a point up to seven segments ahead, which covers the longest `delay_ms`.

**Cost.** The fan waits until that instant has come.

**A live change** goes to the slower camera's live picture, which is earlier, since waiting there would be a stall of seconds. The page now says by how much it has gone back. It names the camera, since the remark may outlast the next tap (T63-4).

**Tests.** `TestARewoundChangeToASlowerCameraWaitsForItsInstant`, `TestALiveChangeToASlowerCameraIsSaidToGoBack`, and in Chromium `TestThePageSaysThatALiveChangeHasGoneBack`.
