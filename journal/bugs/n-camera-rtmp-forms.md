# RTMP aggregates were dropped, and high chunk streams hung up on

An independent test of video in found it.

**Cause.** The library reads neither, and the relay's errors were discarded.

**Mend.** Chunks are read here, and the library gets only the handshake and the commands. Bad RTMP is logged as that. The forms are from our knowledge of the specification, whose text was not at hand.

`TestEveryFormOfRTMPIsRead`, `TestBadRTMPIsCalledThat`, `TestACameraSignsInOnAnyChunkStreamAndInAMF3`, `FuzzRelayRTMP`
