# The check of replays for v0.6.0

An independent, model-run check of [the origins' log](origin-log.md) and of [tracks](tracks.md) on the origins' side. It ran real processes, with a network namespace for each of three servers, on an overloaded machine.
So it judged bytes and answers, and not times. No machine's clock could be set, so wrong clocks were tried only in pure tests and in `lab/sim/origins`.

## What held

| Tried | Result |
|---|---|
| A venue of v0.5.3 with two cameras, cuts with angles, clips, rivals, a held replay, withdrawals, edits and an event. One server had missed the last of those. | Upgraded with all servers, with server 0 or 1 down, and with eight kills in the migration. The lists were the same, and so were the bytes of 24 renditions by HLS. The gateway gave the same pictures and sound. |
| Then a backup, a wipe of every node, and a restore by the manual | The same again |
| Each server killed, paused and cut off | 9 of 9 cut and played, confirmed both withdrawals, and counted one event for four requests |
| A server that had missed a confirmed withdrawal, started alone or with a third. An origin's old disk. A backup from before it, after the loss of every origin's disk. | It was never listed or played, also after `offer` and `retitle` |
| No majority | Withdrawals acted at once, and were "not yet confirmed" |
| A new venue with an origin first, or with one controller or one origin | It started |
| An encoder by v0.5.3's API: whole segments, parts, opaque bytes, only a stamp or nothing echoed | It played, was cut, got 410 after a withdrawal, and outlasted the origins' restart |
| Cuts over a hole, the filled hole, and rungs that only one origin had | Each sampled part was the source's, and the hole was in `lacks` |

## What did not

| Find | |
|---|---|
| ffmpeg on a named rung left out each segment that lacked the rung, and so had 150 pictures of a replay's 270. Kestrel's own encoder can now shed a rung. | Mended for switchable takes: it gets the next lower rung. Other players still get 404 there, since not all decode another size under `avc1`. |
| After a fast clock had started an event, the next of its title, or with none, passed for a repeat until the clock had caught up. | Mended: an event that an origin has known for 5 minutes is never repeated. A restart begins those again. |
| A cut on a server that is cut off is in no log. If the other side uses the name too, the short name deletes that side's replay, with a warning. The unknown one is held. | A limit, now stated and tested. The only mend is to hold whenever an origin is away, which the log's design turned down. |
| Origins that restart within an hour of a camera's withdrawal refused the 25 s that a restarted encoder had kept meanwhile. It was back in 2.5 s. | A limit, now stated. Only a clock could show that the footage is the later. |
| A replay that was held and is offered again has lost its short name. The refusal of that name lists a take which nobody made. | Stated. Nothing is lost. |

## The tests that changed

- The simulation's judge took any short name that removed nothing for a hold. It now requires that the replay is held, and that a majority was lacking. A mutant that always holds shows it. This check's first form failed 2 of 500 seeds, since it overlooked that no controller calls while the simulation leaps a day.
- `TestAShortNameThatMayHaveARivalIsNeverSimplyWithdrawn` had lost its rival. Two stricter tests cover a rival in the log, and none covered one outside it. `TestAShortNameWarnsOfAndSparesAnotherReplayThatWasCutWithNoMajority` does now.
- The two marked tests of withdrawals and names, the one of v0.2.0's angles, and the tests of cutoffs have replacements that are as strict or stricter. `TestAnOldDisksWithdrawalLeavesAnotherPlayOfTheSameRequest` stops the controller to keep its case, and asserts the same.
- Three mutants follow code that has moved, and expect the same breaches.
- The tests of `Withheld`, of an origin that refuses `doubts`, of a ladder's added rung, and the rollback rounds of `TestNightVersions` covered deleted behaviour. No limit, workload or seed was eased.
