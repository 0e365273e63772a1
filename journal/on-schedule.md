# On schedule

**The problem.** A tap began at a key frame, from 0.75 s ahead of the delay to 1.25 s behind it, or 1.7 s at a delay of 1 s. One that was behind took up to 18 s to catch up, and one that was ahead stayed there.
So taps made the p99 of the delay, neighbours' screens settled 0.6 s apart, and fans who had waited for a camera [kept a thin buffer](bugs/n-rights-1-thin-buffer-after-a-return.md).

**The design.** There is one schedule: a part plays the feed's delay after its filming. Before its first picture a viewing reaches it by decoding without showing, and after that by its speed, from either side.
`389cb707` has a switch for each choice below.

## Landing

All is simulated and judged by the referee. This table is edge night on 900 seats and 6 links, with its goals and its faults of servers, on seed 1.

| | Wait: median, p99 | Delay p99 | Quality |
|---|---|---|---|
| Show from the key frame, as before | 0.026, 0.066 | 3.57 | 0.930 |
| Hide the run, with the first rung chosen as for a key frame alone | 0.041, 0.129 | 3.32 | 0.922 |
| The list of cameras tells the phase, so the rung and the paths are chosen for the run | 0.038, 0.102 | 2.63 | 0.919 |
| The same, waiting for the whole run however long it takes | 0.038, 0.103 | 2.63 | 0.920 |
| **And the rules below, waiting 55 ms for the run** | 0.037, 0.078 | 2.67 | 0.932 |

The second and third rows wait 90 ms for the run. These are on 80 s with one goal, where taps weigh twice as much:

| Each by itself | Wires | Wi-Fi |
|---|---|---|
| Wait 60 ms for the run, and not 90 | Wait p99 0.099 to 0.081, delay p99 2.65 to 2.66 | 0.146 to 0.123, and 2.79 to 3.20 |
| Wait for none of it | 0.054 and 4.28 | |
| A run is overdue only when its path pauses. Each part had been due at the tap, and so was asked of a second path | Waste 0.4% to 0.1%, quality +0.003 | |
| Choose the second rung once the run has come | +0.003 | +0.002 |
| A short buffer costs an unsettled viewer a rung only after a rescue | +0.010 | +0.003 |
| Allow a quarter more time for a run's rung | +0.001; dropped | 0 |
| Ask the second segment only to gain 0.4 s of buffer | 0; dropped | 0 |
| Allow a key frame 65 ms, and not 45 | +0.001; dropped | +0.001 |

The rung is the lowest for most long runs, and the granted one for short runs, which are shown for longest. So "the lowest rung for the hidden run" needed no rule.

**Landing at the nearest key frame** is kept only for one that is due within 80 ms, half of which its bytes take anyway. Any further ahead is out of step, and the way back is to play slowly, which is a wait.

**A slow phone does not land.** A run of 1.8 s is 180 kB at the lowest rung. Under about 25 Mbit/s that takes over 55 ms, and the phone shows the last part that it has. On lossy paths with a long round trip nearly nothing is hidden, and a tap is 0.75 s further back
than it used to be, until it has caught up: the bad night's p99 is 4.2 s.

**A second landing.** Chromium spends 1 to 2 ms on each part of 50 ms, so one tap in three on a feed at 0.3 s ran out of its 55 ms, landed 0.7 to 1.6 s back, and took 5 to 12 s to catch up. To wait longer would hold up the first picture.
So on feeds under 0.6 s a viewing shows what it has, and jumps once the part that is due has come. Other feeds do not, since skipped picture counts as a wait.

## In step

| Share of live segments over 0.05 s from the median delay, on full links with a goal | Wires | Wi-Fi |
|---|---|---|
| Play faster with two thirds of the aim in hand | 22% | 21% |
| With half | 11% | 14% |
| **With a quarter, for the last part** | 7% | 11% |

A tap lands on a whole part, and so up to 0.16 s behind. Most of what is left is that first segment.

