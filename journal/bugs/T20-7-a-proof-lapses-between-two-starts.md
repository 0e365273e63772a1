# T20-7: a proof lapses between two controllers' decisions

**Superseded, and not mended:** such a stop now waits for an operator. Found by a tester. It costs 10 s of plans, and loses nothing.

Two controllers start just under 12 s after they stopped. One resumes on the proofs, which lapse before the other has decided. The first then runs for 8 s with no leader, and only afterwards begins its 14 s of calling the absent one.
It could go on calling while it runs. That was not tried, since the fence and the incarnations both rest on what those 14 s mean. `TestPlansResumeSoonAfterAStopOfAnyLength`

That return [was unsafe](../power-cut.md#the-return-is-withdrawn), so after such a stop the two now wait for the third or for an operator. The test wants plans at once, or within 18 s of the operator's word.
