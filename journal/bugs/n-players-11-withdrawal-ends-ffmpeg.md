# N-players-11: withdrawing a camera ended ffmpeg for good

Found by an independent test of the players, in up to eight of eight.

**Cause.** The last playlist stands until the camera returns. ffmpeg fetches its init segment again at each reload, and ends at a 404.

**Mend.** An edge keeps the init segments of a take that it has listed. They have no footage.

`TestAWithdrawnTakeKeepsItsInitSegmentAndLosesItsVideo`