- **Slower only after 2 s ahead, and by every link's word.** An edge dates a camera afresh every segment, so one late part would slow every screen. One link that lies can hold a viewing back from catching up, but cannot move it.
- **Half a round trip is added to the dates.** A link reads the phone's clock one transit early, which put phones on the bad night 57 ms ahead.
- **Falling back.** A stall's extra used to fade by 1 s a minute, so a screen was out of step for that long. It now holds for 20 s, and then goes at once. On the full radios of the pinned simulations the two rules, and one between, waited the same within 0.01 s.

## Links with nothing to spare

Hidden bytes and catching up both come out of a full link's buffers, until lower rungs pay for them. Where all are on the lowest rung, only the reserve refills those, by 0.04 s a second. In the pinned halls that fill beyond their places within 2 s,
fans began with 0.25 s in hand, where they had 0.55. A hall that fills in 6 s at a delay of 1 s stalled for 0.81% of the time, where it had 0.17% with its fans up to 2.7 s back.

| Tried | |
|---|---|
| **An unsettled viewer with little in hand stays on the two lowest rungs while its links are short** | That hall's stalls about halve, for 0.002 of quality at a delay of 1 s. On the lowest alone, it cost 0.013. |
| **And on the three lowest while it has under two thirds of its aim, and its links have a queue** | A hall that fills in 4 s at the default delay: no stalls, and its first 10 s at a quality of 0.70, not 0.63. A quiet hall lost 0.01. |
| **On the lowest rung, catch up only with three quarters in hand** | Strong phones in a heavy scene waited 0.20 s, and not 0.30. |
| **With no plan, seniors go first only within 0.4 s while the places fit and are exact** | They had kept 0.8 to 1.6 s while the last eight fans ran dry. |
| **A full wire tells a newcomer at its tap that it has no place** | Its phone had taken 50 ms of silence for a hung edge, and been served by another as a guest. Eight of them took 0.35 s from every watcher. On radios two pinned halls that had passed then failed, and the rate over many networks was not measured, so it is for wires only. There, in a rush, phones that do have places still leave for want of an answer. |
| No landing while a link's slack is short | A sixth of ordinary taps see as little. Those who did not land had picture left out later, and waited 1.43 s on a full radio, and not 1.03. |
| A budget of 4% of a link's time for newcomers' hidden bytes (`b367b0a7`) | It halves the fast hall's stalls again. The overfull halls failed 11 of 36 runs, and not 13, and once 18 of 24, and not 16. Not worth a field in every status. |
| Give back what was hidden by playing slowly | The full radio's wait went from 1.0 to 1.85 s. |
| Look for plans four times as slowly on a short link | One hall failed on 1 network of 6, and not on all. But phones stayed at a sender that was cut off, and broke promise 1 on 3 of 6. |

Those halls passed by luck before, too: on six networks that no test uses, the earlier build failed 8 of the 36 runs.

**Patience counts from the tap too.** On real clocks the slowest first answers take 60 ms and more, and 55 ms on top of those was the p99. So a tap also stops waiting 76 ms after it asked, at the default delay. Wires lose little by that.
On Wi-Fi fewer taps land, and the delay's p99 at 2.5 s is 3.7 to 3.9 s, where it was 3.6 before any landing. [A mend was built, and taken back](#taps-on-radios).

**In drills** fewer taps land than in the simulation, since their first answers are later. A full hall's edge night had a delay of 3.42 s at p99, where it had 3.6, and the Wi-Fi hall 3.50. Their median waits rose by up to 0.02 s.

