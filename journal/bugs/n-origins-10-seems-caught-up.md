# N-origins-10: a short source that only seemed to have caught up stayed dated too late

It is what [N-origins-9](n-origins-9-short-source.md) left.

## How it showed

In virtual time, ffmpeg holds a source of 2.4 s back, and the camera drops. If ffmpeg then gains only a twentieth on the clock, the source is dated 2.4 s late. If it works at twice the speed but stalls for 0.3 s before the last part, 1.4 s late.

## Cause

The dater sees only when parts leave ffmpeg. Parts that leave at the pace of filming, or a burst and then a wait, are just what a source that has caught up gives.

## Fix

N-origins-9 has three attempts, the last of which mended the sources that are plainly still catching up. No rule in the dater can mend the rest and keep right dates: for each of these sources there is
one that was filmed later and is on time, whose parts leave at the very same instants.

So every source that drops while its date is provisional is now undated, unless its parts keep to a timetable. That takes out both guesses from the pace of its parts.

## Cost

A camera that drops within 8 s of coming has no marks and no other angles for those seconds, even if their date was right. With a real ffmpeg on a busy machine, most such sources were undated already.
To keep right dates, pictures would have to be dated as they enter ffmpeg, which takes the camera's connection itself.

## Tests

`TestAShortSourceThatOnlySeemsToHaveCaughtUpIsNotMisdated` fails without the fix.

Two tests asked for the dates of short sources, which no rule can give without giving wrong ones too. They have the same sources as before, and each still allows only one answer.
`TestASourceThatDropsAtOnceKeepsNoLateDate`, which was `...IsDatedByAllItsParts`, wants the origins to be told that it is undated. `TestASourceThatDropsKeepsItsDateOnlyIfThatIsSure` replaces `TestAShortSourceThatKeptPaceKeepsItsDate`.

## Review

An independent review found the two new tests as strict as the old, and saw all three fail without the fix. In virtual time, it dropped sources of 1 to 60 parts, and withdrew the feed at each put of a segment
that is put again: `TestOriginsEndWithTheCamerasDatesWheneverASourceDrops` and `TestASegmentIsNotPutAgainForItsDateAfterAWithdrawal`. Both held.

It found one fault. If a cut's lead turned undated while the cut waited, its marks kept the footage that the provisional date had chosen, 2 s off, and the answer said nothing.
Such a cut is now refused, as it would be a moment later. `TestMarksKeepNoFootageThatALostDateChose` fails without that.
