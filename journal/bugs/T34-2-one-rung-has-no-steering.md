# T34-2. hls.js on a single rung ended when its edge was killed

**Found by** an independent test of the players. Two of two got a fatal error 3 s after the kill.

**Cause.** `N/index.m3u8` is a media playlist, and only a multivariant one can name a steering manifest.

**Mend.** `index.m3u8?rung=N` is a multivariant playlist with that one variant, and the manual now gives that address.

**Open for the old address.** `f14a7a8e` gave browsers a multivariant playlist there. An independent test of upgrades then saw three of four open players end (T48-1), since a reload looks like a first load. That was taken out.

`TestATopPlaylistOfOneRungIsSteered`, `TestAPlayerOnASingleRungIsToldOfOtherEdges`
