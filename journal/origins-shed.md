# Encoders and origins shed

## The problem

Origins with half of their processor time, or ports of 100 Mbit/s, made the slowest 1% wait 14 to 24 s. [Tracks](tracks.md) let each rung travel alone, but every rung was still sent.

## The options

| | |
|---|---|
| A gate at the origin, which reads bodies in order of urgency | It cannot tell its own shortage from a far encoder, so it would slow a sound venue. Not built. |
| Lowest rung first, with the line always full | The rung at the margin comes half of the time, and fans stall on it. Not built. |
| **The base's delay as a price** | Chosen (`core/shed`). An uplink, a port and a processor all raise it, and all encoders of an origin see it. Each kind of work gives way at a delay of its own. |

The backlog is the probe, so no rung is offered to find out whether it fits. There is a lane for each origin, and a rung that another origin gets counts for little. So two short origins come to share the cameras, and edges fetch a rung from the one that has it.

## What each step gained

A goal in a hall of 900, with the origins short for 24 s. These are single runs of seed 1 on a busy machine, with the edges given more room than the drill gives them.

| Each row adds to the one above | Share | Wait, s | Quality |
|---|---|---|---|
| Shedding alone | 50% | 2.8 | 0.58 |
| Waiting calls merge, and second copies give way | 50% | 1.6 | 0.59 |
| Two parts a call with the live rungs in it, and the backlog kept to a mean delay of some 40 ms | 50% | **0.22** | **0.81** |
| The same | 30% | 15 to 23 | 0.56 to 0.59 |
| A slow call keeps its connection while the kernel acknowledges it | 30% | **2.2** | 0.65 |

**The wrong guess was that an origin's time goes by the byte.** The base is 3% of the bytes, but by itself took 0.10 of the two origins' 0.3 cores. A call costs about 1.3 ms on a busy virtual machine: wake-ups, cold caches, the answer and three announcements. No function has a tenth of that.
So shedding alone could not reach 50%, and fewer calls could. Not hashing each part twice saved about a tenth of a sound origin's time, by its profile.

**At 30%, handshakes took 38% of the time.** Every caller that timed out dialled again. The encoder no longer does. Rationing the others' handshakes at the origin (34ffb6a0) did not help: a median of 4.0 s in twelve runs, against 2.4 in the eight without it that had as little time.

## Measured

On an idle machine of 32 cores, six or seven drills side by side, old and new in turn. The edges and controllers share one core while the origins are squeezed.

| Wait, s; quality | `4d2d7e78`, seeds 3 to 8 | Shedding, seeds 3 to 8 | With that day's edges, seeds 11 to 22 |
|---|---|---|---|
| Ports of 100 Mbit/s | 15 to 21; 0.57 to 0.63 | 0.12 to 0.23; 0.83 to 0.86 | 0.14, 0.18, 0.46; 0.76 to 0.84 |
| 50% | 20 to 24; 0.46 to 0.57 | 0.21, 0.24, 0.26, 0.40, 0.63, 1.0; 0.66 to 0.71 | 0.24, 0.25, 0.31, 0.51, 0.60, 1.5; 0.57 to 0.68 |
| 30% | 25 to 28; 0.46 to 0.56 | 1.7, 3.1, 3.4, 4.1, 17, 22; 0.54 to 0.59 | 0.5 to 3.4, and one of 9.3; 0.52 to 0.58 |

No run lost footage. The host held up the first seven runs of the last column, which also raised the origins' share: they have the 0.46, the 0.51, the 0.60 and four waits of 0.5 to 1.2 s at 30%.
One run with the same cores and origins that were not short had quality 0.58 on a busy machine. So the edges' one core seems to set the quality.

`kestrel camera`, unwatched, with a ladder of 5 Mbit/s for each origin behind an uplink of 3, had its base at most 0.2 s late. A cut made meanwhile was confirmed in 0.24 s, and had every rung on both origins 10 s after the uplink was freed.

## What stands in the way

- **The first second.** The calls that are under way when a shortage begins take 1 to 2 s, and the base waits among them. In the runs that were traced, the worse waits at 50% began there.
- **At 30% the base alone nearly fills the origins**, even at two parts a call. One stream for each camera in place of calls, and one announcement for several cameras, would cut that. Controllers' calls to the witnesses also open a connection each while they are slow.
- **The window is 30 s**, so the top rungs of a longer shortage are never filled in.
- **An origin's gigabyte is its window**: 620 MB for six cameras, and the replays that are being watched. That was left.

## The exact rules

[The manual](../docs/video-in.md#when-an-uplink-or-an-origin-is-short) says what to rely on. These are the cases behind it, as of v0.6.0.

| Gives way | Then |
|---|---|
| First | The filling in of older footage. Uploads, copies between origins and the top rungs of cuts slow to a third, if at least half of the cameras are affected. |
| Next | Cameras that nobody watches, and rungs that the other origin is getting. |
| Next | The top rungs of watched cameras, one by one. Fans get the highest that is left. |
| Last | The second lowest rung. |

The encoder logs `holding back the top rungs`, and `every rung is live again` about 5 s after the shortage has ended. Nothing needs to be set.

- **Held rungs are filled in** for cuts and rewinds, at up to 1.5 times the ladder's rate, while they are within `window_seconds`. Footage that leaves the window first keeps only its lower rungs, which the encoder logs.
- **A cut plays at once** with the rungs that there are, and gains the others as they are filled in. An origin that restarts meanwhile gains them only by copying from the other.
- **Held rungs are only in the encoder's memory.** When it is stopped it sends them for up to 20 s, the lowest first, and logs each seq that has lost some. A crash loses them all. `kestrel replays` and the console say how much of a cut lacks its top rungs.
- **An origin that is short of processor time** is sent two parts at a time, which adds 0.2 s to the delay.
- **An uplink needs** the lowest rung and the sound once for each origin, and twice the whole ladder for nothing to be held back.
