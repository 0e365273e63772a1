# N-check-4: one lying link can hide a replay's angles from the page

## How it showed

The threat model says that a page shows what either of two links lists, "so one bad link can hide nothing". In Chromium, a page came from an honest link, which then died. One of its
neighbours listed each replay without its angles, and the other told the truth. The page offered the replay with no other angle. It depended on which of the two lied.

## Cause

`merge` in `web/player/programme.ts` takes two entries for one if they have the same name, title and length, and keeps only the first list's. All else in an entry is then that one link's
word: its angles and, by reading, its take, its dates and its end. The first list is that of the page's own link only while that link is of use.

## What was tried

Nothing yet.

## Cost

None.

## Tests

`TestBugALinkThatIsAskedFirstHidesNoAngle` in `web/player`, and `TestOneLinkCannotHideAReplaysAngles` in Chromium, which `make promises RUNS=page` runs. Both are marked as expected to fail.
