# N-phone-74: a later segment was recorded as asked for at the tap

Wild night 940480 broke the judge's rule that a segment is asked for at most 2 s before its filming, on 1 network of 12. So did `f23da6c`, on another of those 12.

A fan tapped at 59.6 s, and started at segment 33. Segment 35 was then recorded with the tap's time and grant. The video was right, and only that record was wrong.

**Cause.** The phone dated a segment by the tap if any link said that the viewing starts there. A link that hears the tap 4 s late says so of a later segment.

**Mend.** A choice counts for a segment only if it was made at most a segment's time before that segment's filming. Any later segment keeps the time and the grant of its own choice.
That holds in both places where a link's word carries a choice over, in Go and in the browser.

`TestALinkThatHearsATapLateDatesNoLaterSegmentByIt` fails without it. `TestOnlyATapsFirstSegmentsAreDatedByIt` passes on all 60 networks, of which it plays 48 only with `-slow`.

**It returned**, by 47 ms, when another change redrew those networks. The bound was the judge's own, with no slack for the phone's error in a camera's timing. It is now the second that holds for the viewing's own choices.
`TestATapDatesNoLaterSegmentThoughTheFilmingSeemsEarlier`
