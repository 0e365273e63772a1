# Checking the promises

The promises were checked many times, each by someone new who wrote none of Kestrel. [docs/promises.md](../docs/promises.md) has the method, and the two
newest checks. Here are the earlier ones, and what they said then.

## The two checks that `65335c0` recorded

Of the first 84 promises, 68 held, 15 were broken and one was not checked. Of the 48 that had been added, 33 held, eight were broken and seven were not checked.

**The later one** had seed 64873 and 32 cores, whose host took up to 23% of their time. Each run but `herd` was made once.

| Run | Result |
|---|---|
| 47 nights | All passed. |
| Five drills of up to 120 seats | Promises 1 to 4 held in all, and promise 5 in four. **`lossy` broke 5b** with one segment: [N-check-8](bugs/n-check-8-full-lossy-links.md), since mended. |
| Six fans with round trips of 0.8, 1.4 and 1.93 s | All connected and played, but **the drill broke promise 5**, with waits of up to 35 s in a minute: [N-check-9](bugs/n-check-9-very-far-paths.md). |
| `herd`, with 450 seats on three cores | **Failed**, with 13 steady waits and stalls of up to 1.83 s. The machine fell behind for 83 s. |
| The same evening again, on eight cores | Passed, with no stall over 0.3 s. |
| The five drills of `make supply`, the histories of drains and replays, the page, the desk, the tests of `deploy` and of disks, and the lab's own | Passed. |
| `kestrel-lab hostile --seats 2250`, on another machine and a slightly earlier build | Held. Honest fans waited 0.052 s, at 98.7% of their bitrate. |

**The earlier one** ran on a few cores, on several builds, while the host took up to 47% of their time. It added P118 to P132, played 17 of the 47 nights, and blamed no breach on the product.

- Eight nights **failed** while the machine was behind or its cores were full, and then passed. `FinalDates` **failed three times**, once by a mistake in the check, and then passed. `Taps` passed, and then **failed**.
- The drill of far paths **broke promise 5**. Three of four runs of `kestrel-lab hostile` **missed its aim**, and three of four tests of the playbook **failed**, all on full cores.

## The two checks after the first round of mends, up to `34d1b8f`

Of the first 84 promises, 64 held, 19 were broken and one was not checked. Of the 11 that had been added, four held, one was broken and six were not checked.

### The later one

It ran on that round's last code, with seed 60217. Each run but `herd` was made once, and most side by side on 32 cores.

| Run | Result |
|---|---|
| 30 nights | All passed. |
| Five drills | All five promises held in each, and no stall was over 0.41 s. |
| `herd`, with 450 seats on three cores | **Failed.** Stalls reached 1.28 s: the judges counted 4 steady waits and the witness 31. The drill said that the machine fell behind for 19 s, so this shows nothing of promise 5. Promises 1 to 4 held. |
| The same evening again, alone on 32 cores | Passed, with no stall. |
| Histories of drains (15 rounds) and of replays (twice 60 s), amid random faults | Passed. |
| The page amid faults, 4 minutes of its random use, its controls, the desk, a certificate that runs out, and `TestAnEvening` | Passed. |
| The tests in `deploy`, with their marks off | 30 passed. **One failed**, for [N-venue-1](bugs/n-venue-1-edited-and-cut.md), since mended in part. |
| The lab: a planted breach, an interrupt, a kill, and two evenings simulated twice | Passed. |
| `make hostile`, alone | [Held with 4,500 seats](bugs/s11-hostile-drill.md). The machine fell behind with 9,000 and with 6,300. |

| Drill | Longest gap between plans with a majority, s | Wait p99, s | Quality | Longest stall, s | Steady segments |
|---|---|---|---|---|---|
| `fences` | 0.96 | 0.20 | 0.899 | 0.40 | 21% |
| `outage` | 0.50 | 0.31 | 0.471 | 0.38 | 35% |
| `long-faults` | 0.55 | 0.60 | 0.952 | 0.34 | 61% |
| `lossy` | 0.61 | 1.05 | 0.923 | 0.30 | 62% |
| `seeks` | 0.74 | 0.45 | 0.783 | 0.41 | 16% |

### The earlier one

It ran on three cores, on several builds, while bugs were still being mended. By its own runs, 68 of the 84 held, 7 were broken and 9 were not checked.

| Run | Result |
|---|---|
| 21 nights, seed 31337 | 15 passed. **Two failed** on [N-check-1](bugs/n-check-1-live-viewing-stays-behind.md), since mended, and **two** on [N-check-2](bugs/n-check-2-healed-link-turns-players-away.md), since mended. **Two failed** while builds filled the cores, and passed on idle ones with another seed. |
| Nine nights, seed 4242 | Eight passed. **One failed** on [N-check-3](bugs/n-check-3-origin-beside-a-hung-peer.md), since mended. |
| Five drills, seed 31337 | Promises 1 to 4 held in all. **`long-faults` broke 5b** on a machine that kept up, with 6 segments two rungs under, which was not traced. The other four fell behind: `outage` passed, **`fences` had 71 steady waits and 218 segments under, `lossy` 236 under and `seeks` 133**. |
| `herd` with 135 seats, both histories, the page, its controls, the certificate, `deploy` and the lab | Passed. |

## The eighth check, at `f0a265d`

It followed seeks, slow motion, angles, fingerprints, the link's choice of a stock player's rung, and the new steps of overload. Before any run the witness learnt of seeks:
it tapes each cue, plays slow motion again at its speed, and has a rule on where a seek lands. It is as strict as before on a tap. No rule was changed after a run.

A first pass at `afb97f1` ran seven evenings once each, three or four at a time, on 16 cores that were 40 to 55% busy and 71% at most. Judge and witness found no breach.

| | `rewind` | `rewind-faults` | `lossy` | `blows` | `starved` | `disks` | `links` |
|---|---|---|---|---|---|---|---|
| Wait p99, s | 0.12 | 0.21 | 0.21 | 2.05 | 0.20 | 0.09 | 0.06 |
| Quality | 0.904 | 0.861 | 0.914 | 0.876 | 0.998 | 0.757 | 0.952 |
| Stalls over 1 s, none of them promised | 0 | 3 | 0 | 10 | 0 | 0 | 0 |

