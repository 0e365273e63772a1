# T5-7 to 9, 13, 15: cuts took a late picture for now, old footage for the play, or footage that had gone

Found by a tester, after [W1](W1-cut-loses-the-play.md) was mended.

| | What happened | Cause and mend | Test |
|---|---|---|---|
| T5-7 | The lead returned and dropped again. Its footage of 50 s ago was confirmed, with no other angle | Undated footage is counted by seqs, which run on across a drop. Dated seqs from before the play are now left out, and other cameras are cut by their own time. Two older tests had pinned the fault | `TestALeadThatLosesItsDateGivesNoOldFootageAndCostsNoAngle` |
| T5-8 | Every angle lost the last 3 to 4 s if the lead had a `delay_ms`, or was catching up | A picture that had just arrived was taken for now. Other cameras and the caller's clock are now heard too. The clock may be wrong, so it can only add footage | `TestALatePictureIsNotTakenForNow` |
| T5-9 | An unplugged camera was on the air again 5 s later, and a cut then ended 6 s early | The empty part that ends a segment counted as video. Mending only that was not enough, since the encoder also sends the parts that were waiting for their sound. Now only a new segment puts a camera back | `TestEndingASegmentShortDoesNotPutACameraBackOnTheAir`, `TestTheLastPartsOfADeadCameraDoNotPutItBackOnTheAir` |
| T5-13 | Once a cut had a take on each origin, repeats and withdrawals were refused | The two counted as rivals | `TestTheTwoTakesOfOneCutAreNoRivals` |
| T5-15 | A console that was paused while a cut waited lost an angle, or the cut | It named footage that it had seen 6 s before. No look is now used for longer than origins keep what they listed | `TestACutThatStoodStillGoesByWhatIsLeft`, `TestACutIsNotSettledOnAnOldAnswer` |

A pause of over 2 s between the last look and the origins' cutting can still cost an angle whose start leaves the window meanwhile. The answer then says so.
