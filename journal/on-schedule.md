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
On Wi-Fi fewer taps land, and the delay's p99 at 2.5 s is 3.7 to 3.9 s, where it was 3.6 before any landing.

**In drills** fewer taps land than in the simulation, since their first answers are later. A full hall's edge night had a delay of 3.42 s at p99, where it had 3.6, and the Wi-Fi hall 3.50. Their median waits rose by up to 0.02 s.

**The default stays 2.5 s.** At 1.5 s one busy Wi-Fi evening of two had long stalls ([the table](../docs/performance.md#choose-a-delay)).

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
