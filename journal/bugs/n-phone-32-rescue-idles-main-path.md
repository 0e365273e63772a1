# N-phone-32: a rescue by an unmeasured path idles the main one

## How it showed

It is what is left of [F-3](f-3-fast-path-full-link.md). Its hall of 504 seats had one to three steady waits in each of four runs, each in a heavy scene.
Those have since been traced to the link's cache ([N-phone-50](n-phone-50-cache-too-small.md)), and are gone. What follows is still true of one phone in a test.

## Cause

A main path at its limit is late with a part. A path with none of the split has carried too little to be measured, so it is taken for 20 Mbit/s, where it carries 2. It is asked to help.
That benches the main path and takes back its later parts, which go to the slow path and to a full link. The main path stands idle, and must then rescue them in its turn.

## What was tried

A main path that had begun the late part, and whose rate was at least three quarters of its share, was helped with that part but kept the rest. The hall then had 1, 4, 2 and 3 steady waits on four networks, so no fewer.
On 26 hard wild nights, steady waits went from 53 to 50, and long stalls from 475 to 510. It was left out. Never benching a main path for a minor helper cured only one of the test's failing cases.

Eight small simulated halls did not show the wait, so the test has one phone, and compares it with a phone that has no second path.

In the test as it now runs, the slow path is read at 40 kbit/s and carries 20. So it is dealt too much of a key frame, and the sum of the paths hides that a segment should begin again. That is [N-phone-20](../../docs/known-issues.md)'s error of estimate.

The [one forecast](n-meter-7-hang-before-a-segment.md#attacked) for the choice of rung, the deal and `forestall` was tried too. The test still failed with it, with a stall of 1.3 s where one path alone has 0.8.

## Cost

None.

## Tests

`TestARescueByAnUnmeasuredPathDoesNotIdleTheMainOne`, marked as expected to fail.
