# N-origins-8: a replay that was cut over more than 16 drops was misdated

## How it showed

By reading, in a review of [N-origins-6](n-origins-6-lost-dates.md), and then in virtual time. A camera dropped for 7 s after each of 17 seqs, and all were cut just as the first left the window.
One seq of the replay was dated 7 s off, so a change of angle there showed another instant.

## Cause

A replay has room for 16 dates. Footage that is leaving the window can need more, and the cut left out the one that mattered least, however much that was.

The test found a second cause. An origin forgot the date of a seq that had left the window at the next change of the camera's dates, though the seq could still be cut. Even a cut of that one seq was then 7 s off.

## Fix

An origin refuses footage of which a replay's dates would put any seq over 50 ms off, and says to cut a shorter one. It remembers a seq's date for as long as it keeps the seq.

## Cost

Such a cut fails. If the camera is not the lead, its angle is left out and the answer names it. The same marks then work at the next try, since the oldest footage has left.

## Tests

`TestACutOverMoreDropsThanItCanDateIsRefused` tries every cut after every seq. It fails without either half of the fix.

## Attacked

An independent review saw the test fail with either half of the fix taken out, and `TestNightManyDrops` pass with both in. It found nothing wrong.
