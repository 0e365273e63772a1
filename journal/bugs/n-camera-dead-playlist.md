# A dead HLS camera looped its last seconds as live

An independent test of live cameras found it. A cut showed footage from 30 s earlier, and withdrawn footage played again.

**Cause.** Each new connection began with what the playlist listed.

**Mend.** [A playlist is opened only when it has been seen to grow](../camera-playlists.md). A camera comes on up to one segment later, its playlist is fetched ten times a second, and a discontinuity costs up to a segment. A new process still takes an ended playlist for a recording if it has no type and lists all from its first segment: nothing in it differs from one.

`TestADeadCamerasPlaylistIsNotOpened`, `TestAPlaylistHasOneLagWheneverItIsOpened`, `TestABreakEndsAConnectionOnceAllBeforeItHasPlayed`
