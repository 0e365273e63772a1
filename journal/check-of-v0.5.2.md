# The check of v0.5.2

An independent `make promises` ran once, on 07d05f15 with seed 845678 and 28 cores. **Four of its 70 runs failed.** None broke promises 1 to 4.

| Run | Result |
|---|---|
| `outage`, `lossy-faults`, `restless`, `page` | Passed |
| `disks`, `five`, `fences` | Passed, though the machine fell behind for 27 to 50 s |
| `long-faults`, `random-7104`, `random-7105` | **Broke promise 5** |
| `BothOrigins` | **Broke P18** |
| 59 other nights, including `WorseStorms` | Passed |

`WorseStorms` failed [last time](check-of-v0.5.1.md), and its judge [has changed since](promise-checks.md).

## Failures

None has a marked test or a traced cause. All four runs passed last time, the two random drills with the same faults.

**`long-faults`.** 44 segments were two rungs under fair. Probably the product, since the machine kept up. In the three examples, plans granted the lowest rung about 25 s after one link was paused and another cut off. Within 4 s another controller took over, because it heard a link that the leader did not.

**`random-7104` and `random-7105`.** The first had 32 steady waits of over 1 s by the judge, and 33 by the witness. The second had one of 1.06 s, by the witness alone. Probably the machine: its host withheld 154 and 210 core-seconds, each drill was behind for 53 s of 90, and the crowd itself was held up for 1.13 and 0.94 s.

**`BothOrigins`.** One seek of 105 was too slow: it took 2.67 s to start. It began 8 s after both origins were killed for 3.6 s.

## Controls

The authors ran each once more, with the same seed. That does not undo the failures.

| Run | Result |
|---|---|
| `random-7104`, `random-7105`, with the cores under 40% busy | Passed |
| `long-faults`, with the cores 27% busy | Passed, as did v0.5.1. So its breach depends on timing, and may be new |
| `BothOrigins`, on v0.5.1 | **Failed** at the same seek, which took 2.73 s. So that is no regression |

## Not covered

- The mend of T32-1, which came later, other seeds, `make test` and `make test-install`.
- Most of this version's fixes: no run was aimed at [P221 to P232](promise-list.md#added-with-v052).
- Wi-Fi, full halls, hostile crowds, real phones and power cuts.
- Much of promise 5 in `disks` and the random drills, where under 5% was steady.

Rows of [the list](promise-list.md) that do not name this check keep their earlier results.
