# T29-2, T34-5: a restarted edge numbered a camera's segments differently

Found by two independent tests of the players, with a paused standby and with an encoder that counted from 0. Stock players stood for 20 s, and for good.

**Cause.** Each edge shifted a take that went back, by what its own process had seen.

**Mend.** [The origins state the shift](../hls-takes.md#the-origins-state-the-shift), and save it. That page has the costs.

`TestARestartedEdgeNumbersATakeThatWentBackLikeTheOthers`, `TestNoHLSNumberGoesBackWhateverEncodersAndOriginsDo`, `TestEveryEdgeIsToldOneNumberingThroughRestartsOfAllOrigins`
