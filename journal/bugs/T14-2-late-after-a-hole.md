# T14-2: a camera with true stamps that was slow to catch up after a hole was dated late

Found by a tester. It came with [the mend of T8-5](T8-5-gap-longer-than-its-stamps.md), which believes the clock if a camera is still late after 8 s.
The date now goes by the stamps if the parts have gained over 32 ms in each of the last two segments, since only a backlog does that. Nor is a later date begun while that goes on. `TestACameraThatCatchesUpSlowlyIsDatedByItsStamps`.

**Open** where nothing shows in the time that a date may take. In each row the two cameras send the same stamps at the same instants until the date is final.

| What arrives after a hole | Dated rightly | Dated wrongly |
|---|---|---|
| Evenly late for 8 s | The stamps hid some of the hole. | They are true, and it catches up later. Up to then it is dated late. |
| Evenly late, and another hole within 8 s | The stamps are true, and its route is congested. | They hid some of the first. What lies between is dated early. |

To wait longer would hold up cuts, and only move the bound. To leave both undated would take such a camera out of every cut.

The first row is now [put right when the camera catches up](../capture-times.md), if that is within a minute. `TestACameraThatStaysLateForNineSecondsIsDatedByItsStamps`.

Nothing else that a source sends [tells them apart](T8-5-gap-longer-than-its-stamps.md#other-evidence-does-not-help) for sure. A cut of such footage now [says that it may be out of step](T8-5-gap-longer-than-its-stamps.md#the-cut-says-so).

## Late for over a minute

The doubt ended after a minute, so that one lost moment would not put a warning on the whole night. But that called a date right which nothing had shown to be: a camera that was 1 s late for 80 s had 70 s misdated in silence.

The doubt now lasts until the camera catches up or connects anew, and the encoder logs it. `camera/baseline.go` remembers how prompt the source has been.

| Option | |
|---|---|
| Keep the audit's earlier bound for ever | It allows for a millisecond of drift each second, so a second's delay is forgiven after a quarter of an hour. Not built. |
| Drop the connection after a minute | A hole in the match, and a slow route would then be silent again. Not built. |
| **Follow the camera's drift, and not its steps** | Built. |

**Cost.** A camera whose stamps hide a loss is dated rightly, and yet in doubt until it is restarted. The two send the same, so one of the two errors must be had.
`TestDoubtsEndWhenACameraHasCaughtUpOrKeptItsPaceForAMinute` asked for the other, and now does so only of a camera with no stamps.

**Open** for that kind, which hides every loss and every error of its rate, and would hardly ever be out of doubt: `TestACameraWithNoStampsThatStaysLateIsStillDoubted`.

`TestACameraThatStaysLateForOverAMinuteIsStillDoubted`, `TestABaselineFollowsDriftAndNoStep`, `TestALastingDoubtEndsWhenTheCameraCatchesUpOrConnectsAnew`
