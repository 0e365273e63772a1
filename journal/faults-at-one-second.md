# Faults at one second

**The problem.** At a delay of 1 to 1.5 s, those whom a fault struck waited 1.1 to 3.7 s, and `two-rooms` broke promise 5 about 25 times an evening.
We expected slow detection, and had planned a warm path to the other room and a shorter silence. Neither was built, since the traces pointed elsewhere.

Figures are simulated unless they say otherwise, and are the independent referee's.

## Where the time went

From the fault, or on Wi-Fi from the phone's return to a radio, to the next part on the screen.

| Fault | Was | Least | Why |
|---|---|---|---|
| An edge hangs or is cut off, on wires | The struck waited 0.3 s | About that | The other path rescues, and the dial runs beside TCP's repair. Nothing was changed. |
| A wire silently falls to a fifth | Up to 1.9 s, 1 to 3 s after the fall | A round trip on the other link | The bytes stood in the network, where the link's slack does not count them. So it said that it was merely busy, and the phone asked nobody else. |
| A roam, or a dead radio | 0.5 to 1.1 s | 0.15 s for a dial, and a key frame | Up to 0.25 s until the next SYN, or 0.95 s if that was a patient one. 0.2 s at the backup and back. 0.4 s behind writes to dead connections. |
| The dead radio's neighbours | 2 to 5 s, and breaches for 13 s | None for a strong phone | The lowest rung for all took 1.24 of a radio with 0.75 free. Deadline order stalled everybody alike. |
| A lost room, at a tap on cellular | 0.42 s | TCP's repair and five round trips | Unchanged. |

On a neighbour, the sender had under 0.4 of the air for 2 s. The dead radios' links and three guests took the rest, each with a window as if it were alone. The sender then admitted
for 0.88 of the air for 8 s, since it took all other traffic for roamers' that would end. So it ran with no slack, and nobody's buffer refilled.

## What each change gains

Three benches were cut out of the evenings, so that a run takes seconds. **Near** has six radios at 1 s, of which two die. **Overfull** has nine at 1.5 s, of which four die.
**Sag** has 900 fans on six wires. Each row adds to the last, and is a mean of 6 to 20 seeds. The rules were chosen on these.

| Overfull | Covered wait p99, s | Struck, s | Long stalls | Breaches |
|---|---|---|---|---|
| Before | 3.1 | 3.5 | 32 | 19 |
| A phone redials its own edge after a gap | 3.2 | 3.4 | 21 | 11 |
| Deferral counts who is there, and not who was granted | 3.1 | 3.2 | 21 | 12 |
| **Those over an equal share give way until buffers refill** | 1.3 | 1.7 | 16 | 11 |
| Little time is expected back from roamers | 1.1 | 1.8 | 12 | 8 |
| A dial to the next sender waits four round trips, and no standby follows a gap | 1.0 | 1.7 | 7 | 2.5 |
| A guest of roamers keeps a short queue | 0.8 | 1.7 | 4 | 0.7 |
| A link on another's radio takes itself to have a quarter of it | 0.8 | 1.5 | 4.5 | 0.7 |

| Near | Struck, s | Long stalls |
|---|---|---|
| Before | 1.30 | 2.1 |
| The redial | 1.26 | 1.5 |
| A silent path leaves the window, and is sent no more | 1.11 | 1.5 |
| Roamers yield for less at a short delay: 0.4 s was more than anybody had in hand | 1.02 | 0.2 |
| Both dials take turns in the dark, and the yield is halved | 0.80 to 0.85 | 0.1 |
| [Screens keep to one schedule](on-schedule.md), and other changes of that day | 1.22 | 0.4 |
| After a gap a segment is left only when the stall has paid for its rest | 1.00 | 0.3 |

The quarter for a dead radio's link cost this bench 0.24 s, since its crowd spreads over two radios. With a half, Overfull has 2 breaches in place of 0.9. We took the half.

| Sag | Struck, s | Long stalls |
|---|---|---|
| Before | 0.90 | 2.5 |
| **A fan who has waited longer than the link's slack explains asks the other link** | 0.50 | 0.2 |
| Bytes that TCP repeats do not raise the wire's estimate. They had tripled it 0.5 s after the fall | 0.50, or 0.63 for 0.67 on 16 other seeds | 0 |

The last is within the noise. It is kept since the estimate was plainly wrong.

Last, the equal share got half of the tenth to spare that promise 5 has. On a radio that is exactly full, strong phones then waited 0.62 s and not 0.87. All of it gave 0.42 s, but kept a covered weak phone waiting once in 8 runs of Near.
The evenings below ran before that. On the last build of the day, which has many other changes, Near is back at 1.2 s on 8 seeds, and Overfull has 3 breaches. The cause was not traced.

## Whole evenings

