# N-players-8: a page that was seen again said "Play" for a moment, while it played

## How it showed

`TestRandomUseOfThePage` hung on seed 7101. It tapped "Play" 60 ms after a hidden page was seen again, which left the page paused.

## Cause

A hidden page rests, and goes on as soon as it is seen. Its controls were drawn only at the next refresh, up to 100 ms later.

## Fix

The controls are drawn with each change of visibility, as they are with each tap.

## Cost

None.

## Tests

`TestThePauseButtonIsRightAsSoonAsThePageIsSeenAgain`, in Chromium.

## Attacked

An independent review saw the test fail without the fix, and pass six times of six with it, on busy cores.
