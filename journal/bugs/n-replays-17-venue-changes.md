# N-replays-17: a change of the venue file cost replays their playback, or kept a camera off

Found by an audit of the code and the journal, and an independent test of the operator's tools. With a rung more, no earlier replay played. A camera with a withdrawn replay's name never came on.

**Cause.** Links take only the ladder's number of rungs, and a replay kept its name against everything.

**Mend.** Links get a replay's own rungs, and then its highest again. Matching rungs by bitrate would give one name other bytes, so a rung that is added at the bottom makes old replays heavier than booked. A camera of the venue file may take a removed replay's name.

`TestAReplayPlaysAfterTheLadderHasGainedOrLostARung`, `TestACameraOfTheVenueFileMayHaveTheNameOfAWithdrawnReplay`
