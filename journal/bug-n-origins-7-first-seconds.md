# N-origins-7: in a camera's first seconds, a change of angle shows another instant

## How it showed

It is what [N-origins-5](bug-n-origins-5-provisional-date.md) left. In virtual time, with the first 2.5 s of a source held back as ffmpeg's probe does, the date was 2.3 s late while that burst is encoded, and 0.3 s late until 4.2 s after the camera came.
A fan who was less than that far behind, and changed to the camera just then, was off by as much. So was the replay desk. Replays were not, since a cut waits.

## Cause

A picture is dated by when it leaves ffmpeg. The first part of a source that was held back looks just like that of one that was not, and only the parts after it tell them apart. Origins hear of a date only with a seq's first part.

## Fix

No picture leaves the encoder before it can be dated. The sender keeps a source's first parts until the source keeps pace with the clock, and then sends them all, with the date that the promptest of them gives.
A source keeps pace once it has gained no more than 50 ms in four parts in a row, or, if its parts come unevenly, in a whole segment. The parts also leave when the date becomes final, or the source drops.

Two other designs were put aside without being built. To list the camera as undated meanwhile would start the fan at live, which is no nearer. To have ffmpeg discard what it probed would lose 2.5 s of footage or more after every drop.

What [N-origins-5](bug-n-origins-5-provisional-date.md) added is still needed: a date can yet move by a little, and a replay keeps its date for ever.

With real ffmpeg on two busy cores, six pushes by SRT, RTMP and RTSP had first parts that were up to 2.7 s late. Five were let go after 0.7 to 1.7 s, within 51 ms of the date that their later parts gave.
The sixth was too uneven for the rule of four parts, and was kept until it hung up after 2.8 s. The rule of a whole segment was added for such sources.

## Cost

A camera goes on the air later, at its start and after every drop. No footage is lost.

| Source | Later by |
|---|---|
| A file or the pattern | 0.6 s |
| A push, with real ffmpeg and a small ladder | 0.7 to 2.8 s |
| 2.5 s probed, encoded at twice real time (virtual time) | 2.8 s |
| The same at 1.4 times real time (virtual time) | 6 s |
| At most | 9 s |

Until then the camera is off the air for a cut too, so a replay that is cut in those seconds lacks its angle.

An encoder that is short of processor time still dates its pictures by as much too late as it is behind. If it gains under 50 ms in 0.6 s, it counts as keeping pace.

## Tests

`TestBugACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive` used to read the date inside the encoder, where the first guess is as late as ever. It now reads what the origins are sent, with the same 100 ms, for every picture that they have.
Without the fix it finds the first picture dated 2.3 s off. `TestASourceThatNeverCatchesUpLosesNoPart` covers the other two ways in which parts leave.