**The default stays 2.5 s.** At 1.5 s one busy Wi-Fi evening of two had long stalls ([the table](../docs/performance.md#choose-a-delay)).

## Taps on radios

**Only the brief wait on wires is in the tree.** The two rules for radios are in `f2efe411`, with their tests. [Why they were taken back](#why-they-were-taken-back) is at the end.

**The problem.** On the Wi-Fi hall the median wait had gone from 0.056 to 0.076 s, and the delay's p99 from 3.6 to 4.0 s. Most live taps there waited out their 76 ms, and still did not land.
The records showed why. Phones of 120 Mbit/s got their runs two or three parts at a time, 25 to 35 ms apart: one turn in each round of the link's own queue. Nobody was stuck. Those 4 s behind had tapped just before a key frame, and needed 15 s to catch up.

All is simulated and judged by the referee. The bench has 450 seats on 12 radios for 90 s, with one goal. These are its seed 1.

| Each on top of the second row, unless it says "and" | Wait: median, p99 | Delay p99 | Quality |
|---|---|---|---|
| v0.5.3 | 0.050, 0.130 | 3.68 | 0.900 |
| Landing, with one limit of 76 ms | 0.070, 0.115 | 4.01 | 0.894 |
| Allow a first rung 25 ms, and not 45; dropped | 0.061, 0.106 | 4.02 | 0.888 |
| Wait 40 ms, and 50 ms more for each second that is left; dropped, since wires' p99 goes to 0.087 | 0.063, 0.125 | 3.71 | 0.893 |
| While a tap is under way, pieces with over 1.1 s in hand get a fifth of the queue | 0.056, 0.114 | 3.84 | 0.892 |
| Those with over 0.4 s get half of it, and the last part is waited for only 35 ms | 0.051, 0.105 | 3.81 | 0.894 |
| And a tap that would start over 1 s back waits 110 ms | 0.052, 0.110 | 3.46 | 0.894 |

At a delay of 1 s, half of the queue cost 0.004 of quality, and buffers ran low in a goal's rush. **Two thirds** has most of the gain for half of that. It was then judged on three new seeds:

| Before, after | Median wait | Its p99 | Delay p99 | Quality |
|---|---|---|---|---|
| Wi-Fi | 0.069 to 0.070, 0.055 to 0.056 | 0.107 to 0.111, 0.110 | 3.97 to 4.08, 3.44 to 3.49 | Within 0.002 |
| Wires, with an edge killed at the goal | 0.038 to 0.040, 0.037 to 0.039 | 0.076 to 0.098, 0.076 to 0.088 | 2.82 to 2.89, 2.79 to 2.83 | The same |
| A fourth seed on wires | 0.037, 0.036 | 0.076, 0.077 | **2.94, 2.98** | 0.900, 0.901 |
| `blind-wifi`, whole, on one seed | 0.063, 0.051 | 0.124, 0.117 | 3.78, 3.30 | **0.912, 0.909** |
| Busy Wi-Fi, at a round trip of 24 ms | 0.084 to 0.087, 0.081 to 0.086 | 0.37 to 1.40, 0.39 to 1.18 | 4.26 to 4.36, 4.26 to 4.35 | Within 0.003 |

- **The long wait is only for a lone, fast, near path.** On wires it took the wait's p99 from 0.076 to 0.086 s, for 0.02 s of delay. On busy Wi-Fi it added 0.015 s to the median, and gained 0.1 s.
- **Far paths keep the one limit.** With the brief wait there too, a pinned hall on cellular had one long stall, and no gain showed.
- **On wires the median stays 0.01 s above v0.5.3's.** Runs come at the paths' own rate, 4 ms a part, so only landing less would win it back. Waiting without limit gives a delay of 2.64 s at p99, and a wait of 0.11 s.
- **The 40 ms of `TestATapOnWhatNoLinkHoldsStartsAtOnce` holds again**, since a tap on several slow paths does not wait for its last part. Its runs are of 0.5 to 0.8 s. One of 1.8 s would take its wires 70 ms.
- **Far phones still do not land.** The bad night's delay is 4.3 s at p99, where it was 3.7, and its quality is 0.007 lower. On busy Wi-Fi that is 0.014. We put that down to the bytes of catching up. The next key frame would serve them better, but they could return from ahead only by waiting.
- **A far tap's rung for its key frame alone** (`8f321403`) won back 0.003 of that. Two pinned halls with loss then broke promise 5, each on one network, so it was dropped.
- **The bad night's wait** is 0.43, 0.38 and 0.52 s on three seeds, against 0.41, 0.34 and 0.44. Its slowest 2% are all start-up, with no hidden part and no stall. With no landing at all it is 0.43, 0.35 and 0.47, so the rest is not traced.
- **A pinned hall passes by luck.** `TestNoWatcherStallsWhenTheSenderOfAnOverfullWireIsCutOff` failed with the long wait on its slow paths. With its times shifted, a watcher stalls for 2.9 s in 5 of 48 runs of that build, and in 6 of 48 of the one before.

### Why they were taken back

Every form that was tried failed one pinned hall on a full radio, and there was no time left to mend those.

| Form | Fails |
|---|---|
| Shorter rounds, the long wait and the brief one (`ae3c493a`) | Evening 158 of `TestNoGatheringStallsAWatcher`. The 201 others that ran held. On 12 networks that evening has steady waits on 2, and on 3 without the change, so this is chance |
| The same, with the whole queue while settled fans run dry, or with no roamer's dial taken for a tap | The same evening |
| No brief wait on a lone path, with the long wait, without it, or with it only on a link that has slack | `TestOnlyTheDearestWaitWhenARadioCannotCarryAHeavyScene`: strong phones wait 0.48 to 0.51 s, where 0.3 is allowed. Our guess is that more taps land, and a full radio never makes up their hidden bytes |

The next step is to mend the gathering's stall, and then take the first form. With a roamer's dial not taken for a tap, it has not been measured.

## Why a tap does not start at its fair rung

The aim was a quality of 0.95 on edge night. It is 0.93, as it was. The links carry 98.7% of the optimum's bytes in every second but those at a replay's end, so a higher rung at a tap comes out of somebody's later segments.
Each relaxation above that gained nothing did just that. What is left, in hundredths of quality:

| | Loss | |
|---|---|---|
| A newcomer has no grant, so its first 1.5 s are at the lowest rung | 1.4 | It was 1.9. Promise 4 asks for a grant, and one takes a slot. |
| Plans book 1.3% less than the optimum has | 1.3 | Headers and acknowledgements |
| Links stand idle while fans finish a replay and linger | About 1.5 | [Four cures](where-quality-goes.md) gained nothing |
| Each tap throws a buffer away, and each live one fetches 0.9 s that is never shown | About 2.5 | The hidden runs are 0.6 of it |

The first row is measured by segment, the next two from the links' slots, and the last is worked out. A viewer who changes feed already keeps its grant.
A reserve from which edges grant newcomers at once was not built. It could win about 0.7, since a run's bytes keep the first rung low anyway.

## Several angles

Each angle is a phone of its own on the same ticket, with an equal part of the one grant. Links already hold all of a ticket's connections to one account, so nothing changed in them or in the plan.
Several feeds in one subscription would save connections, but need a second buffer in the phone and a second deadline in the link. In a full hall a grant of 1.4 to 2.4 Mbit/s holds one to three angles.

## Wrong guesses

- We tuned on halls that fill in 20 s. Those that fill in 4 or 6 s stalled, and a drill showed that far more than the simulation.
- We took the waits on a full radio for the new rule of falling back, and then for playing slowly. It is the hidden bytes, which a radio with no time to spare never makes up.
- Any overdue part was at first taken as a reason not to land. On Wi-Fi that is common, and the p99 went to 4.06 s. Only a rescue counts now.
- A viewing that went on after an outage took the key frame before its schedule, up to 1.9 s back, and could not hide that. From over 1.3 s back it left out picture some 5 s later, and `TestCertificatesRunOut` failed 3 runs of 10.
  It now starts as taps used to, up to three tenths of the delay ahead, and slows down. The same rule for every long stall took in fans who had waited for a place, and two of their halls broke. So it is only for a stall in which the link had nothing more.
