# Subscriptions and parts

**The problem.** A phone asked for whole segments, and played one only when all of it had come. That set three floors.
A tap took 0.095 s for the first segment's bytes alone. Screens were 5 s behind the camera. And to know whether a segment
would come in time, the phone kept a model of each link's queue, which had grown to 2,328 lines and 56 constants and still broke
promise 5 on 22 of 120 random evenings.

**The design.** An origin signs each 200 ms of a segment as a part that can be checked and played alone. A phone tells each link all
that it wants, in one message that replaces the last, and the link pushes parts as it gets them. The phone knows only when each part
must be there. It never guesses when one will come. [The protocol](../docs/protocol.md) has the six messages that are left.

Two neighbouring entries have the hard halves: [what gives when there is too little](shedding.md), and [rescue](second-path.md).

## How it was tried

Every figure here is simulated. Rules were tried on random evenings (`any-night`) from the start, since match night is an easy evening.
The tables are from `2f81be6`, which has a switch for each choice, on two sets:

- **Hard evenings**: 20 random ones, among them all that had broken an earlier build. A long stall is one of over 1 s, and
  is counted in 10,000 viewings. The wait is each evening's 99th percentile.
- **A fifth of match night**: 1,800 seats, with its goals and faults, once.

Between builds that should not differ, long stalls range from 1 to 4, and the median wait by 0.03 s. So only larger differences count.

## The trade-offs

| | Hard: broken | Long stalls | Wait: median, worst in 20 | Quality | Fifth: wait | Quality | |
|---|---|---|---|---|---|---|---|
| **As chosen** | 2 | 2.3 | 0.28, 0.51 | 0.856 | 0.064 | 0.942 | 2.75 writes a second, 24.6 kB a write |
| A standing subscription | \* | 3.2 | 0.26, 0.49 | 0.846 | 0.070 | 0.937 | 2.09 writes, four times the waste |
| Every part in slices | 2 | 3.4 | 0.25, 0.52 | 0.860 | 0.074 | 0.939 | 17.9 kB a write |
| First rung: the lowest | 1 | 0.5 | 0.19, 0.47 | 0.804 | 0.065 | 0.922 | |
| First rung: the granted | 2 | 4.6 | 0.30, 0.69 | 0.857 | 0.070 | 0.942 | |
| Book 95% of a link | 1 | 0 | 0.26, 0.45 | 0.828 | 0.062 | 0.913 | |
| Book 103% | 2 | 16.4 | 0.32, 0.48 | 0.868 | 0.065 | 0.944 | |

\* The trial dated a renewed wish wrongly in its records, which the judge took for a broken rule on every evening.

- **A wish for each segment.** A standing subscription saves a quarter of the phone's writes. But the link then begins each segment before
  the phone has chosen its rung, and every change throws bytes away. The wish rides with a report, so it costs little.
- **Whole parts, but for key frames and haste.** Slices follow a split more closely and are a little better on weak paths. They cost a
  third more writes, and a part is as late as its latest slice.
- **The first rung is the highest whose key frame takes 35 ms.** The lowest is safer, and costs 0.02 to 0.05 of quality, since a
  replay has only eight segments.
- **All of a link is booked.** Nothing needs keeping back for taps, which go first. Heavy pictures are met [when they come](shedding.md).

## What each rule buys

Each was taken out in turn. Empty cells did not move.

| Without this rule | Broken | Long stalls | Wait, worst in 20 | Quality | Verdict |
|---|---|---|---|---|---|
| (all rules in) | 2 | 2.3 | 0.51 | 0.856 | |
| A segment that has not begun to play starts again lower | | 14.6 | 0.98 | | Kept |
| A second path is asked only if its link has slack | | 15.3 | 0.91 | | Kept |
| And only if that link is clearly less busy | | 5.0 | 0.65 | | Kept |
| A phone with little in hand gives up a rung | | | 0.80 | 0.860 | Kept |
| The share of a path that is down counts two rungs less | | 6.8 | | | Kept |
| No steady phone goes more than one rung under its base | 13 | 0.7 | | | Kept: it is promise 5 |
| A link's ceiling falls with its slack | | 8.4 | 0.56 | 0.862 | Kept. Without it a full house waits 2.5 s |
| It falls for heavy segments too | 4 | 4.8 | 0.85 | | Kept |
| Without a grant, the choice of rung waits | | 0.7 | 0.46 | 0.845 | Kept, for the quality |
| A fan keeps a place in the plan for 4 s after a replay | | 4.6 | | 0.849 | Kept |
| A viewing catches up only with half its delay in hand | | | | 0.852 | Kept |
| A live segment that stalls for a slot is left | | 4.1 | | | Kept: nothing else bounds that stall |
| A phone that has stalled stays further back | | | | | Kept. It buys nothing at 2.5 s, and is for delays under 1 s |
| A late path is benched for seconds | 0 | 1.4 | 0.48 | | **It did harm.** Now one slot |
| The rung must fit the paths' measured rates | | | | | **Deleted** |
| The link sends early by the path's travel time | | | | | **Deleted** |
| The link serves only as many paths as fill its wire | | | | | **Deleted**. [It mattered](link-fill.md) for whole segments |
| The plan hears each path's peak rate | | 0.9 | | | **Deleted** |

The phone's learning of parts' sizes, and a memory in the link's shedding, went later for the same reason.

## Wrong guesses

