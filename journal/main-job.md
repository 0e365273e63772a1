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

## The runs for v0.5.2

These six took turns on one fresh machine of 32 cores, with seeds 81 to 83. **It fell behind in all of them, for 128 to 172 s each, so they compare nothing.** The drill said that about 6,300 seats would have fitted.

| Commit, evening | Wait p99, s | Quality | Cores for each Gbit/s |
|---|---|---|---|
| `f23da6c`, `match-night` | 4.4, 8.0, 8.0 | 0.83, 0.64, 0.64 | 0.84 to 0.97 |
| `eb5b37d3`, `edge-night` | 17.6, 2.4, 17.4 | 0.69, 0.74, 0.65 | 0.75 to 0.89 |

Promises 1 to 4 held in all. All broke promise 5, and two of each broke the rule that a buffer holds 6 s at most. Their records went with the machine.
Overloaded edges twice waited much longer than overloaded links. We did not trace that.

`fcd22877` played `edge-night` once, with seed 84, on another machine of 32 cores. That fell behind for 22 s, as its host withheld 435 core-seconds. Every promise held, with no long stall. The wait was 0.316 s at quality 0.917, and 0.43 s for the struck, which misses all three bars. It took 0.48 cores for each Gbit/s.

## The runs for v0.5.1

The first six took turns on one fresh machine of 32 cores, on new seeds. The machine kept up, no run had a long stall, and every promise held.

| Commit, evening | Seeds | Wait p99, s | p99.9 | Struck | Quality | Cores for each Gbit/s |
|---|---|---|---|---|---|---|
| `f23da6c`, `match-night` | 71 to 73 | 0.086, 0.079, 0.093 | 0.13, 0.12, 0.18 | 0.09, 0.10, 0.15 | 0.929, 0.934, 0.940 | 0.68 to 0.69 |
| `5a014363`, `edge-night` | 71 to 73 | 0.106, 0.126, 0.102 | 0.21, 0.25, 0.23 | 0.15, 0.17, 0.13 | 0.923, 0.928, 0.932 | 0.48 to 0.49 |

So three edges wait a little longer than 60 processes, at a little less quality. They lose a third of the hall at the goal, and not a sixtieth.

These are of v0.5.0, once each with seed 61, on an idle machine of 32 faster cores (Zen 5):

| Evening | Wait p99, s | Struck | Quality | Long stalls | Promises |
|---|---|---|---|---|---|
| `edge-faults` | 0.179 | 0.20 | 0.913 | 0 | Held |
| `busy-wifi` | 0.509 | 2.48 | 0.877 | 4 | Held |
| `wifi-hall` | 0.158 | 0.21 | 0.910 | 1 | **5 broke** |

That breach had two parts. One weak phone waited 1.57 s on a radio with 69 fans at the lowest rung beside other traffic, which fits [N-link-2](bugs/n-link-2-runs-of-other-traffic.md).
And two segments were too low while nine neighbouring radios slowed together. The drill gives such a block of radios to one thread, so we blame that, but did not show it.

## The runs for v0.5.0

Seeds 51 to 53 had never been played. The scenarios and the judge were independent of the lab's. Each block took turns on one fresh machine of 32 cores (Zen 3), and no run was repeated.
nginx is held only to the promise on bytes and the rules of play. "Behind" is the drill's count of seconds, where it said that the machine did not keep up.

