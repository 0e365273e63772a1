# N-check-4: one lying link could hide a replay's angles from the page

## How it showed

The threat model says that a page shows what either of two links lists, "so one bad link can hide nothing". In Chromium, a page came from an honest link, which then died. One of its
neighbours listed each replay without its angles, and the other told the truth. The page offered the replay with no other angle. It depended on which of the two lied.

## Cause

`merge` in `web/player/programme.ts` takes two entries for one if they have the same name, title and length, and keeps only the first list's. All else in an entry is then that one link's
word: its angles and, by reading, its take, its dates and its end. The first list is that of the page's own link only while that link is of use.

## Fix

A replay has the angles that either link lists. Two entries for a replay or an angle that differ in take, dates, end or camera are both shown, as those with two titles already were, so the
honest one is always there. Honest links differ for a moment on a camera's take and dates, so it keeps one button, and is undated while they differ.

## Cost

A lying link can still make a change of camera start as a tap does, and not at the same instant, or misstate the time of day under a replay.

## Tests

`TestALinkThatIsAskedFirstHidesNoAngle` and `TestALinkThatIsAskedFirstChangesNoReplayAndMisdatesNoCamera` in `web/player`, and `TestOneLinkCannotHideAReplaysAngles` in Chromium, which `make promises RUNS=page` runs.

## Attacked

An independent review read the change, and found no way to hide or alter an honest entry. Honest links merge what both origins say of a take, so they differ on a replay's dates, and give it two buttons, only while one has
yet to hear an origin. A lying link can now add up to 16 false angles to an honest replay, and can undate a camera even when it is asked second.
