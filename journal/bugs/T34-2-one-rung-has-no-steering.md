# T34-2. hls.js on a single rung ended when its edge was killed

**Found by** an independent test of the players. Two of two got a fatal error 3 s after the kill.

**Cause.** `N/index.m3u8` was a media playlist, and only a multivariant one can name a steering manifest.

**Mend.** A browser, known by `Sec-Fetch-Site`, gets a multivariant playlist with that one variant. Other callers still get the media playlist, which scripts read. A new address would have left every existing page as it was.

**Cost.** One more request at the start.

`TestBugAPlayerOnASingleRungIsToldOfOtherEdges`