| Commit, evening | Seed | Wait p99, s | p99.9 | Struck | Quality | Long stalls | Cores; for each Gbit/s | MiB: largest; all | Behind, s | Promises |
|---|---|---|---|---|---|---|---|---|---|---|
| `f23da6c`, `match-night` | 51 | 0.164 | 0.36 | 0.30 | 0.937 | 0 | 11.7; 0.72 | 152; 6,821 | 5 | Held |
| | 52 | 0.093 | 0.21 | 0.09 | 0.942 | 0 | 11.2; 0.70 | 123; 6,588 | | Held |
| | 53 | 0.115 | 0.45 | 0.14 | 0.939 | 0 | 11.8; 0.73 | 123; 6,664 | 4 | Held |
| `0a7eca69`, `edge-night` | 51 | 0.109 | 0.20 | 0.16 | 0.933 | 0 | 7.9; 0.49 | 457; 1,332 | | Held |
| | 52 | 0.133 | 0.27 | 0.18 | 0.936 | 0 | 7.9; 0.50 | 440; 1,299 | | Held |
| | 53 | 0.113 | 0.24 | 0.15 | 0.933 | 0 | 8.2; 0.51 | 450; 1,318 | | Held |
| The same with nginx | 51 | 1.45 | 5.5 | 6.9 | 0.825 | 481 | 5.3; 0.35 | 528; 1,187 | 40 | |
| | 52 | 1.65 | 5.3 | 6.8 | 0.827 | 481 | 5.3; 0.36 | 492; 1,094 | 32 | |
| | 53 | 2.11 | 5.9 | 7.6 | 0.826 | 590 | 5.8; 0.39 | 504; 1,167 | 74 | |
| **The second machine** | | | | | | | | | | |
| `e337fcc`, `match-night`, with no delay | 51 | 1.78 | 2.6 | 2.5 | 0.830 | 182 | 11.9; 0.83 | 205; 10,061 | 16 | **5 broke**, and the rule on where a live viewing starts |
| | 52 | 0.144 | 0.21 | 0.33 | 0.911 | 0 | 11.6; 0.75 | 169; 9,354 | 11 | **5 broke**, for one segment |
| | 53 | 0.192 | 0.28 | 0.26 | 0.895 | 0 | 12.0; 0.78 | 171; 9,253 | 46 | Held |
| `c79a6fd1`, `wifi-hall` | 51 | 0.305 | 0.68 | 0.43 | 0.913 | 0 | 9.7; 0.54 | 427; 1,153 | 3 | Held |
| | 52 | 0.265 | 0.53 | 0.52 | 0.915 | 0 | 9.7; 0.54 | 445; 1,145 | 3 | Held |
| | 53 | 0.258 | 0.64 | 0.38 | 0.912 | 1 | 9.4; 0.53 | 435; 1,160 | 3 | **5 broke** |
| The same with nginx | 51 | 6.7 | 26 | 6.5 | 0.870 | 4,127 | 4.2; 0.25 | 403; 808 | 14 | |
| | 52 | 6.4 | 26 | 6.2 | 0.880 | 3,926 | 4.1; 0.24 | 406; 804 | 10 | |
| | 53 | 7.1 | 26 | 6.4 | 0.879 | 4,670 | 3.9; 0.23 | 404; 811 | 8 | |

`edge-night` had waited 0.139 to 0.166 s, on other seeds and another machine, so we cannot say which change won the difference. Its aims of 0.1 s and 0.33 cores for each Gbit/s are still missed.
`wifi-hall` had waited 0.38 s. Its covered fans now wait 0.295, 0.262 and 0.257 s, so its aim of 0.25 is missed too.
On seed 53, viewer 5046 on radio L229 waited from 31.03 to 32.78 s, with no fault and a machine that kept up. That was not traced.

Once each on seed 41, at `192b462b`, which is before phones took turns to dial:

| Evening | Cores | Wait p99, s | Struck | Quality | Long stalls | Promises |
|---|---|---|---|---|---|---|
| `match-night` | 32 | 0.079 | 0.09 | 0.938 | 0 | Held |
| `wifi-night` | 8 | 0.094 | 0.15 | 0.927 | 0 | Held |
| `blind-wifi` | 8 | 0.116 | 0.35 | 0.922 | 0 | Held |
| `busy-wifi` | 8, which did not keep up | 2.2 | 4.8 | 0.746 | 71 | 5 broke |
| `edge-faults` | 8, which held the crowd up for 16 s | 61 | 69 | 0.435 | 18,300 | 5 broke, and the rule that a buffer holds 6 s |

The last two lose packets, which the drill must then move singly or in pairs. To give them 8 cores was our mistake, and they were not repeated on more.
