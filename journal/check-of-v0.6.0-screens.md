# The check of players, the console and reports for v0.6.0

An independent model-run check made this, with real programs, Chromium and ffmpeg 5.1, on a busy machine. No phone was tried.

## Found and mended

| Find | Cause | Test that failed first |
|---|---|---|
| A slow camera with parts of under 200 ms was given a wrong speed, or none. | The meter took its parts for positions. | `TestASlowCamerasSpeedIsToldAtEveryCadence` |
| One origin's restart turned "footage lost" into "All is well". | The least loss of any origin counted, also of one that had not been there. | `TestTheStatusTellsOfSlowCamerasAndMissingFootage` |
| A late restore, with the origins lost too, gave 22.4 minutes for 14, and no doubt. | What a viewing had played before the loss was refused by the new count, and then believed beside the backup's sums. | `TestARestoreAfterTheOriginsWereLostTooCountsAViewingAcrossTheLossOnce` |
| With a new event before that restore, the report silently lacked the fans since the loss. | They are in the count of no event, which has closed. They stay there, with up to a minute of each viewing that spans the loss, and `doubts` now says so. | `TestARestoreAfterTheOriginsWereLostAndANewEventBeganSaysWhereTheRestIs` |

The last two were found and tested without real processes. The first try at that doubt also gave it to healthy first events, since a viewing's last second counts where it began.
The changelog did not say that `viewer`'s `Bytes` and `Digest` no longer cover all that `AppendTo` gives.

## Held

The source flashed and beeped together every 2 s.

| Tried | Result |
|---|---|
| A program written from v0.5.3's manual: live, changes of rung, an edge's death, a seek at half speed, a replay | Sound 0 to 3 ms late |
| ffmpeg at an edge and at the gateway: live, the same death, a replay | 2 to 14 ms late. At the edge it lost one segment, as the manual says. |
| The fan page: all those, and another angle | From 12 ms early to 33 ms late, and 49 ms once at the death. Slow motion is silent by design. |
| v0.5.3's `viewer` and gateway | "this link speaks version 12, and this client version 11: upgrade the older" |
| `make up` | The page and both monitors played, and all was well. |
| HLS cameras with segments of 4 and 6 s, for 85 s; an encoder paused for 2 s | "All is well". One whose playlist had two segments went off the air once as it started. |
| An RTMP sender at 56% speed; an encoder's wire cut for longer than the window; idle radios; hung origins | Each was named. "All is well" returned 14 s after the sender had recovered. |
| Marks with the page's controller hung; New event and its downloads; `can-stop` of an edge with a fan | Right |

Controllers' cost while an edge is away was not measured. The same 400,000 marks bound it as when a controller is away, [which was](report-from-facts.md#cost).

## The tests that changed

No fault test's limit, timing, workload or seed was eased in the phone, the players, the cache, HLS, the gateway, the console, the counter, `lab/demo` or `lab/fans`.

| Test | Verdict |
|---|---|
| `TestAViewingOfTheLastEventIsNotRepeatedInTheNext`, and the end of `TestViewingsThatEndUnheardAreToldWhenPlansReturn` | They tested the deleted dropping. `TestViewingsThatAnEdgeKeptCountInTheirOwnEvents` and its neighbours hold the stronger rule. |
| `TestAStopLeavesEachReportWholeInItsOwnFile`, `TestAnUpgradedGatewaysNumbersGoOn`, the way back in `TestNightVersions` | Only for older programs |
| The four of `can-stop` for edges | They want a drain now. Two machines still stop undrained, with no stall allowed. N-desk-11's is stricter. |
| T54-8, N-players-14 and the verdicts | The same figures or stricter, with no mark |
| The digests in `lab/demo/traffic_test.go` | A segment that began before the record is no longer looked up in the origins' log. Each part is still checked against its signatures. |
| N-players-13 | The gateway must keep the old 5 s. Nothing tests how long a stock player waits. |
| T9-9 | It had only the 503. The gateway must now play the replay too, as the manual promises. |
| H18 | It was still marked. `TestVLCLosesAtMostASecondAtAChangeOfRung` replaces it, and passed once with VLC 3.0.24. |
