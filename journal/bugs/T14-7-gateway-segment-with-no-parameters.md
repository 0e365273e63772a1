# T14-7: hls.js died if it joined a gateway just after holes

Found by a tester. Since [T10-7](T10-7-gateway-changes-a-duration.md), the rest of a seq can be a segment with no key frame, and so had no SPS or PPS. hls.js that began there made no buffer for video: 1 of 8 players.
Each part's first picture now carries them. In one run all 8 played, two of which began there.

`TestAPartWithNoKeyFrameHasTheDecodersParameters`.