The second pass, at `f0a265d`, is below. `lossy` waited 0.36 s there and 0.21 s here, on the same seed. Whether that is chance or the relays' change between them was not looked into.

### The second pass

Eleven evenings of `tools/promises` were each run once, on one build, three at a time on twelve cores that were 37% busy, and 58% at most. Each had 270 seats on 9 links, with
delay, and every phone was taped. **The judge and the witness both found all five promises held in every run.**

| Run | What fails | Faults | Failovers | Longest gap between plans with a majority, s | Wait p99, s | Quality | Stalls over 1 s | Steady segments |
|---|---|---|---|---|---|---|---|---|
| `disks` | Controllers return on old and empty disks, the newest plan last | 13 | 8 | 1.12 | 0.08 | 0.761 | 0 | 4% |
| `five` | Five controllers, an origin and links, together at each goal | 17 | 3 | 0.70 | 0.12 | 0.838 | 0 | 23% |
| `blows` | Each fault comes while the last is being mended | 19 | 8 | 1.12 | **2.05** | 0.880 | **10** | 28% |
| `failover` | Controllers are killed, paused and cut off, and then all killed | 10 | 7 | 0.96 | 0.06 | 0.908 | 0 | 26% |
| `links` | Links die, crawl, freeze, are cut off and alter bytes | 7 | 2 | 0.51 | 0.05 | 0.954 | 0 | 67% |
| `origins` | Origins and relaying links, as replays arrive | 7 | 1 | 0.50 | 0.08 | 0.892 | 0 | 34% |
| `starved` | Links, the leader and an origin are short of processor time | 8 | 1 | 0.70 | 0.21 | 1.002 | 0 | 42% |
| `lossy` | Match night, with a 30 ms round trip and 0.5% loss | 5 | 2 | 0.67 | 0.36 | 0.912 | 0 | 33% |
| `very-lossy` | The same, with 60 ms and 2% | 5 | 2 | 0.52 | **1.06** | 0.889 | **9** | 34% |
| `rewind` | Match night, with a house that seeks, changes angle and slows down | 5 | 2 | 0.67 | 0.12 | 0.904 | 0 | 58% |
| `rewind-faults` | The same house, and anything at random | 52 | 11 | 0.96 | 0.23 | 0.866 | **3** | 4% |

#### What the tapes show

- They hold 2,239,312 statuses with a grant, 3,301,545 pieces and 1,948,646 parts. 7,600 pieces came altered, and none played.
- The oldest grant used was 1.99 s old. With no controller, a rung above the lowest was due to play at most 5.9 s after the last plan.
- The fans made 2,268 seeks and scrubs. Each into a replay or a camera's past began at its point.
- 402 taps were made with no plan on links that were well. All played within 2 s.
- **No promise covers the 22 stalls of over 1 s.** In each the fan's links could not give it the lowest rung, as when both had failed. The longest wait was 6.7 s.

#### What these runs do not show

- **Promise 5 without processor time to spare.** It broke in six of seven runs of an earlier build on cores that other work had filled.
- Few segments were steady, and these halls are so full that the fair rung is mostly a low one. So they test promise 5 only lightly, and 5b least.
- A full hall, real browsers and many machines were taped only under the protocol before this one. The gateway and stock players never were.
- The tapes hold no reports, and no link lied. No backhaul was slow, no encoder restarted, no replay was withdrawn and no origin was brought to its limits. Tests were said to cover those, but a later check found [bugs](bugs/README.md) there.
- A message's time of sending is known only from below: after its tap, and after its part was filmed. So on a replay the tapes could miss a link that is late to drop an old epoch or an expired plan.

### What reading found

No way was found to play an altered byte, to lose a confirmed replay, or to get in without a ticket. Fingerprints are taken only from an origin's own connection, and are tied to its key.

| Finding | Cause | Now |
|---|---|---|
| **One lying link stopped a seek in a replay for good**, in 11 of 20 tries when it answered first. | A word of another take of a replay was followed at once, though the fan had named the take. No test of liars sought. | Mended: `TestALinkThatNamesAFalseTakeCannotStopASeek`. |
| **The same lie stops a tap**, in 4 of 20 tries when the two links are equally near. It also does at `d9f259f`. | The honest link answers first and the liar leads the viewing away. Both then lack the take, and the first of them is believed. | **Open.** Four small mends each failed this case or another. |
| `TestRandomLiesLeaveThePhonePlaying` fails 5 of 3,000 seeds, as it did at `d9f259f`. `make faults` runs 150. | Four tell "far future" and "any status" together. | **Open.** To repeat it: `-slow -liars 3000`. |
| **A relaying link that is slow and answers its probes is never left.** With a part every 0.4 or 0.9 s, a segment took 4 or 9 s in virtual time, where it took 48 ms at `d9f259f`. | The second of patience starts again with each part. Before there were probes it was left after 200 ms at most. | **Open.** Counting the delay over a segment would mend it, but might again send every link to slow origins, which only many machines can show. That mend is `d4dc9d4`, and is not in the tree. With starved links, drilled once each side by side, both waited 0.168 s, at quality 0.949 with it and 0.939 without. |
| A link that answers first can move a seek to the camera, the window's edge or a replay's start. | What the origins hold is the link's word. | In the threat model. |
| A phone that claims quarter speed got rung 5 where 99 others had rung 3. | What is left over buys it more rungs. It was granted 3 Mbit/s to their 4, and cost nobody a rung. | In the threat model. No hostile phone of the drill tells this lie. |
| **`make simulate` could not pass.** | A mutant's rule had moved to another file. | Mended. It is caught on 235 of 3,000 seeds. |
| With six cameras the default `replays_mb` keeps about 34 replays, where `max_replays` says 200. | Every angle counts. | As documented. |

### Tests that were changed since `d9f259f`

