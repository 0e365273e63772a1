# What the mends of [the bugs](bugs.md) cost

Each bug's file has its own cost. This page has them together, against `9105861`.

## Match night

Drilled at full size with `make bench SEATS=9000`, the two commits in turn, on an otherwise idle virtual machine of 32 cores. `790405a` has all the mends, and `7dcd574` most of them.
Runs in which the machine fell behind show nothing about the wait or the quality.

| Set | Commit | Wait p99, s | Quality | Stalls over 1 s | Links' cores | The machine |
|---|---|---|---|---|---|---|
| First | `9105861` | 5.6 | 0.898 | 11,266 | 10.7 | Fell behind for 46 s |
| | `7dcd574` | 0.070 | 0.936 | 0 | 11.0 | Kept up |
| | `9105861` | 0.066 | 0.938 | 0 | 10.9 | Kept up |
| | `7dcd574` | 0.069 | 0.938 | 0 | 10.8 | Kept up |
| | `9105861` | 0.068 | 0.938 | 0 | 10.7 | Kept up |
| | `7dcd574` | 0.069 | 0.938 | 0 | 10.8 | Kept up |
| Second | `9105861` | 0.099 | 0.936 | 0 | 10.5 | Fell behind for 4 s |
| | `790405a` | 0.069 | 0.937 | 0 | 11.2 | Kept up |
| | `9105861` | 0.068 | 0.938 | 0 | 10.6 | Kept up |
| | `790405a` | 0.073 | 0.937 | 0 | 11.0 | Kept up |
| | `9105861` | 13.7 | 0.784 | 11,108 | 9.6 | Fell behind for 45 s |
| | `790405a` | 0.079 | 0.936 | 0 | 10.7 | Fell behind for 3 s |

By the runs that count, the mends cost 1 to 5 ms of wait, 0.001 of quality, and up to 5% of the links' processor time.

## Evenings far from the usual venue

`kestrel-lab sweep --first 20001 --count 150`, simulated, on seeds that had not been played before. The mends are those of `bfd9b8b`.

| | Broke promises 1 to 4, or a rule | Had a steady wait | Went two rungs under fair | Median covered wait p99, s |
|---|---|---|---|---|
| Before | 0 | 15 | 11 | 0.46 |
| After | 0 | 8 | 9 | 0.34 |

Some evenings are worse: [a wire that is slow from the start](bugs.md#found-while-those-were-mended-and-checked), over far paths (N-meter-2), and seed 20142, which had 82 steady waits and has 97.

## Availability and formats

- With one of three controllers away, the restart of another's machine needs `kestrel resume` (D1).
- The protocol went to version 8, and has since gone to 9, so all nodes and clients are upgraded together. Saved data is read as before.
- A script that drains a link with no version must follow a redirect (D4).
- The hall plays the lowest rung for up to 4 s after the origins have stood still (H1).

[The changelog](../CHANGELOG.md) has the rest.
