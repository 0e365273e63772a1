# N-origins-7: in a camera's first seconds, a change of angle shows another instant

## How it showed

It is what [N-origins-5](n-origins-5-provisional-date.md) left. In virtual time, with the first 2.5 s of a source held back as ffmpeg's probe does, the date is 2.3 s late while that burst is encoded, and 0.3 s late until 4.2 s after the camera came.
A fan who is less than that far behind, and changes to the camera just then, is off by as much. So is the replay desk. Replays are not, since a cut waits.

## Cause

A picture is dated by when it leaves ffmpeg. The first part of a source that was held back looks just like that of one that was not, and only the parts after it tell them apart. Origins hear of a date only with a seq's first part.

## Fix

Pictures flow as before, but nobody goes by a provisional date. Until the seq `final_at` has begun, a link lists the camera's dates as `provisional` and gives no `dates`.
The page stays on the old camera while the instant on the screen, or the one that it would change to, is dated by the last of those. Older footage needs no wait. The desk hides such pictures.
It takes both of a page's links to make it wait.

A source that dropped before any seq had begun on time kept its late date for good. The encoder now dates it by all its parts when it drops, and tells the origins with the part that ends the seq short.

## Cost

A change to or from a camera that has just come waits until that has filmed 8 s, and the desk lacks its picture for as long. Its list changes once more on every page. No stall is longer, and no message between nodes has changed.
If the camera drops again in that time, a change waits for 10 s, or until a live picture has stood still for 2 s, and then starts as for a feed with no dates. So does one in the moment in which a page's two links differ.
`viewer.Across` takes such a camera for undated, and a Go program must wait by itself.

A source that drops before ffmpeg has caught up with it was still dated too late, and is now undated ([N-origins-9](n-origins-9-short-source.md)). One that drops just at the end of a seq has its date put right only when it returns.

## What was tried first

Commit d906f18 kept a source's first parts in the encoder until the source kept pace with the clock, and then sent them all with their date.
In virtual time, every picture that the origins had was then dated within 100 ms. With a real camera, five of six dates never moved after it was on the air, and one moved by 17 ms.
A camera went on the air 0.6 s later from a file, 0.7 to 2.8 s later from a push, and 9 s later at most.

It was taken out because `TestNightReturningCamera` failed in its one run, on two busy cores: after two of four returns by SRT, a phone stalled, for 5.7 s and 2.6 s.
Whether the change caused that is not known, but it does lengthen the stall at an encoder's restart: see below.

To date a source by its first byte would miss a backlog that the camera itself sends.
To declare the date with every part of the burst should remove the 0.3 s, though not the 2.3 s, for a dozen more changes on every page's list.

## Tests

`TestACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive` used to read the date inside the encoder. It cannot be right there: after 1.6 s of the burst, nothing says how much more is to come.
It now reads a link's list, with the same parts and the same 100 ms, and allows "wait" for the first 8 s. `TestAChangeOfCameraWaitsForAProvisionalDate` has the page's part,
and `TestASourceThatDropsAtOnceKeepsNoLateDate` the short source.

## Attacked

An independent review of the fix found that a tap on Live during the wait called the change off, and left the fan on the old camera. By reading, so did a restart of the player, or a return to a hidden page. Now only another pick does.
`TestTheControlsWaitForACameraThatHasJustCome` shows it, in a browser. That test used to tap after 6 s, when the date has mostly stopped moving, and now taps as soon as the camera is listed.
`TestACameraIsProvisionalUntilItsFinalSeqHasBegun` takes the date's state through a real origin and link. The review holds the new test of this bug to be as strict as the old, but for the bounded wait.

An earlier review tried the change that was taken out. By reading, any source starts with it, and at most five seqs are kept. Only a part or a drop lets them go, so a source that falls silent adds the 5 s after which it is given up.

`TestNightReturningCamera` passed in one run with it and one without, side by side on three cores.

The review also restarted real encoders under two fans, with a ladder of two small rungs. The promise is a stall of up to about 3 s. That held with processor time to spare, but with less of a margin.
On three cores that four to six halls shared, 4 of 8 restarts took over 3 s, against 1 of 8 without it.

| The longest stall of each of 3 or 4 restarts | Without the change | With it |
|---|---|---|
| The pattern | 0.1 to 1.4 s | 0.7 to 1.3 s |
| A push by RTMP, with sound | 0.7 to 1.1 s | 0.9 to 1.6 s |
| The same with no sound | 0.7 to 1.5 s | 1.0 to 2.0 s |
| A push by SRT, with sound | 0.5 to 1.1 s | 1.3 to 2.9 s |
| The last two, with four to six halls on three cores | 0.5 to 3.3 s | 1.3 to 4.9 s |

The standard ladder was not tried. It catches up more slowly, so its stalls may be longer.
