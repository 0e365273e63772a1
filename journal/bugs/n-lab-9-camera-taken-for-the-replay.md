# N-lab-9: the desk's test took the camera's first picture for a replay's last

## How it showed

One run of `TestTheDesk` said that a replay had ended 29,132 ms before its mark.

## Cause

It was the test's. When a replay ends, the page goes back to its camera, which here shows the test pattern. The test names each picture after the last source that the element has said it has loaded,
and Chromium now and then shows a source's first picture before it says so. The pattern was then read as the replay's clock.

That was seen in one of 21 cuts that were made to look for it. The replay ended 100 ms after its mark. It was followed by a picture under the replay's name whose media time was 0, whose count was 1,
and which read 39,143, as the camera's first picture did in two other cuts. The run that failed kept no pictures, but it fits: that reading puts its mark 10 s before the end of the run,
which is about when it was made. A blank picture on either side would put it at a time when it cannot have been made.

## Fix

A replay's pictures end where Chromium's count of them starts again, which it does with a new source. Every limit is as it was.

The tests of the controls name pictures in the same way, and were left alone. There, such a picture makes the test judge a new source by its second picture.

## Cost

None.

## Tests

`TestTheCamerasFirstPictureIsNotTakenForAReplaysLast` has the pictures that were seen. `TestTheDesk` was run once afterwards, and passed.
