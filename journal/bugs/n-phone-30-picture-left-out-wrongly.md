# N-phone-30: a viewing leaves out picture of a replay, or on one link's word

## How it showed

An independent review of [N-check-1](n-check-1-live-viewing-stays-behind.md) found two cases in virtual time.

- A link claimed the newest part, and dated the camera 4 s back. Beside an honest link, the fan lost 400 ms of each segment and stalled for as long, without end.
- A viewing was stuck behind its camera when a replay took over the name. The replay's first segment lost its end.

## Cause

`trim` took the camera's timing from the one link whose word was furthest on. It also went by the count of stuck segments, which outlives a change of take, and a replay seems far behind.

## Fix

A viewing leaves out picture only of a camera, and only as far as every link whose word fits the statement has it behind.

## Cost

A lying link can keep a viewing from leaving anything out. It then stays up to 2 s behind its aim. A link that dates the camera back can still have it play faster until it has half of its aim in hand.

## Tests

`TestALinkThatDatesTheCameraBackCostsNoPicture` and `TestAReplayThatTakesOverACamerasNameIsPlayedWhole`.
