# N-origins-7: in a camera's first seconds, a change of angle shows another instant

## How it showed

It is what [N-origins-5](bug-n-origins-5-provisional-date.md) left. In virtual time, with the first 2.5 s of a source held back as ffmpeg's probe does, the date is 2.3 s late while that burst is encoded, and 0.3 s late until 4.2 s after the camera came.
A fan who is less than that far behind, and changes to the camera just then, is off by as much. So is the replay desk. Replays are not, since a cut waits.

## Cause

A picture is dated by when it leaves ffmpeg. The first part of a source that was held back looks just like that of one that was not, and only the parts after it tell them apart. Origins hear of a date only with a seq's first part.

## What was tried

Nothing was built, and it is open. To list the camera as undated meanwhile would start the fan at live, which is no nearer. To hold its pictures back until the date is final would keep every fan of that camera waiting after each drop.
To declare the date with every part of the burst should remove the 0.3 s, though not the 2.3 s, for a dozen more changes on every page's list.

## Tests

`TestBugACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive`, marked as expected to fail.
