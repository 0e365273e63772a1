# Sealed reports

**The problem.** A stolen link sees the ticket of every fan that dials it. [Merging](lying-links.md#when-both-links-hold-the-ticket)
kept it from taking anything out of a fan's report, but let it add a fine path to itself, and `TestALinkCannotOverruleAnothersReport`
was loosened to allow that. In a simulation of eight fans on two honest links, such a thief drew away 73% of their shares.

**No rule at the controller can mend it.** Let link A say "the fan has only A", and link B "the fan has only B", each with the ticket.
If the second speaker must change nothing, as the test first asked, a thief that speaks first keeps the fan. If the true report must
count though it comes second, as the test asked later, so does the thief's. The controller sees the same in both cases.
So the phone must hold something that no link has seen.

| Option | Why, or why not |
|---|---|
| A key that the phone makes, and announces | The thief makes one too, and announces it first. |
| Believe what most of the fan's links say | Many fans have one or two. |
| Plan each link's report as a viewer of its own | A thief then takes nothing, but people who share a ticket get a share each. |
| The ticket names a public key, and the phone signs | A check takes 56 µs, so it could be made only in a dispute. A thief that is the phone's home link causes none. |
| **The ticket comes with a secret, and the phone seals each report with it** | Chosen. A check takes 0.4 µs, so every report has one. Controllers work the secret out from one key, and keep nothing. |

The seal has the phone's date, since a thief can repeat old reports, and a count would start again with each page. Only dates of one
viewer are compared, so a wrong clock does no harm unless it is set back. The newest report stands alone, so a new path or a new
home link counts with the phone's first report.

The merger stays, for stock players and for ticketing systems that write no secret. So this is more code, not less.

## What went wrong on the way

- A home link could simply strip the seal. So a phone shows `~TOKEN`, which tells the controller, through its other links, to expect one.
  Marking those paths as down was not enough: they would still be sent the grant, and the phone would never notice.
- A stock player that is given the whole ticket gives the secret away, and a thief could then have sealed it out of the plan. A link that
  has the secret is therefore merged as before.
- A repeated old report made failed paths count as only just down, for 0.9 s. The strict test found it.
- Checked under the controller's lock, seals took a slot's intake of 100,000 reports from 7 ms to 63 ms, most of it just before the solve.

## What it costs

`BenchmarkSlot`, with 100,000 reports on one core, three runs each:

| ms a slot | Before | After |
|---|---|---|
| Checking seals, outside the lock and in parallel by link | | 40 to 42 |
| Taking batches in | 7.0 to 7.1 | 7.1 to 7.2 |
| Gathering | 5.8 to 6.4 | 6.2 to 6.7 |

A report is 15 bytes longer. Simulated evenings with honest links, by the independent judge:

| Evening | Seed | Quality, before | After | `wait_p99_s`, before | After | `wait_p999_s`, before | After |
|---|---|---|---|---|---|---|---|
| `rehearsal` | 1 | 0.910 | 0.909 | 0.128 | 0.128 | 0.15 | 0.15 |
| `rehearsal` | 2 | 0.911 | 0.911 | 0.103 | 0.115 | 0.14 | 0.14 |
| `rough-night` | 1 | 0.776 | 0.779 | 1.69 | 1.73 | 4.98 | 4.54 |
| `rough-night` | 2 | 0.778 | 0.779 | 1.71 | 1.66 | 4.69 | 5.13 |

The differences are no larger than those between seeds. `rough-night` breaks both rules of promise 5, before and after.

With a thief, in `lab/sim/thief_test.go`, as a part of the honest links' shares in the same evening with no thief:

| The thief | Tickets with no secret | With a secret |
|---|---|---|
| Has the tickets, and adds itself | 27% | 100% |
| Is the home link, and says that the other paths carry nothing | 86% | 96% |

A thief that a fan really is connected to can still overstate its own wire. [The threat model](../docs/threat-model.md#what-is-not-defended) has the rest.
