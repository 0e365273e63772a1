# W9: "all is well" with full disks or dead cameras

Found by the review of v0.4.0.

**Cause.** An origin was healthy if it listed its feeds. Its `unready` was fetched for `can-stop` and shown nowhere. The status had no
cameras, and the page made a verdict of its own, which left out the certificates. The desk measured each camera only against the others,
so when all were dead, their last second was "live".

**Mend.** An unready origin is unhealthy, with its reason as its state. Cameras are those of the venue file and of the origins, each by
the origin with the newest video. The desk blanks the newest picture of a camera that is off the air, or of which it has had no word for 2 s.
An operator can still scrub through what it filmed.

An origin is also unready for the moment in which it saves a replay. So the console asks a second time, 0.2 s later. Remembering the last
survey would cost no time, but a single `kestrel status` has no last survey. That was not built.

The author, while listing what else the verdict ignored, added links that are short of video or of processor time, and controllers that may
have lost drains.

**Tests.** `TestTheStatusTellsOfOriginsThatCanSaveNothing`, `TestTheStatusTellsOfCamerasThatAreOffTheAir`, and in Chromium
`TestBothPagesTellTheTruthInAFault`.
