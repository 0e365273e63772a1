# N-lab-3: a rough seek in a hall that was short of capacity landed 14 s from its instant

## How it showed

On wild night 30248, a fan made three seeks within a second, the last two rough and in slow motion. The picture came 2.8 s after the last, and the judge found it 14 s off.

## Cause

The fan's picture had stood still for 11 s. The first seek was a live one to that picture, which was too old, so the phone rightly moved it to where a tap starts. No picture had come by the second seek.
That one went on from `Showing`, which gave the playhead's new place, though the fan had never seen it. So slow motion began 14 s after the picture on the screen, which the origins still held.
A pause or a change of angle would have done the same, and so would any other move before a seek's first picture, as past lost footage.

## Fix

Until a seek has shown a picture, `Showing` is its point. The page's player already did so.

## Cost

None.

## Tests

`TestASeekThatHasShownNothingIsStillAtItsPoint` and `TestARoughSeekThatHasToWaitLandsAtItsInstant`.

## Attacked

An independent review looked for a way back to a seek's old point once a picture has been shown, and found none. The small test fails without the fix.