- **We expected the phone to need the sizes of parts.** It needs only that a key frame makes the first about twice as long.
- **Restarting BBR once in 10 s was not enough.** A part is too short for BBR to find that a path is faster than it thinks, so under 1% loss
  its estimate only fell: the link measured 0.15 of a path's true rate with no restarts, 0.4 with rare ones, and 0.55 to 0.7 with one a
  slot. That is still too low, so the plan is told twice that for a path that loses packets and builds no queue.
- **The meter read every path 7% low**, since it counted the wait for the poll that found a burst finished as part of the burst. With
  whole segments that was lost in the noise. Leaving those spells out hid a fade behind a shaper. Now such a spell counts with whichever
  length, of those that the two polls allow, is nearest to the estimate.
- **A path that faded from 60 Mbit/s to 0.4 was never found out**, on 3 of 300 random evenings. The link wrote it 100 kB at once, the phone heard nothing
  for 2 s and dialled again, and so on for ever. There were three causes. The bytes were all in flight, which the old estimate explained. TCP timed out on every
  train, which the meter took for repairs. And the link forgot the viewer, with what it had measured, before the slow handshake was over.
- **Late pieces took turns, which we took for fair.** But a slow path takes a part in many small pieces, and waited a turn for each. Now the rest of a part keeps
  its deadline. On the two worst evenings of 160, long stalls fell from 19 and 8 to 3 and 0, and on a third they rose from 3 to 11, with other changes. Putting late
  parts of high rungs back instead helped the first and hurt the second. Ordering them by the viewer's account did nothing.
- **A wire seemed to sag whenever the link had bounded its own bytes in flight**, which lowered the bound again. A low reading now counts only
  if enough viewers were kept waiting by the wire itself.

## Where it stood

[The first part](first-part.md) explains the broken evenings and the slow drills below, and [Versions](versions.md#v030) has the figures since.

Simulated at full size, on `afc438f`. Each cell has seeds 1 and 2, and **bold** misses its aim.

| Evening | Wait p99, s | Quality |
|---|---|---|
| Match night | 0.060, 0.067 | 0.942, 0.942 |
| The same, 1 s behind the camera | 0.105, 0.127 | 0.934, 0.936 |
| A full house | 0.054, 0.054 | 0.958, 0.963 |
| Dying links | 0.055, 0.055 | 0.962, 0.955 |
| A herd | 0.060, 0.059 | 0.929, 0.928 |
| Failover | 0.055, 0.054 | 0.904, 0.905 |
| A quiet night | 0.079, **0.082** | 0.928, 0.929 |
| 0.5% loss | 0.200, 0.196 | 0.869, 0.884 |
| 2% loss | 0.421, 0.354 | 0.911, 0.913 |
| Starved links | 0.171, 0.191 | 0.967, 0.965 |
| Many feeds | 0.104, 0.097 | 0.874, **0.830** |

| Random evenings | Broke promise 5 | Long stalls in 10,000 | Wait: median, worst in 20 | Quality: median, worst in 20 |
|---|---|---|---|---|
| Seeds 1 to 300, most of them seen while tuning, on `afc438f` | **5** | 0.38 | 0.19, 0.49 | 0.863, 0.795 |
| Seeds 1001 to 1300, never seen, on `38e9f7b` | **10** | 0.62 | 0.20, 0.46 | 0.861, 0.789 |

Three of the five were the deep fade above, and hold on `38e9f7b`. In seed 19, 1% loss hides what a fast path can carry, and the plan grants too little. In seed 41 two links
are dead together, and a small one is left with their fans. The ten are not yet understood: 1010, 1040, 1057, 1072, 1100, 1139, 1168, 1189, 1268 and 1290.
Eight of them fall two rungs, for one to three segments.

The phone's core has 1,393 lines, against an aim of 1,300, and 17 constants. The link's has 43.
`TestLossCostsRoundTripsAndNoCollapse` holds with little to spare: its evening waits 1.26 to 1.56 s over six seeds of the network, against a bound of 1.5 on the first.

Drilled at full size on 32 cores, in turn with `v0.2.1`:

| | `v0.2.1` | | | `afc438f` | | |
|---|---|---|---|---|---|---|
| The machine fell behind | Yes | Yes | Yes | No | Yes | No |
| Wait p99, s | 5.31 | 1.42 | 3.34 | 0.116 | 0.738 | 0.113 |
| Quality | 0.819 | 0.889 | 0.797 | 0.9396 | 0.937 | 0.9396 |
| Long stalls | 7,150 | 151 | 1,398 | 0 | 61 | 0 |
| Links' cores for each Gbit/s | 0.83 | 0.77 | 0.82 | 0.66 | 0.69 | 0.67 |
| Largest link, MB | 198 | 186 | 188 | 124 | 125 | 124 |
| Cores busy | 83% | 84% | 82% | 77% | 79% | 78% |

The emulation took 11 of the 32 cores in every run. The host withheld more time from `v0.2.1`, so the waits cannot be compared. The second run of `afc438f` broke promise 5.

**No lossy evening with parts has been drilled on a machine that kept up.** We ran three evenings side by side, three times, in turn with `v0.2.1`, which overloaded
32 cores in all 18 drills. Parts then had more long stalls in every pair: 49 to 336 against 0 to 28 on the rough night. A screen with 2.5 s in hand outlasts a starved machine
less well than one with 5.
