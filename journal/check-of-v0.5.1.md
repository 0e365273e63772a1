# The check of v0.5.1

An independent `make promises` ran once, on 8ae55f85 with seed 67597 and 28 cores. **Two runs failed, and time ran out before nine nights finished.**

| Run | Result |
|---|---|
| `disks`, `five`, `random-7104`, `random-7105`, `fences`, `outage`, `lossy-faults`, `page` | Passed |
| `long-faults` | Passed, though the machine fell behind for 3 s |
| `restless` | **Broke promise 5** |
| `WorseStorms` | **Failed its check of promise 2** |
| 50 other nights, including `NearLive` and `ManyDrops` | Passed |
| `LinkWithoutOrigins`, `TamperingParents`, `ForgedReports`, `OwnTickets`, `CountedRestores`, `Versions`, `VersionsWithKeylessTickets`, `NewerPeers`, `RudeCallers` | Not run |

## Failures

Neither has a marked test.

**`restless`.** 57 segments were two rungs under fair. No stall exceeded 0.9 s. Probably the machine: it fell behind for 8 s, and six links and both origins logged a lack of processor time. But this drill [failed last time](check-of-v0.5.0.md#failures) too, and no control was run.

**`WorseStorms`.** The check said "the take has two contents" six times. Its examples are of one replay, cut across an encoder's restart. Both origins recorded identical hashes for all of it. Probably the test: it expects one unbroken encoder run in each take, whereas P179 promises cuts across restarts. It skipped comparing those parts with the camera's bytes.

## Not covered

- Later commits, other seeds, and the last check's edge runs, reports and clips. So most of this version's fixes were not tried.
- Wi-Fi, full halls, hostile crowds, real phones and power cuts.
- Much of promise 5 in three drills, where under 5% was steady.

Unchanged rows of [the list](promise-list.md) keep the results of v0.5.0.
