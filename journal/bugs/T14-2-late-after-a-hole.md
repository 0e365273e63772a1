# T14-2: a camera with true stamps that was slow to catch up after a hole was dated late

Found by a tester. It came with [the mend of T8-5](T8-5-gap-longer-than-its-stamps.md), which believes the clock if a camera is still late after 8 s.
The date now goes by the stamps if the parts have gained over 32 ms in each of the last two segments, since only a backlog does that. Nor is a later date begun while that goes on. `TestBugACameraThatCatchesUpSlowlyIsDatedByItsStamps`.

**Open** where nothing shows in the time that a date may take. In each row the two cameras send the same stamps at the same instants until the date is final.

| What arrives after a hole | Dated rightly | Dated wrongly |
|---|---|---|
| Evenly late for 8 s | The stamps hid some of the hole. | They are true, and it catches up later. Up to then it is dated late. |
| Evenly late, and another hole within 8 s | The stamps are true, and its route is congested. | They hid some of the first. What lies between is dated early. |

To wait longer would hold up cuts, and only move the bound. To leave both undated would take such a camera out of every cut.

The first row is now [put right when the camera catches up](../capture-times.md), if that is within a minute. `TestBugACameraThatStaysLateForNineSecondsIsDatedByItsStamps`. Beyond that it is open: `TestBugACameraThatStaysLateForOverAMinuteIsStillDoubted`.

Nothing else that a source sends [tells them apart](T8-5-gap-longer-than-its-stamps.md#other-evidence-does-not-help) for sure. A cut of such footage now [says that it may be out of step](T8-5-gap-longer-than-its-stamps.md#the-cut-says-so).
