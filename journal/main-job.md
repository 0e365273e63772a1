# The main job, its number and its target

**The job is match night.** A full house of 9,000 phones taps live cameras and replays, most of them the same replay
within seconds of a goal, while links and controllers fail.

**The number is `wait_p99_s`**: for each viewing, from the tap to the next tap or the end, add up the time in which the
fan wanted video and nothing played (start-up and stalls alike), and take the 99th percentile. It counts only while
**quality** stays close to the offline fair optimum, since the lowest rung for everyone would win it otherwise.

**The target** is 0.25 s at a quality of 0.90, with no stall over 1 s and all five promises held, at the full
18 Gbit/s with TLS and tickets on. After that, the same promises for 100,000 viewers on 666 links.

| | `wait_p99_s` | quality | stalls over 1 s |
|---|---|---|---|
| nginx and tuned stock-style players, measured before this project | 2.71 | 0.83 | 713 |
| **Target** | **0.25** | **0.90** | **0** |
| A fluid model of this design: no packets, no CPU | 0.11 | 0.90 | 0 |

## Why this number

- *Mean bitrate* hides what fans notice. Stock players already reach 0.83 to 0.90 of the optimum; where they fail is
  in the wait.
- *Mean wait* hides the failures. One link of 60 reaches about 4% of the phones, and a mean shrugs that off. The 99th
  percentile does not.
- *Stalls alone* leave out start-up, and a replay lasts 16 s: the start-up is most of what can go wrong. Viewers begin to
  give up after 2 s (Krishnan and Sitaraman).
- *Solve time* and *failover time* are means. They matter only where they show up in the wait.

The model's 0.11 s is about what a first segment needs on a weak phone, so it is a floor. The target leaves a little
over twice that for round trips, TLS and a busy machine.

## What follows

The same model, with the same plan, gave 21 s when links paced viewers at their grants, 2.6 s when they shared equally
and 0.11 s when they sent the earliest deadline first and late pieces were moved. So the plan decides the quality and
the link decides the wait. A tap must never wait for a plan, and effort on speed goes to the link and the phone first.
