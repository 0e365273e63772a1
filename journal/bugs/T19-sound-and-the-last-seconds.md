# T19: sound out of step, cuts that ended early, and stale colours

All were found by a tester.

## T19-1: a track that shed its backlog was out of step for good

A camera's pictures trailed its sound by 0.5 s, and it dropped that much to catch up. That arrives exactly as a jump of the pictures' stamps does, so the stamps were overruled.
They are now believed if the step is about as much as that track was behind the other, or less. A true jump of one track that fits so is now misread instead, which we take for the rarer case.
By RTSP, sound ends 13 ms late where it was 480. It is still late for the first second after pictures are dropped, while the timeline waits for the sound to jump too. `TestBugATrackThatIsBehindTheOtherMayDropSomeToCatchUp`

## T19-2: "the last 16 s" ended up to 2 s before the press

It was the newest whole segments, by design, while the manual said "up to now". An operator's cut now ends with the newest part.
A cut that is sent straight to an origin keeps to whole segments, since programs that cut there count on its length. `TestBugAnOperatorsLastSecondsEndWithTheNewestPicture`

## T19-3: the answer said nothing of an angle that was asked for and unknown

Only the command warned. It is now a lack. A camera of the venue file that has no take and is not asked for is still passed over, or a spare one would put a warning on every cut. `TestBugACutNamesAnAngleThatNoOriginKnows`

## T19-4, T19-6: looped files whose tracks differ in length

Longer sound ran into the next round, whose own was cut. The last picture is now held until the sound ends.
With shorter sound, the decoder gave its last chunk only at the round's end. That passed for sound that trails by seconds, and the next round's pictures waited as long. A recording's trail is now forgotten at a jump.
`TestBugALoopKeepsItsSoundAndItsPaceWhicheverTrackIsLonger`

## T19-5: by RTSP, colour tags outlast a change of format

**Open.** ffmpeg's decoder keeps its last tags when new parameters have none, and only MPEG-TS and FLV get a new decoder there. No mend was tried.
Having ffmpeg copy RTSP into MPEG-TS would give it that too, but G.711 sound has no place in MPEG-TS. Package `rtsp` could instead watch the parameters and hang up, which costs a hole. `TestBugAnySourceMayDropItsColourTags`
