# T34-2. hls.js on a single rung ends when its edge is killed

**Found by** an independent test of the players. Two of two got a fatal error 3 s after the kill.

**Cause.** `N/index.m3u8` is a media playlist, and only a multivariant one can name a steering manifest.

**Open, and nothing was tried.** Programs read that address as a media playlist, so a mend needs a new address with one variant.

`TestBugAPlayerOnASingleRungIsToldOfOtherEdges`
