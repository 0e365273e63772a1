# One clock for a drill, and power cuts that the judge knows of

**The problem.** A drill on many machines took each machine's date for true. So the dates had to agree within 50 ms, and one
that was set during a run moved its records. And a power cut broke the verdict by itself: the kernel's count of a wire began again from 0, and
the judge, which knew of no fault, held the fans of a dead link to their fair rungs.

## The clock

| Option | |
|---|---|
| Set the machines' dates | A drill should not change its machines, and a time daemon would set them back. |
| Measure each offset, and have the judge correct | Every judge would need it, the independent one too. Rewriting a stadium's records takes gigabytes. |
| Follow the first machine throughout | Each correction would stretch the 200 ms between two parts, which the judge checks to the millisecond. |
| **Ask the first machine once, and count uptime from there** | Chosen. The runner leaves the offset in the records' folder, where every process reads it. Drift is measured at the end, and not corrected. |

Two more things went by the date. The runner told time 0 to its processes as a date, and now tells an uptime. The kernel stamps arriving packets with the date, so the crowd
ignores a stamp if the date has been set since it last read that socket.

We played `match-night-thin` on 20 machines whose dates were up to 10 minutes apart either way. Half a minute into the evening each was set again, by between minus 53 and plus 73 s.
Every promise and rule held, with a wait p99 of 0.13 s and no long stall. That also shows that Kestrel itself does not mind.

## Power cuts

A runner that has lost power cannot write down that it did, and runners take no commands. So the first machine writes the fault, and dates it by when it last heard
that runner. Runners now call even when they have nothing to send. We chose to have the cuts stand for the scenario's own kills, over a second list of faults,
since then the scenario and the judge stay as they are.

| What a power cut takes | Now |
|---|---|
| The kernel's count of a wire | The runner counts on from the highest record, on its own disk or the first machine's. Up to 1.5 s go uncounted, which can only count against the run. |
| The record of a plan that links already hold | The leader syncs it first. That took 2.6 ms at the median and 7 to 13 at p99, so it is done only with `--power-cuts`. |
| The middle of a file, which reads as zeros | The courier stops at the first zero, where it would have overwritten the judge's good copy. |
| A controller's copy of the others' records, which say who leads | They are sent again from the start. Before, each chunk was refused for leaving a gap, and that runner would have struck the wrong controller. |

The last three were found by reading the code, and not in a run.
