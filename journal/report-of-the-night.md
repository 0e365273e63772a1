# The report of the night

A venue had no viewing figures. They must agree with a drill's records to 1%, and outlast any one node. The hard case is an edge that dies at a goal, when most of the house taps within seconds.

## Options

Only the last was built. The others' figures are estimates.

| Design | Why not |
|---|---|
| Phones send increments, and edges add them up | A dead edge takes 0.5 to 1 s of a third of the hall with it: 3 to 7% of the taps of a 5 s rush. To send again needs someone who knows what was counted. |
| Controllers keep every viewing, and merge by the greatest totals | Exact, but 100,000 fans make about 5 million viewings, 200 MB, before any time series. |
| The leader counts, and stores the sums in etcd | The sums need each phone's last totals beside them, 12 MB for a stadium, in the log on which plans wait. |
| Controllers count alone, and merge each period by its greatest figure | One that was paused puts 30 s into one period, which is then counted twice. |
| **Running totals. Every controller counts, and one that is behind takes another's whole state** | Chosen. Sums and totals travel together, so an old copy is made good by the next tallies. |

The totals are a message of their own, every 2 s in the frame of a report. Inside the report they would have made every report differ from the last.

"Behind" goes by the number of tallies taken. Minutes would not do: a paused controller makes those up, and still has a hole in its time series and may have missed the peak.
The cost is that two controllers which each saw a part that no other did keep only the larger. [That was mended later](bugs/T11-5-report-in-a-half-cut.md).

A feed is told as a hash of its name. The controller asks the origins for names after it has emptied its queue, so a hash that is still unknown is a lie, and goes into one row.

## Against drills

300 seats at an eighth of the rates, on three edges and two cores. Each cell is the report over the records.

| Drill | Fans, peak | Views | Minutes | Bitrate | Wait p99 |
|---|---|---|---|---|---|
| `match-night`, 70 s, whose phones vanish at the end | exact | −0.4% | **−1.8%**, a feed −3.6% | 0.0% | 0.292 / 0.292 s |
| The same, with phones that leave as a closed page does | exact | exact | +0.1% | −0.1% | **0.246 / 0.282 s** |
| `edge-faults`, 120 s | exact | exact | 0.0% | +0.2% | **0.688 / 1.039 s** |
| The same with 150 seats, and another seed | exact | exact | 0.0% | −0.1% | 0.440 / 0.440 s |
| `wifi-night`, 60 seats | exact | exact | 0.0% | 0.0% | 0.078 / 0.079 s |

- A phone that vanishes leaves out half a tally's time. That could be added as a guess, and is not. The drill's crowd now leaves at the end.
- In rows 2 to 4 the machine did not keep up. Records date a tap by the scenario, and a phone by when it was made, so a late crowd shows only in the records. Medians differ by 1 to 3 ms for the same reason.
- The judge also counts live picture that was skipped. Without that the third row's records give 0.690 s.
- A feed's peak, which is sampled, was up to 4% short: 2 fans of 49.

For 100,000 fans, counting takes 0.04 cores. Encoding the state takes 170 ms every 15 s, off the plans' path. With 2,500 links and 1,440 periods, JSON takes 4 ms, CSV 7 and the page 75.

Sums that grew as tallies came were later [replaced by facts](report-from-facts.md).