No rule was chosen on the seeds from 11 on. Those of 11 to 13 ran before the rule on leaving a segment, and before links served by the visit.

| Evening, seeds | Covered wait p99, s | Struck, s | Long stalls | Breaches of promise 5 | Quality |
|---|---|---|---|---|---|
| `near-live`, before: 1 | 0.09 | 1.44 | 5 | 0 | 0.930 |
| After: 11 | 0.09 | 0.16 | 0 | 0 | 0.932 |
| `near-wifi`, before: 1 | 0.13 | 1.09 | 1 | 0 | 0.911 |
| After: 11, 12, 13 | 0.14, 0.13, 0.15 | 0.95, 1.15, 0.89 | 0 | 0 | 0.907 to 0.908 |
| After: 21, 22, 23 | 0.18, 0.21, 0.23 | 1.01, 0.74, 0.60 | 0 | 0 | 0.905 to 0.907 |
| `two-rooms`, before: 1, 2 | 1.22, 0.40 | 3.7, 2.9 | 42 on average | 28, 24 | 0.92 |
| After: 1, 2 | 0.41, 0.34 | 1.8, 1.1 | 3, 0 | 0 | 0.92 |
| After: 11, 12 | 0.35, 0.52 | 1.5, 1.2 | 3, 4 | 0 | 0.92 |
| After: 21 | 0.43 | 1.3 | 9 | 4 | 0.93 |

**`near-live` met its aims on its one seed. `near-wifi` met 0.8 s on two of six, and `two-rooms` meets neither 0.3 nor 0.8 s.**

Two drills had 150 phones at 1 s, a dead radio, roams and a cut edge, on four cores of a busy host. At a third of the rates, the struck waited 0.35 s, against 0.38 s before, and both builds kept every promise.
At full rates the cores could not keep up, and both broke promise 5 with low rungs: 0.9 s against 4.1 s. So the drills show no harm, and not the gain. No radio in them was overfull.

## Roamers who lose no packet

About one gathering in 200 stalled a watcher for over a second, while roamers who had yet to be located took half of the air at high rungs. Their last links should have seen them queue elsewhere, but that took a wait of 192 ms, which a crowded radio seldom has.

| A path is taken to have roamed at a wait of | 60 gatherings: steady waits over 0.5 s | All over 0.5 s | Segments two rungs under | Breaches on 6 busy evenings with no roam |
|---|---|---|---|---|
| Eight times the usual one, and 192 ms | 12 | 482 | 13 | 0 |
| Twice the usual one, and 48 ms | 0 | 246 | 20 | 3 |
| Four times, and 48 ms. It also lowers a phone whose round trip has only risen to 100 ms | 3 | 332 | 12 | 0 |
| Four times, and 96 ms. So does this | 4 | 334 | 8 | 1 |
| Eight times, and 48 ms | 18 | 430 | 10 | 0 |
| **Five times, and 120 ms** | 4 | 360 | 12 | 1 |

That one is a segment at the lowest rung, for a phone that had not moved. Eight more busy evenings had none. It is the price of the rule.

## Promise 1

On the way a pinned evening sent 0.2% over the shared budget. A sender that was cut off from the controllers had gone on beside its successor until it heard that one's claim, and then spent a guest's whole part of the fifth slot too.
It now has a quarter of that part for four slots. That is a margin, and no proof: a loan still changes at two edges a moment apart.

## What failed

These were a few lines each, and were not committed.

| | |
|---|---|
| A longer queue for a dead radio's link | Near gained nothing, and Overfull had 5 breaches in place of 2. |
| An equal share of the usual time, with no allowance for roamers | 6 of 8 gatherings broke promise 5. |
| Deferral with no plan in force | Watchers waited for roamers who had come later. |
| Asking the other link with no plan in force | Watchers of full links stalled. |
| Roamers yielding more, or the queue widening sooner, in a gathering | No gain. |
| Holding a slow wire's rate until its queue has drained | No gain. |
| Dropping a path's blind guess at its first or second sample | No gain on cellular. |

## What stands in the way

- **A dead radio's fans wait for their neighbours' segments.** Those were chosen at high rungs before the crowd came, and a segment has one rung. Nothing tells a radio that the next one has died.
- **A fan who waits for a place is covered as soon as the crowd leaves**, and the locator tells of that 1 s later. That alone is a wait of 0.9 to 1.2 s.
- **1% of the viewings of `two-rooms` is 125.** On two seeds, those over 0.3 s were 48 to 84 by the radios, 55 to 128 by the room, and about 30 on cellular, whose second segment is chosen on a guess. The room's are mostly on three radios that are nearly full at the lowest rung, and have 0.4 s in hand.
- **A browser cannot see TCP's handshake**, so it still goes to the backup after a gap, and waits for the kernel's next SYN.
