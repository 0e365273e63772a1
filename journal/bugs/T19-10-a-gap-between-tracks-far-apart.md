# T19-10: one gap put sound out of step for good, if the tracks were sent over a second apart

A tester's camera had true stamps, and sent its sound 1.5 s before or after its pictures. It lost 1.7 s of both, and sound was 1.67 s early from then on.

## Cause

Sound after a step was believed if it came within a second of its pictures, or straight after a pause that was as long as the step. This sound never did the first.
Nor did it do the second, since the decoder holds its last frame back over a gap, so that the pause comes a chunk too soon. The step was taken for a jump, and closed.

## The mend

Sound is also believed if by its stamp it has come as promptly as the sound before it, within 0.5 s. That depends on neither the pictures nor the decoder.
`TestAGapKeepsItsLengthThoughTheTracksAreSentFarApart` failed in 18 of its 49 cases before.

## What lost

The commit "timeline: keep a gap's length when the tracks are sent over a second apart" also counted a pause up to two chunks earlier. Either rule alone passes all 49.
But this one broke `TestSoundStaysInStepWhenAnRTSPCamerasClockIsSet` in 3 runs of 3, and was taken out. There sound comes in bursts 0.65 s apart, and a jump of 0.6 s just after such a pause passed for a gap.

That showed an older fault, for a jump that falls exactly between two bursts. Now sound that goes on unbroken at the pictures' new offset takes it, whatever paused ("a jump as long as its wait", in `TestSoundStaysWithItsPicture`).
