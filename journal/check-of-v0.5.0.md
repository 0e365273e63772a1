# The check of v0.5.0

The last independent check of that version. [The guide](../docs/promises.md#checking-them) says how to repeat its drills and nights.

**Of 220 promises, 173 held, 30 are broken and 17 were not checked.** [The list](promise-list.md) has each. For 50 of those that held, the project's own tests stood in.
A promise counts as broken if a run or an [open bug](../docs/known-issues.md) breaks it. **`make promises` failed**, in one drill and three nights.

It ran on ce669edc with seed 32318, on a machine that had other work. Each run was made once.
The **edge runs** are a tester's recorded runs with a checker of their own, and are not in this repository. In them edges, controllers, origins, radios and the locator fail.

| Run | Result |
|---|---|
| The nine drills of `make promises` | Promises 1 to 4 held in all. **`restless` broke promise 5.** |
| Its 60 nights, and its page | 57 and the page passed. **`NearLive`, `ManyDrops` and `VersionsWithKeylessTickets` failed.** |
| The edge runs, on four cores where they want five | **P5, P164 and P195 broke.** N-controllers-8 and T9-9 showed again. The machine fell behind in their drill of Wi-Fi. |
| The report's rounds (T17-3), with the controllers stopped, and killed | All 256 and 252 viewings were kept. |
| A sender that loses its 25 phones (T16-4) | No stall, nor with 24 lost, nor after a healing. With no controllers, 0.51 s at most. |
| `kestrel publish`, with 11 whole clips and 17 damaged ones | All whole ones were taken, and those of T17-1 refused. **Seven damaged ones were taken**, also when tried again: [N-publish-2](bugs/T14-4-zeros-in-a-clip.md#n-publish-2). |

## Failures

Only N-publish-2 has a marked test. The drill and the nights are not marked, and P164 and P195 were seen in one run each.

| Where | What happened | Cause |
|---|---|---|
| `NearLive` | A stock player had no video for 5.2 s, from 2.6 s after its link had returned with an empty disk. An origin, a link and a controller were paused in that time. | Not traced. **Probably the product**: only nodes that had been paused logged a lack of processor time. |
| `ManyDrops` | With either origin away, nothing could be cut. No date was wrong. | **The product and the test**, by the log's times. A refusal then takes 5.2 s, and the night moves on 4 s with each cut. So it asked only for footage that had left the window. |
| `VersionsWithKeylessTickets` | It stopped in its first round. | **The test**, by its error. It runs today's `kestrel status` on a folder of v0.3.0, which is refused on purpose. It now runs `init` first, as the changelog says, and passed. |
| `restless` | Ten segments were two rungs under fair. No stall was over 0.3 s. | **Probably the machine.** The check had just built two programs and started three halls on those cores. Parts reached the origins up to 0.18 s late, and all links sent less. But the drill did not call the machine behind, and no control was run. |
| The edge run `storm` | Fans were two rungs under fair at 2 of 13 calm moments. | **Probably the machine.** Its cores were full, and every node logged a lack of processor time. |
| The edge run `pages` (P164) | A place took 1.4 and 1.6 s to reach a restarted edge, and 2.9 s after a whole crowd's. | **Probably the product**, as in [T13-5](bugs/T13-4-places-and-revocations.md). The manual now allows about 3 s for a stadium's places. |
| The edge run `handovers` (P195) | An undo of a drain, just as a second witness was killed, was not refused with both named. Plans went on. | Not settled, since the answer was not kept. It was tried at both living controllers, so it was probably refused, with a name missing. |
| `make test`, a few commits earlier | Three tests of the controllers' disks and drains timed out, and a drill of a corrupt link failed. | **The machine** fell behind in the drill, and the controllers logged a lack of processor time. |

## The other targets

The authors ran these side by side, once each. Those marked * ran on the code of 7bac6acd, and the rest on ce669edc.

| Target | Result |
|---|---|
| `faults` | Passed, in 48 minutes on ten cores. |
| `test-install` | All ten passed, the upgrade from v0.4.0 among them. On 653a9c81 one had **failed**, for a stall of 59 ms as its fans arrived. |
| `restart`*, `page`*, `players`*, `desk`, `mobile`, `up`* | Passed. `players` excuses VLC's known issue. |
| `simulate` | **Failed.** One power cut of 5,000 seeds [reused an epoch](bugs/N-controllers-8-snapshot-loses-plans.md#an-epoch-is-claimed-twice). It then ran out of time, at the lowest priority. The remaining tests* passed. |
| `sweep`, seeds 870001 to 870400 | **Failed.** 18 wild nights had a steady wait, and 8 went two rungs under needlessly. v0.4.0 had 14 and 8. Promises 1 to 4 held. |
| 200 ordinary evenings, simulated, by the second judge | None broke a promise. One did on v0.4.0. The median wait was 0.19 s for both. |
| `rush` | Passed on 537cd939, at 0.09 s. |
| `bugs`, `hostile`, `supply`, `seeds`, `random`, `throughput`, `netem`, `hwsim`, `fuzz` | Not run on this version. |

## What these runs do not show

- **Later commits.** The phone's tallies, the ageing of an access point's rates, the protocol's number and an edge's last 0.1 s changed afterwards.
- A full hall, hostile phones, `herd`, far paths, spare links, real phones or real radios. Kills stood in for power cuts.
- Much of promise 5 in three drills, where under a twentieth of the segments were steady. A fan of `lossy-faults` who was left with 300 kbit/s waited 22 s, which no promise covers.
- Five first runs of T16-4 and T17-3 were void. Their phones had been built before a change to the status's fields, and played nothing. The table has the runs with rebuilt phones.
