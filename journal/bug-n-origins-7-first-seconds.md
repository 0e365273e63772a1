# N-origins-7: in a camera's first seconds, a change of angle shows another instant

## How it showed

It is what [N-origins-5](bug-n-origins-5-provisional-date.md) left. In virtual time, with the first 2.5 s of a source held back as ffmpeg's probe does, the date is 2.3 s late while that burst is encoded, and 0.3 s late until 4.2 s after the camera came.
A fan who is less than that far behind, and changes to the camera just then, is off by as much. So is the replay desk. Replays are not, since a cut waits.

## Cause

A picture is dated by when it leaves ffmpeg. The first part of a source that was held back looks just like that of one that was not, and only the parts after it tell them apart. Origins hear of a date only with a seq's first part.

## What was tried

It is open. Commit d906f18 kept a source's first parts in the encoder until the source kept pace with the clock, and then sent them all with their date.
In virtual time, every picture that the origins had was then dated within 100 ms. With a real camera, five of six dates never moved after it was on the air, and one moved by 17 ms.
A camera went on the air 0.6 s later from a file, 0.7 to 2.8 s later from a push, and 9 s later at most.

It was taken out because `TestNightReturningCamera` failed in its one run, on two busy cores: after two of four returns by SRT, a phone stalled, for 5.7 s and 2.6 s.
Whether the change caused that is not known. The next step is to run that night several times with and without it, on free cores.

To list the camera as undated meanwhile would start the fan at live, which is no nearer.
To declare the date with every part of the burst should remove the 0.3 s, though not the 2.3 s, for a dozen more changes on every page's list.

## Tests

`TestBugACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive`, marked as expected to fail.