No test of the five promises, of crashes, of altered bytes or of hostile phones was removed, or had a limit raised.

| Change | Verdict |
|---|---|
| `TestCertificatesRunOut` moved to `make faults` | The same test, moved for its 128 s. `make test` no longer guards what it does. It was run once here, and passed. |
| Packages with no goroutines lose the race detector | As strict on the product. |
| The judge expects a shorter window where there are many cameras | Sound: it is the origins' own arithmetic, and still 26 s with up to ten cameras. It asks nothing of a seek beyond the window. |
| The judge excuses a live change of angle whose instant is over 8 s old | **Looser** than its first draft, and sound: such a viewing is meant to return to the camera. The sweep's test had ignored the whole rule, and now holds it. |
| The page's test bounds a jump of the picture by the time since the last callback, not by six frames | **Looser**: a freeze and then a jump passes. In slow motion a bound of 0.3 s on freezes still catches that. |
| The tree's tests allow 60 links two hops, not one | **Looser on hops, and stricter on the origins' copies** (2, not 8). Both are the design, and both bounds are exact. |
| `TestNoHLSRequestHoldsUpAnother` also starts on a flush | As strict: a flush is now the first call that can block. |
| The stock player's deadlines | As strict: they are still exact. |
| hls.js in `TestAnEvening` | Stricter: it must reach the top rung. Only a unit test now reads the link's advice, and only the core's test leaves the rung to a link with no plan. |
| Three calls in `lab/sim/origins`; `TestAnOverloadedLinkShedsBitrateAndRecovers` in a new file | As strict. |
| The simulation's trains are 32 KiB, and it repeats no probe that is still queued | The first is harsher. The second is **kinder**, by 0.003 of quality, and is what Linux does. |
| A crowd process gets at most 1.25 Gbit/s of links | **Kinder** to the emulated phones, after a quiet night had overrun them. The workload is the same, and a full hall is dealt as before. |

## After the seventh check, at `d9f259f`

Someone who had written none of Kestrel judged three changes to the tests, and followed up two breaches that drills had each shown once.

| Change | Verdict |
|---|---|
| `19d6797`: the simulations and the cores of link and phone lose the race detector | As strict on the product. None of that code starts a goroutine, but for the solver, whose own tests keep the detector. A race among those tests' own helpers would now go unseen. The other cores, which start none either, have since lost it too. |
| `19d6797`: the installed venue runs alone | No limit, workload or seed of the test changed, but **the load beside it was taken away after it had failed, and that hid two faults of the phone's**. [They are mended](test-time.md#with-parts). It still fails now and then beside the drills. |
| What stock hls.js appends | It was looser. Now each append must begin and end where an origin wrote down the end of a part. |
| The kill in mid-piece | It was looser. Now the dead link must again have sent some of the segment, and died owing a later part of it that played. A kill that falls between two segments is held to the same limits and followed by another, three times at most. |

| Breach | Cause | Now |
|---|---|---|
| A segment came faster than its paths' ceilings allow | A link takes a tap for a segment of its own choosing. If the viewing began on another and then moved to that one, it dated the segment from the move, with the pieces already on their way. The drill's records are gone, so this is a cause that fits, and not surely the one. | A segment that a link took the tap for dates from the tap. `TestASegmentThatALinkTookTheTapForDatesFromTheTap` saw a part come in 8 ms over a round trip of 120. |
| A plan did not fit a link | The link raised its declaration, told the controllers, and died before that slot was written down. It was never granted more than it declared, but no record could show that. | A link offers no more than it declared in its last recorded slot, which can put a rise off by a slot. A life's first slot has none before it, and is still open to this. |

## The seventh check, at `38e9f7b`

Its last eleven drills held every promise. They waited 0.08 to 0.22 s at p99 in eight, and 1.58 to 4.02 s in three, and had 26 stalls of over 1 s that no promise covers.

The witness was written afresh for subscriptions and parts. The one for requests and chunks is at `7725995`. No rule or bound of the new one was changed after a run.

- It tapes a CRC of each piece and part, and makes the cameras' bytes again afterwards. So the taped phones do little extra work.
- No rule allows for delay. Each message has a time before which it cannot have been sent: its greeting, its tap, or the filming of the part before it.
- It learns each phone's clock from its stamps, and so checks a grant's date itself, not only its use. That found the first fault below.

Four faults were put into a copy of the product at once, and drilled with 40 seats. The witness caught each:

| Fault | Breaches |
|---|---|
| Grants live 8 slots | 26 wishes under an old grant, and 185 messages from links with no plan |
| Phones accept any bytes | 632 parts |
| Links ignore which pieces a phone has seen | 1,742 pieces sent twice |
| Grants are dated 0.2 s late | 13,558 statuses |

It then ran on four builds. Runs of one name have the same scenario and seed.

| Build | Runs | Cores busy | Result |
|---|---|---|---|
| `aa84379`, with `Supplied` mended | 7 | 57 to 85%, shared with other drills | **Six broke promise 5, and five dated grants late.** The drill warned in those six that the machine could not keep up. Promises 1 to 3 held. |
| `a1dda7d` | 5 | 21 to 46% | All held. |
| `2cd1bf5` | 6 | 16 to 26% | All held. |
| `38e9f7b` | 11 | 23 to 45% | All held. |

What it found:

