# A doubt missed early cuts, and never reached fans

A review of the design found it. Doubts were declared once a segment, after a second's grace, so a cut within 3 s of a camera's trouble had no warning. Replays did not keep them, and edges did not list them.

[The redesign](../capture-times.md) has the mend and its cost. It also doubts pictures that keep waiting for the encoder, which were dated late in silence.

`TestADoubtReachesTheOriginsBeforeItsPart`, `TestACameraThatStillGainsOnItsFirstBacklogIsDoubtedAheadOfItsParts`, `TestACutWaitsForTheOutcomeOfLateParts`, `TestAReplayHasTheDoubtsAndCorrectionsOfItsFootage`, `TestFansAreToldOfDoubtsButNotOfHiccups`, `TestAFanIsToldOfADoubtInEitherOfACamerasTakes`, `TestPicturesThatKeepWaitingForTheEncoderAreDoubted`
