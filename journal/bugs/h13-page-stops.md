# H13: the page stopped after a decoder error, hung on a withdrawn angle, and took video while hidden

## How it showed

After a spoiled append the page stayed paused. A seek in an angle that had been withdrawn showed "Loading…" for ever. A page that was opened in a tab behind took its whole share.

## Cause

- Chromium pauses an element that has failed. The page took that for the fan's pause, and started again paused.
- It looked in the list for the replay, and not for the angle on the screen.
- It rested only on a change of visibility, of which such a page hears none.

## Fix

A pause that comes with an error is not the fan's. The page looks for the angle. It checks whether to rest at every refresh, unless the picture is in a window of its own.

## Cost

None.

## Tests

In Chromium, `TestThePagePlaysOnAfterTheDecoderFails`, `TestThePageLeavesAnAngleThatHasBeenWithdrawn` and `TestAPageThatStartsHiddenGivesItsShareBack`.
In `web/fan`, `TestAnAngleIsGivenUpThoughItsLeadIsListed`.

## Attacked

An independent review ran the page's three tests in Chromium with the race detector, and they passed. The test of a withdrawn angle fails with its mend taken out.