| Finding | Cause | Now |
|---|---|---|
| **Nothing played** at `476246f`. | `Supplied` lost its video when the old messages were deleted, and no test of the codec noticed. | Mended, with a test. |
| **2,608 grants were dated later than their plans**, by up to 0.14 s in those that were looked at, and for 30 s and more on one path. That breaks promise 4, and the judge did not see it. | A link read its clock, was held up, and then read stamps that were taken meanwhile. It took the phone's clock to be that much ahead. | It reads the clock after each frame (`TestAStopWhileALinkReadsMakesNoGrantYounger`). No later run had one, `starved` included. 42 pauses of lightly loaded links had not brought it about either. |
| **992 steady stalls of over 1 s**, in five starved runs. Two starved runs also had viewers two rungs under their fair one. | A short hold-up let a camera's parts overtake each other. Each was refused and sent its whole segment again, so every feed ran up to 2 s late. | Calls to an origin take turns (`afc438f`). The later runs do not show that this helps: they were not starved, and `a1dda7d` held without it. |
| One wish left 2.08 s after its plan. | The phone chose at 1.83 s, and its process was then held up before it wrote. | Left. The link refuses such a wish if it has no plan. |
| Parts were recorded as done 0.1 ms after their segment was asked for, in two starved runs. | A segment that was chosen again at the same rung got a new time. | Changed, and not seen in the later runs here. Another starved drill still showed it once, at `eb94ec7`: see below. |
| Pausing one of three links for 1.1 s cost 6 epochs in 42 pauses. | A standby hears the link wake before the leader does, and claims. | Left. It broke no promise. |

## The change to parts

Someone who wrote none of the new cores compared every test at `7725995` with its counterpart, leaving out the controllers' restarts
(below). This was no drill. The six tests that had to stay are all there. Tests of the origins, their disks, the ledger, the
judge, the storms, the wire format, the witness and the browser are as strict or stricter, and the drill's hostile phones keep every tactic.

These were looser without need, or could not fail:

| Test | What had happened | Now |
|---|---|---|
| `TestOnePhoneCannotMakeALinkFetchMoreThanItMay` | **It passed while no fan played anything.** Origins also dropped the padding of its segments, and so nearly all of its load. | It films nominal sizes, and fails if little plays. The origins sent 12 Mbit/s without the phone and 60 with it, of 192 allowed, and no fan stalled. |
| The mutant "pieces not checked" | It named a file that does not exist. | It is caught on 96 of 300 seeds. |
| Random lies | 40 seeds, not 150. | **Seed 112 failed**: a live viewing stayed a minute back after the liar had gone. |
| A grant that is too high, beside a full link | Gone with its bound on bitrate, though it also bounded stalls. | **It failed**, with 27 s of stalls in 80. |
| Greedy phones in a full cache | Only one segment, read at every tick, had to stay. | **It failed**: ten live segments took 42 fetches. The relay now drops a segment that is being filmed last. |
| Rare lies; early news of parts; a liar beside a weak path; a bad path beside a busy link | Gone with their bounds on bitrate. | Back with their other bounds, and they pass. |
| A live viewing across a restart | A third of its cases. | All of them, in `make faults`. |
| The busy link | It held parts for 0.2 s, not 1.5. | Both. At 1.5 s nothing stalls, but the phone now leaves that link, by design. |
| Slow acknowledgements; the grant when a link dies | 12 s, not 20, with fewer false signals; the second segment was excused. | As they were. |
| The joining of pieces; fuzzing of what a relay is sent; a link's failover; a camera's past | Gone. | Back. A camera's past now has the limit of a replay, since a subscription may name any point of a take. |

`TestLossCostsRoundTripsAndNoCollapse` has its first faults, uneven segments and bounds. It has little room: one change to the meter took
its wait p99 to 1.54 s, against 1.5.

Random lies were also tried far beyond their 150 seeds. Seed 717 stalled for 27 s on a false ladder. On seeds 1098 and 1467 a link that tells of
a far future, with random statuses, kept a viewing from starting, for good and for 18 s.
**Those two are not mended.** The others are: a viewing leaves the past while it plays, and the phone goes by the lowest of its links' grants and ladders.

These are still looser, or gone:

| Test | Verdict |
|---|---|
| Old footage | **Looser, and by more than a bound on bitrate.** A link that answers first can show an old take for any time, not three segments, since parts carry no signed date. The threat model says so. |
| Bytes that are signed but not the announced ones | **Gone.** Neither link nor phone checks that a part continues the one before. If an encoder gave two origins different bytes for one segment, the two could be spliced. Encoders are trusted. |
| A link that has the ticket's secret, or speaks first for a stock player | Looser, with the merging of reports and the checking of tickets, which were withdrawn. The threat model says so. |
| A withdrawn replay that one link denies | 16 s, not 8. Votes were withdrawn. |
| A grant's date after ten minutes with no stamp | Up to 1 s early, not 50 ms. It is never late, which is what promise 4 needs. |
| A wire that stands still for 40 ms | It would fail: 16 paths are drawn in, against 11. That limit went with the old pump, and a lasting sag is held to 11. |
| Bounds on a liar's cost in bitrate; openings, listings, forecasts, fetching ahead, and patience with tired peers | Rightly gone, with their mechanisms. |

### The links, the browser, the install and the emulation

A second reader, who also wrote none of it, compared these. The browser's tests and the install's were read, and not run.

