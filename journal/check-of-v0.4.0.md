# The check of v0.4.0

The last two independent checks of that version. [The guide](../docs/promises.md#checking-them) says what a night, a drill and the witness are.

## Results

**Of the first 84 promises, 68 held and 16 are broken.** Of the 59 that were added later, 49 held and ten are broken.
[The list](promise-list.md) has each. A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, even if no run here met that bug. That is so of promise 3. **Runs did break promise 5**, and P21 and P79.

### The last check

It ran on the final code of `kestrel`, with seed 57431. The runs were side by side on a virtual machine of 32 cores, whose host took 8% of its processor time. Each was made once.
**`make promises` failed**, in three nights. So did four of the further runs in the table.

| Run | Result |
|---|---|
| The nine drills of `make promises` | All five promises held in each, by the judge and the witness. A second, independent judge, which is not in this repository, read all but `restless` and agreed. |
| Its 59 nights | 56 passed. **`BothOrigins` broke promise 5**: a fan in slow motion stalled for 1.08 s, where both origins had lost its footage. The machine kept up. It is open as [N-check-15](bugs/n-check-15-lost-window.md). **`Alerts` and `Versions` failed** for [a mistake in the script](bugs/n-check-16-nights-in-the-wrong-folder.md), since mended. `Versions` did not start. `Alerts` played to its end, and the scrapes that it kept pass its rules. |
| `Alerts` and `Versions`, with the script mended | Passed. |
| Its page | Passed. |
| Six fans with round trips of 0.8, 1.4 and 1.93 s | All connected and played, but **the drill broke promise 5**, with waits of up to 34 s in a minute, and 75 segments two rungs under fair. The machine kept up. It is open as [N-check-9](bugs/n-check-9-very-far-paths.md). |
| `kestrel-lab hostile`, with 450 seats on five cores | **Failed.** Honest fans waited 1.67 s at 94.6% of their bitrate, against 0.07 s with no hostile phones. All five promises held. |
| `herd`, with 450 seats | Passed, with no stall. |
| A drill of 12 fans with spare links, and one of 30 under silent sags | Passed. Three of the 12 stalled for 1.1 to 1.7 s when their only strong link hung, which is not steady state. |
| The five drills of `make supply` | Passed. Every fan played within 1.5 s of each fault's end, but for one fault, after which it took 3.9 s. The machine fell behind in three, that one among them. |
| Histories of drains (15 rounds each of three and five controllers) and of replays (twice 60 s), amid random faults | Passed. |
| The page amid random faults, and an evening simulated twice | Passed. |
| `make test`, `make faults`, `make simulate`, `make page`, `make restart` and `make up`, apart from the check | Passed. |
| `make bugs` | 450 tests passed. The 36 that **failed** are all of open bugs. |
| `make test-install` | Five of six tests passed. **`TestUpgrade` failed** on one stall of 38 ms, as its fans connected and before the upgrade began. That is open as N-check-17. |
| Match night at full size, apart from the check | **One of the two drills whose machine kept up broke promise 5**, with one steady wait and 12 segments two rungs under fair. Its records were not kept, so it was not traced. [The journal](cost-of-the-mends.md) has every run. |
| `make desk` | **Failed.** By the clock in its pictures, a replay ended 29 s before its mark, though it began in the right place. The test took the camera's next picture for the replay's (N-lab-9), and has passed once since that was mended. |
| `make players` | **Failed.** `TestPlayers` passed, but in `TestWebKitGTKPlaysOnAfterAnUnderrun` the page never started. That is open as N-players-9. |

In the hostile drill, there were 138 long stalls. Every stall began between 4 and 8 s into the minute, as the last fans arrived. The machine fell behind for 4 s, and held the crowd up for 1 s at about 7 s.
But five fans had waited for over 0.5 s before that, and the links were already sending less than they do with no attack. So the records show neither that the machine alone is to blame, nor a fault of the product.

| Drill | Longest gap between plans with a majority, s | Wait p99, s | Quality | Longest stall, s | Steady segments | The machine fell behind for, s |
|---|---|---|---|---|---|---|
| `disks` | 1.14 | 0.23 | 0.732 | 0.01 | 4% | 11 |
| `five` | 0.52 | 0.18 | 0.817 | 0.18 | 22% | 11 |
| `random-7104` | 0.88 | 0.49 | 0.841 | 0.88 | 2% | 19 |
| `random-7105` | 1.14 | 2.99 | 0.883 | 3.92 | 4% | 17 |
| `fences` | 1.14 | 0.29 | 0.934 | 0.33 | 21% | 8 |
| `outage` | 0.50 | 0.35 | 0.497 | 0.17 | 36% | 23 |
| `long-faults` | 0.51 | 0.14 | 0.998 | 0.09 | 61% | |
| `lossy-faults` | 0.51 | 5.23 | 0.903 | 3.84 | 62% | |
| `restless` | 1.14 | 0.49 | 0.811 | 0.37 | 16% | |

The longest stalls of `random-7105` were of eight fans whose two links had failed together. That of `lossy-faults` was of one who was left with a path of 300 kbit/s. No promise covers those.

### The check before it

It had seed 38219, and ran on several builds while bugs were still being mended, on a machine that had other work. It added P136 to P143 and six nights, and found no new breach that it blamed on the product.

- It passed 20 of the 59 nights, five of the nine drills, `herd`, the drills of spares and sags, `kestrel-lab hostile` with 450 seats, both histories, the page amid faults and an evening simulated twice.
- The drill of far paths **broke promise 5**, for N-check-9.
- The drill of supply with a dead relay **failed** on five cores: fans played up to 7.6 s after a sag, and the machine fell behind for 44 s. One more run, on eight cores, passed.
- `Versions` **failed**, since it showed new tickets to links of v0.3.0, which refuse them. It now uses each version's own. The first runs of `Expiries` and `CanStop` **failed** by mistakes in those new nights, and the second judge **failed** `restless`, since it knows no seeks.

### What these runs do not show

- **The README's figures for match night**, which this check did not play. [The list](promise-list.md) has them as P95.
- That promise 5 holds on other seeds, or without processor time to spare. In three of the drills under a twentieth of the segments were steady, so they say little of it.
- Many machines, or a full hall with its phones taped or hostile. No real phone was used, kills stood in for power cuts, and a file for a hypervisor's count of restores.
- `make fuzz` was not run. Links' lies in their statuses are tried mostly in virtual time.
- A message's time of sending is known only from below: after its tap, and after its part was filmed. So on a replay the tapes could miss a link that is late to drop an old epoch or an expired plan.