| Test | Verdict |
|---|---|
| `watchReadiness`, in the install | **Alone it is looser**: it failed four times, and now excuses an origin that takes stock for 1 s and a controller with no leader for 250 ms. A node that is stopping, down or starting is never excused. |
| With `wantEachReadyBeforeTheNextStopped` | As strict as "one node at a time" needs. By systemd's times, and with no grace, each node is ready before the next is told to stop. Neither shows that an origin is never stopped while the other takes stock. Only the check of every replay would see a loss from that. |
| The install's crowd | Stricter on stalls, which it counts between parts. A replay counts as played on the last part of each segment, so a part that was skipped would go unseen here. |
| `TestManyPhonesAtOnceEachGetTheirBytesInOrder` | Stricter on bytes: real sockets, and their content. **It had lost the path that opens after a stop.** `TestAPhoneThatComesWhileALinkStopsIsSentNothing` has that now, and fails if a link hangs up only once. |
| `TestABlockedWriteHoldsUpNothingThatTheLinkCalls` | As strict: the two calls that left it no longer exist. It now also restarts BBR, as the tick does. |
| `TestAResponseThatHasBegunCannotBeRefused`, `TestAnHLSRequestWithATicketLeavesTheLobby` | As strict. A response now ends for want of pieces, not by a message, and a ticket is passed on at the first request for video. |
| The stock players' core tests, `TestAPlaylistCarriesOnAcrossTakes` | As strict, with exact figures still. The playlist's expected text leaves out the lines of parts, but two links must agree on those too. **No test pins that a link with no plan refuses only a segment's first part.** It served the other nine of the top rung to a player that never had the first. |
| The page's waste as it follows a grant | Stricter: it is again the check from before `d096c27`, that no bytes of another rung came, so a needless fall fails it. So would a needed one, as once happened on starved cores. `rungs_test.go` held only the eased check, and is rightly gone. |
| `decoded` | As strict. Each append must match a signed header, and each segment's last part an origin's record. Appends that begin with no `moof` are now seen too. |
| What stock hls.js appends | **A little looser**: any run of a published segment's bytes passes, so a part that was cut short would. Since mended: see below. |
| The kill in mid-piece | The same limit on the stall, and the trap still cuts a read in half. **Its proof is looser**: the dead link need only owe a part that played, which is nearly always so, since a page subscribes ahead. It had to have sent some of a segment that others finished. Since mended: see below. |
| `TestLossShortensALinksTrainsAndPhonesThenSendNone` | Stricter without loss. With loss it allows two packets in place of one, and no more, as the [review](drill-delay.md#independent-review) advised. |

`7f7f15a` does give every lossy link trains of two packets, the baseline's too, which now has a test. It also takes out the extra draws of jitter, which the review
had not asked for. That is a little kinder than the commit before, and is the rule of `7725995`: one draw for each packet. Nothing else in it is kinder.
The test of those draws left with them. Its side-by-side figures were not measured again.

## The controllers' restarts, at `0ebcfe8`

Someone who wrote none of [that design](controller-restarts.md) read it, and the tests that changed with it. This was no check of the other promises.

| Test | Change | Verdict |
|---|---|---|
| `TestFoundingAgainStartsAboveTheLinks` | It expects no operator. | Stricter: four states of the disks where it had one, no plan while a controller is absent, every new epoch above the links', and an alert that outlasts a restart. Two of the four are in `make faults` only. |
| `kept_disks_test.go` | Its drafts paused a controller by a file that no longer exists. It paused one at its start, or while it wrote its store. | The same demands, but **looser in its moments**: the drafts also caught a controller that had its new log, or was ready. It now pauses at all four, three of them in `make faults` only. |
| `rejoin_test.go` | Rewritten with its code. | Stricter: the search of all disks now says who must start, as well as who may not. Waits that became resumptions are the design. **Two cases with a disk of a lost cluster had gone**, and are back. |
| `TestAFalseEpochStopsNeitherFoundingNorReturn` | It wipes the disks, where an operator marked them. | As strict. It also holds the records against promise 3 before it drops them. |
| `TestALinkIsAWitnessOnlyWithAPlanThatCanBeChecked` | A fourth link has seen no plan. | Stricter. |
| `TestRandomFaults` (`bcebc2c`) | After three halls ended early, it makes a wiped folder before it copies it. | The test was wrong, and is as strict: the copy is an empty disk, and no seed, fault or limit moved. `fce8cf0` took its rounds in `make test` from three to two. |
| `TestThePlanGoesByWhatTheLinkMeasures` (`c74b350`) | Exact bounds on one evening became bounds on the median of twelve. | **Looser without need**: that evening still meets the exact bounds, and is held to them again beside the median. Ten of the other eleven do not. In nine, a path of 1,500 kbit/s reads up to 1,596 and is granted the rung of 1,550. That is the meter's fault, and is not mended. |

The drafts of the restart tests all passed, as did 60 rounds of random faults: ten on each of seeds 24001 to 24003, with three controllers and with five.

No order of restarts was found that strands a majority of good disks, or gives two controllers one epoch. But `docs/controllers.md` said too little of what cannot be detected.
Both of these were shown on real processes, and it now covers them:

- **A copy need not be fresh to pass for a kept disk.** One was made while its replica was paused, and a second replica heard five more seconds of plans before it was killed.
  The first woke, and helped to acknowledge plans that one link saw. With that link and the third controller gone, and the copy put back, those plans were lost with no alert.
- **Lost disks need not be of one moment to raise no alert.** One was empty, one old and one had been away, and the links had restarted.

## The sixth check, at `3b8fb41`

Eleven evenings of 220 to 270 seats held promises 1 to 4. Three failed otherwise, and none was run again. `docs/promises.md` at `7725995` has their figures.

- In `second-blow` two controllers lost their disks within a second, and nobody led for the last 103 s. That build gave up a disk at every restart.
- Promise 5a broke 112 times at 2% loss and a 60 ms round trip, on a busy machine.
- In `dying-links` one steady viewer was handed a segment 1.02 s late, after its process had been held up.

The checker also read these changes to tests:

| Test | Change | Verdict |
|---|---|---|
| `TestLossCostsRoundTripsAndNoCollapse` (`18e6009`) | Its first draft, never committed, kept the evening's faults and uneven segments, and wasted 6.7% against a bound of 5%. Both were then taken out. | **Looser: the workload was eased after a failure.** It is a fair test of loss alone, and its limits did not move. But the draft's evening still misses the bound, and no test has these bounds for loss and faults together. See below. |
| `TestCertificatesRunOut` (`3b8fb41`) | It failed on a dial that TLS had refused. The page's spy now notes a greeting when its socket opens, not when it is made. | The old spy was wrong: it counted bytes that never left. The new one is as strict against these links, which answer every greeting with a 101, so a dial that passed TLS would open and be noted. **It proves less than "is shown no ticket"**: the ticket leaves before the socket opens, so a dial that passed TLS and was then refused or given up would go unseen. Only the link's side can show that. |
| `TestThePlanGoesByWhatTheLinkMeasures` (`47632af`) | A path of 1,500 kbit/s must measure from 1,300 to under 1,550, not 2,000, and the top rung is 1,550, not 4,000. | Stricter. It closes the fault noted below. |
| The meter's tests | Their readings follow the new fields, and one case is new. | The same bounds. Stricter on a fade, whose rate is no longer handed to the meter. |
| The roster's tests | A path is measured by draining a backlog, not by handing over a rate. | As strict, but for a stock player's rate, which may be 30,000 to 30,999 where it had to be 30,000. That is **a little looser**. The other test still wants exact rates, and this one now does again. |
| `testdata/sag` | On a wire of 10,000 kbit/s the link offers 9,287, not 9,233, and declares 15,016, not 14,932. | As strict: it is still an exact trace, and the offer is still under the wire's payload. |

The loss test's evening, simulated once each way on this commit. Its bounds are 5% and 1.5 s. No promise broke in any.

| Loss | Faults | Uneven segments | Waste | `wait_p99_s` |
|---|---|---|---|---|
| 2% | No | No (the test) | 4.1% | 0.72 |
| 2% | No | Yes | 4.7% | 0.70 |
| 2% | Yes | No | **5.4%** | **2.01** |
| 2% | Yes | Yes (the draft) | **6.5%** | 1.25 |
| None | Yes | Yes | 4.8% | 1.30 |

So the waste stays under 5% with loss or with faults, and not with both.

## Tests that were changed between `3fb79de` and `5eb09f1`

Someone who made none of these changes read them all. Five had become looser with no need, and were tightened:

| Test | Change | Now |
|---|---|---|
| `TestThePlanGoesByWhatTheLinkMeasures` | Before it landed it failed, and was widened to take 900 to 4,000 kbit/s for a path of 1,500. | It was tightened to 2,000, which still hid a fault: over ten seeds the meter read 1,451 to 1,899, and the plan granted a rung of 1,550 on each of five. `d5a3a86` mended the meter, and the test now takes only 1,300 to under 1,550. |
| The meter's test of the limit on paths (`27c8bba`) | It left with the old estimator. | It is back with the same phases and bounds, and fails if the limit ignores how far behind the link is. |
| The simulation's store (`f90c6bb`) | A call waits for a paused leader, which is sound. But a call whose leader died was always dropped. | Such a call may again be carried out late. 300 storms hold and all seven mutants are caught, a grant's age on only 5 of them. |
| The simulated evenings (`a9bff6a`) | They had 16 seats, not 24. | They have 24, and pass. The test of equal records stays at 30 s. |
| `TestALiveViewingPausesOnlyIfItsCameraStaysLate` (`af302b9`) | The camera was late for 3.1 s, not 2.8. | It tries both. |

These ask something else than they did, and stand:

| Test | Change | Verdict |
|---|---|---|
| `TestAnEvening`, where the page follows a grant | It failed on two starved cores, since it forbade any bytes of a second rung, though a late fetch is meant to start again at a lower one. | Stricter on mixed rungs: the played rung's chunks alone must hash to what the decoder got. **Looser on waste**: a needless fall is now seen only in the Go phone, by `TestALowerGrantDoesNotRestartAFetchThatIsOnTime`. |
| `TestALinkCannotOverruleAnothersReport` | It asks for the true report exactly, of phones that [seal](sealed-reports.md). | Stricter. The old test stays as `TestWithoutSealsALinkCanOnlyAddToAnothersReport`. |
| The forged reports, in `intake` and `TestAStolenHomeLinkCannotRewriteReports` | They forge a state or a signal, since a report no longer carries a measurement. | As strict. On 21 seeds the honest links kept at least 94% of their bytes and 99% of their shares. |
| The meter's other tests | They run on a new estimator. | The same bounds. The test of a fade was handed the kernel's rate, so for a time it did not show that a rate is found from trains. |
| `testdata/sag` | On a wire that has sagged to 10,000 kbit/s the link declares 14,902, not 9,095. | What the plan is offered is as before. The byte budget is **no longer under what the wire carries**, by design. |
| The phone's liars | One spoiled segment and a start of 1 s are allowed, not three and 1.5 s. Two lies keep the three. | Stricter. |
| The origins' simulation | Unfinished uploads no longer expire, so three mutants became two, and an upload over the limit may be refused. | Stricter on loss: an unfinished replay may push out no other. |
| The witness and the wiretap | They read greetings and picks. | As strict: an opening is dated from when it was asked. |

The rest follow changed code, or add faults and cases.

## The fifth check, at `3fb79de`

Nine halls of 270 seats, with delay and no loss, held all five promises: `worst-order` and `pile-up` twice each, `second-blow`, `dying-origins` and three of `random-faults`.
They had 49 failovers, with at most 1.13 s between plans. The wait's p99 was 0.21 to 0.33 s in six, and 1.91 to 2.79 s in three. None of the 41 waits over 1 s was steady, and in 36
both of the fan's links had a fault. The tapes held 682,563 grants and 121,964 segments. 4,293 chunks came altered, and none played.

Eighteen reproductions of earlier faults, which are not in this repository, were each run once on real processes. Seventeen passed. One failed in its set-up:
it imitates a wrong clock by editing the dates in saved files, which the checksum now takes for damage. A copy that also mends the checksum passed.
`TestReplaysExpireInTheOrderMadeWhateverTheClockSays` stands in for it, and alone is weaker: it has one origin and no restart. `lab/sim/origins` adds both,
and fails on 206 of 3,000 seeds if replays are ordered by the wall clock. Together they are as strict on the rule, but use no real files.

| Test | Change | Verdict |
|---|---|---|
| `TestALinkCannotOverruleAnothersReport` (`42dba31`) | Reports are merged. | Wider: seven lies, with and without the ticket, first and last. **Looser in one case**, [by design](lying-links.md): a liar with the ticket that speaks second could change nothing, and may now add to the report. |
| `TestAPhoneMayTurnToAnotherLink` (`42dba31`) | The same. | Stricter: the phone must be heard at once. These two tests caught four of five mutants. No test of the package caught the fifth, which keeps a path's first ceiling. |
| `liar_test.go` (`1cadce6`, `3fb79de`) | Spoiled segments are counted, in place of a mean rung. | Stricter in every rule changed. The seed that then failed was mended in the phone, and kept as a case. |
| The simulation's store (`2bd506c`) | After a storm failed, a replica wipes its disk only once a majority has made it a learner. | Sound: the real replica does so, and no limit changed. The same commit changed the storms' random draws, so the storm that failed is not kept. |
| The storms (`7153373`, `4417fd4`, `2bd506c`) | They run on the real link. | The same rules, and 200 new seeds held. All seven mutants are caught, but **four on fewer seeds** of 300: the slot budget on 18 (296 before), the epoch check on 92 (157), the fence on 9 (40), a grant's age on 7 (11). |
| `TestBusyPathsFillTheWireAndNoMore` | It has one version in the history. | Nothing to compare with. It is tight on the wire's rate, and asks of each path only a quarter of an equal share. |

## The fourth check, at `f8254ac`

Each run was made once. It was read by the drill's judge, by an independent judge that is not in this repository, by the
witness, and by the checker's own script, which made every played segment again from its name.

| | `second-blow`, on one machine | Machines failing, on 90 of them |
|---|---|---|
| Commit | `f8254ac` | `e8c8b3b` |
| Seats, length | 9,000 and two browsers, 150 s | 9,000, 400 s |
| Failovers; longest gap between plans with a majority | 7; 0.96 s | 8; 0.79 s |
| Segments played | 631,596 | 1,760,420 |
| Taped: phones, grants, segments | 1,460; 609,674; 105,325 | 1,239; 1,480,171; 243,585 |
| 1 | Held. No link was over its capacity or went back. | Held by the records. **The witness failed two rules.** |
| 2 | Held. 1,349 taped chunks came altered, and none played. | Held. No link altered bytes. |
| 3 | Held | Held |
| 4 | Held. The oldest grant used was 1.98 s old. | Held, at 1.92 s. **The witness failed one rule.** |
| 5 | Held, with 29% of the segments steady | Held, with 95% steady |
| Wait p99, s; quality | 0.15; 0.866 | 0.14; 0.961 |
| Waits over 1 s; the longest | **103; 8.0 s** | 0; 0.42 s |

### One machine

The evening and its seed, 8841, were new at `eba6573`, and were run again unchanged after the last fix. It has 19 faults and two goals. The leader is cut off, killed and paused, once as a follower comes back
with an old disk, and itself comes back empty. The majority is lost for 7 s across a goal. Each origin is killed. Neighbouring links are
killed, cut, paused, slowed and made to alter bytes. The cores were 67% busy, and the crowd was held up for 58 ms at most.

- **At `eba6573` the independent judge failed one rule of promise 1, and here it passed by chance.** It wants links to count 80% of the grants in
  the plans that they name, and found 76%. One plan in ten is written down whole, and there the last before the loss of the majority was such a one.
  Links go on naming an expired plan, and count nothing for it. That has not changed, so the rule will fail about one long outage in ten.
  Our own judge leaves expired plans out. The rest of that run was like this one: p99 0.14 s, and 104 long waits of up to 8.5 s.
- **The 103 long waits** were all of fans with two links that had failed together, so no promise covers them. The worst lost one link to altered
  bytes, while the other had 16 Mbit/s left for 62 such fans. All played again within 1.1 s of the faults' end.
- **Both judges failed a rule of play**, 2,136 times: the sizes of the two real cameras' segments, which the scenario does not know of.
- The evening's silent sags are deep, so it does not try the mild ones that `f8254ac` [is for](link-fill.md).

**Two headless Chromiums** sat in that hall, on shaped paths to the links that failed. They ran the real fan page on real video, and tapped during
the faults. A script that is not in this repository taped their frames, all that they gave the decoder, and the picture's time.

| Grants | Segments decoded | Not the origin's | Altered chunks dropped | Oldest grant used | Slowest of 8 starts | Stops over 0.25 s |
|---|---|---|---|---|---|---|
| 954, none going back | 156 | 0 | 6 | 1.89 s | 0.29 s | 0 |

They were not held to 5b, and played no replay.

### Ninety machines

Machines lost power, were partitioned both ways and one way, and were replaced with empty disks, as in [scale](../docs/performance.md#on-many-machines). The majority was never lost.
This run was not repeated after the last fixes.

- **The witness assumes one clock**, and these machines' clocks differed by a few tens of milliseconds. So 2,966 grants seem to come before their plans were
  acknowledged, by 13 ms at most, and 435 to be dated after them, by 15 ms. Every one is of an acknowledged plan.
- 17 grants seem to follow a newer epoch from the same link, by 14 ms at most. In each case the other phone was on a machine whose
  clock, judged by when its grants came, was further behind than that. Among phones on one machine there was none. So clocks explain all three rules, but **these tapes cannot show an order finer than the clocks**.
- Both judges objected to two links' wire counts, which start again from 0 when a machine does.

### The checks can fail

`TestEachPlantedBreachIsCaught` plants a breach of each of the witness's rules. The browsers' script caught a planted byte, rung, epoch and
freeze. In a small hall, a build whose phones check no piece handed over 106 altered segments: the witness named them, and the judge, which sees only those that play, named 78.

A small `second-blow` (180 seats, 45 s, before `eba6573`) was run to prove the set-up, and broke no promise.

### What failed in the earlier checks

| Commit | Run | What failed |
|---|---|---|
| `e6aaac3` | Two small halls, starved of processor time | 4: five requests left under grants up to 3.2 s old. 5: 1,886 waits. |
| `9a75e01`, `6241adc` | Four small halls and a full one, on a shared machine | 5: 2,305 waits, where the crowd was short of processor time. 881 segments were two rungs under, at least one through a fault in the phone's rescue, since changed. |
| `6d0541c` | Six small halls and a full one | A link's last slot was not recorded, which failed a rule of the witness. `f699dee` records it. |
| `6d0541c` | A quiet night | 5b, twice. |
| `31c271c` | The same faults on 90 machines | 5b, 3,559 times: two failovers took 3.08 s. One request was 2.007 s after its plan, by two clocks. |
| `9f0fb78` | 90 machines | 5b, 35 to 64 times a run, where the network stopped for up to a second. |

## Tests that were changed before the fourth check

Every change to a test up to `692921b` was read by someone who did not make it. These changed what a test asks:

| Commit | Change | Verdict |
|---|---|---|
| `50c70e7`, `04b5b73` | Our judge no longer expects a link to count expired grants. | **Looser**, after the rule had failed a run. Expired grants are not in force, so the reason is sound. The independent judge keeps the old rule: see above. |
| `b25d588` | The witness's rule on altered chunks, after it had failed a run. | Sound, and **not as strict in every case**: it sets no limit on how late the answer to a request made during the fault may be. The rules on played segments did not change. |
| `67c2bdf`, `8bfc078` | A viewer's digest is carried from seam to seam, so in a record it rests on the viewer's own checks. | **Looser** at first: the judge saw 22 of 104 altered segments. Now the crowd hashes afresh all that a corrupting link had a part in, and **one in 16 of the rest**. The witness compares every byte that it tapes. |
| `67c2bdf` | `TestAPieceFitsOnlyItsSegmentAndItsPlace` was rewritten for seams, and a mutant moved. | Stricter on pieces: six lengths, and each piece altered and misplaced. It no longer tries another rung's piece, nor a wrong whole of the right length, which tests of `supply` and `guide` catch. The mutant is still caught. |
| `f03cb3c` | An emulated link may save up 12 ms of its rate, not 2. | **Kinder** to every system drilled on a busy machine, by up to 1.2% in a second. No limit changed. Waits before and after it do not compare. |
| `c1fb6a4` | The test of cut connections is skipped where the kernel refuses its filter to an ordinary user. | The same as root. For such a user it could not run before either. |
| `56126df` | The browser's link is killed in the middle of an answer, not at its start. | Stricter. It does not prove that the cut fell inside a piece. |
| `f699dee` | A drill waits out the slot in which its last phone left. | As strict: no rule changed, and the evening is no longer. |
| `16170fd` | A shared ticket's bound was loosened. | `248745c` restores it. |
| `34e4e98`, `39bf204`, `a0e4852`, `7cd86bc`, `67c2bdf`, `d23a5ad` | Exact values, a wait and a mutant follow changed code, and one test was replaced with its code. | As strict. |

`TestHonestFansPlayAmongHostilePhones` was changed before it landed. It failed with links of 40 Mbit/s, and has 135. The test was wrong:
its honest fans needed more at the lowest rung than its links could carry.

## Tests that were changed since `408b551e`

Each change was read by someone who did not make it. A fault that is "caught" was put into the product by hand.

| Test | Verdict |
|---|---|
| The nights' judge lets a replay span an encoder's restart | The old rule contradicted P179. As strict otherwise: a splice that lacks one confirmed part, lacks a segment, or has its runs swapped is caught. |
| `TestNightAlerts` | Outdated, since a drain makes nobody wait. A true shortage now has the same 42 s. It passed its one run. |
| The origins' judge, on angles' names | The old rule was wrong, but the new was **looser**: it missed an origin that alone gave such an angle the short name. That is caught again, seed 578 is always run, and 1,500 seeds pass. |
| T21-5's marked test | The proof is sound for a rule that sees only files and a clock, and the old case now loses nothing, at the cost of the bounds. By the same proof no such rule can pass the new marked test either: it needs a fact from outside. |
| `TestALateOriginWithdrawsItsTakeOfTheSameCut` | It had **lost** its repeated withdrawal, which is refused for true twins by an older rule. It now checks that refusal. |
| `TestAPhoneThatIsHeardOfIsNoLongerCutOff` | **Looser**: every case got 2 minutes, not 1 s, and a goodbye that counted 100 s late passed. Goodbyes have 1 s again, and connections their intended minute. |
| `TestCountedPicturesKeepToTheClock` | **Looser**, twice: it dropped the bound of 130 ms on each stamp, and then let all bunches drift by 430 ms. Both bounds are back where they hold. The rest is the open bug T28-3. |
| Sorenson and Nellymoser by RTMP | Outdated: they now play, and must be in step. AV1's refusal is still tested. |
| The camera's two files with jumps | As strict: both tracks still jump by 60 s at 2 s. |
| Drains | The demo now demands a grant, which is stricter. Only a unit test still shows "playing without a grant". Three faults of the link and the solver are caught. |
| `TestAPhoneFindsTheOnlyEdgeWithVideoThoughOthersHaveThePlans` | Sound. Three faults are caught, and with 8 seeds and 6 times of the handover none of 1,440 cases stalls for over 0.97 s. Its twin on real processes allows any stall in the first 10 s. |
| The gateway's `...UntilItIsFull` (`1a6ca104`) | The old test demanded T10-7. Its rule still holds for replays, and `8fa65efe` tests that. Three faults are caught. |
| The gateway beside a deaf and a hung edge has 5 s, not 2. A nameless player that is started again counts once, not twice. | **Looser**, both by intent, in tests that no release had. An older test needs the first wait, and the manual states the second. |
| Three tests of the solver and of HLS numbers | They left with the designs that they tested, which no release had. T29-2 is marked. |
| The rest | Names, wording, arguments, a camera that keeps filming, and two marks taken off. |

## Which tests guard each promise

| [Promise](../docs/promises.md) | Guarded by |
|---|---|
| 1 | The simulation, `TestFence`, `TestOneBudgetAcrossEpochs` |
| 2 | The simulation, `TestNoOtherBytesPassForAPart` |
| 3 | The simulation, `TestABadDiskNeverOutvotesThePlans`, `TestRandomFaults` |
| 4 | The simulation, `TestWithoutAControllerTheLowestRungPlays`, `TestADelayedGrantIsNotFresh` |
| 5 | Every drill's judge, `TestAFailingLinkCostsNoStall`, `TestPlansAreFairFourSecondsAfterAnyChange` |

`TestEachPlantedBreachIsCaught` shows that each check of the witness can fail.
