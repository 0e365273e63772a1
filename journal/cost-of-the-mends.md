# What the mends of [the bugs](bugs/README.md) cost

Each bug's file has its own cost. This page has them together, against `9105861`.

## Match night

Drilled at full size with `make bench SEATS=9000`, the two commits in turn, on an otherwise idle virtual machine of 32 cores. `0febb10` is v0.4.0, and `8d3c3c5` lacks its last few mends. `1e185c5` has those before tickets had keys, and `217afed` those before the challenges and the trials of the wire. `790405a` has those up to protocol 8, and `7dcd574` most of those.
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
| Single runs | `56fc8cb` | 1.02 | 0.924 | 162 | 11.0 | Fell behind for 17 s |
| | `34d1b8f` | 3.2 | 0.908 | 2,407 | 10.9 | Fell behind for 34 s |
| | `12e208b` | 0.231 | 0.936 | 0 | 10.9 | Kept up. The wait was picture that phones left out, since mended (N-plan-3) |
| | `184fda9` | 3.7 | 0.897 | 2,736 | 11.3 | Fell behind for 85 s |
| Third | `9105861` | 0.123 | 0.935 | 0 | 10.9 | Kept up, though its host was busy |
| | `217afed` | 0.074 | 0.935 | 0 | 11.3 | Kept up |
| | `9105861` | 0.068 | 0.938 | 0 | 10.8 | Kept up |
| | `217afed` | 0.078 | 0.935 | 0 | 10.9 | Kept up |
| | `9105861` | 0.067 | 0.937 | 0 | 10.5 | Kept up |
| | `217afed` | 0.072 | 0.935 | 0 | 11.0 | Kept up |
| Single run | `cac4ccf` | 0.080 | 0.935 | 0 | 11.3 | Kept up |
| Fourth | `9105861` | 3.2 | 0.911 | 3,199 | 10.8 | Fell behind for 24 s |
| | `1e185c5` | 0.99 | 0.928 | 343 | 11.3 | Fell behind for 10 s |
| | `9105861` | 0.067 | 0.938 | 0 | 10.7 | Kept up |
| | `1e185c5` | 0.078 | 0.935 | 0 | 11.1 | Kept up |
| | `9105861` | 0.066 | 0.939 | 0 | 10.4 | Kept up |
| | `1e185c5` | 0.078 | 0.935 | 0 | 11.0 | Kept up |
| Single runs | `8d3c3c5` | 7.4 | 0.663 | 15,780 | 8.8 | Fell behind for 161 s |
| | `8d3c3c5` | 2.6 | 0.907 | 3,207 | 11.3 | Fell behind for 60 s |
| | `8d3c3c5` | 0.078 | 0.936 | 0 | 11.0 | Kept up |
| Fifth, on an overloaded host | `9105861` | 17.8 | 0.648 | 38,273 | 8.5 | Fell behind for 129 s |
| | `0febb10` | 29.8 | 0.525 | 36,945 | 6.7 | Fell behind for 166 s |
| | `9105861` | 16.2 | 0.510 | 21,579 | 6.6 | Fell behind for 140 s |
| | `0febb10` | 24.3 | 0.512 | 34,767 | 6.7 | Fell behind for 157 s |
| | `9105861` | 7.8 | 0.680 | 10,207 | 8.2 | Fell behind for 103 s |
| | `0febb10` | 3.2 | 0.710 | 3,612 | 9.2 | Fell behind for 139 s |
| Sixth | `9105861` | 2.1 | 0.912 | 1,357 | 10.7 | Fell behind for 24 s |
| | `0febb10` | 0.081 | 0.932 | 1 | 10.9 | Kept up. **It broke promise 5**, with that stall and 12 segments two rungs under fair |
| | `9105861` | 0.069 | 0.937 | 0 | 10.5 | Kept up |
| | `0febb10` | 0.077 | 0.935 | 0 | 10.9 | Kept up |
| | `9105861` | 0.069 | 0.938 | 0 | 11.0 | Kept up |
| | `0febb10` | 0.202 | 0.930 | 0 | 11.6 | Fell behind for 7 s |

By the runs of the sixth set that kept up, the mends cost 10 ms of wait, 0.004 of quality, and 2% of the links' processor time, which earlier sets put at up to 5%. The whole drill takes 4% more, so it falls behind sooner.
The run that broke promise 5 kept no records, and its cause is not known. No other run that kept up has had a stall over 1 s, so one of the last mends may be to blame.

`kestrel-lab hostile --seats 2250` held once each on `311e6cc` and `aca4b0e`, and the machine kept up. Honest fans waited 0.063 and 0.052 s, at 98.7% of their bitrate.

Small halls lose more quality. With 90 seats, drilled once each, `34d1b8f` and `33f990c` had 0.825 and 0.815 on match night, and 0.760 and 0.734 on a lossy night. Simulated, 90 seats lose 0.005 and 0.012. Taking rules out one at a time, about half of that is the early choice of rung when a path idles (F-3), and up to a sixth is `drains`. The rest was not found in the phone.

## Ordinary evenings

A standing crowd, sagging wires and thin paths were each drilled on seeds 54001 to 54003, and the machine kept up. `9105861` broke promise 5 in six of the nine evenings, and v0.4.0 in none. Simulated, v0.4.0 held in all nine too.

Of 600 unseen ordinary evenings, simulated just before the last mends to cameras' dates, one broke promise 5 ([N-plan-16](bugs/n-plan-16-tight-by-a-poorer-link.md)).

Twelve more, 55001 to 55012, were drilled six at a time, which filled the machine. `9105861` broke seven, and v0.4.0 ten, with longer waits on ten of the twelve. So the mends seem to do worse without processor time to spare.
Four at a time, v0.4.0 broke promise 5 in three: 55001 and 55004 with 19 and one segments two rungs under fair, and 55008 with a steady wait of 1.2 s.
Their records were not kept, so neither the causes nor whether the machine kept up are known. `9105861` was not drilled that way.

## Evenings far from the usual venue

`kestrel-lab sweep --first 20001 --count 150`, simulated, on seeds that had not been played before. The mends are those of `bfd9b8b`.

| | Broke promises 1 to 4, or a rule | Had a steady wait | Went two rungs under fair | Median covered wait p99, s |
|---|---|---|---|---|
| Before | 0 | 15 | 11 | 0.46 |
| After | 0 | 8 | 9 | 0.34 |

Later mends were measured on other unseen seeds. The judge of the later commits also counts as a wait any picture that is left out and that no stall accounts for.
"Needlessly" leaves out segments where one rung under fair did not fit in real bytes ([the judge's errors](judge-errors.md)).

| Seeds | Commit | Broke a rule of play | Had a steady wait | Went two rungs under fair | Needlessly | Median covered wait p99, s |
|---|---|---|---|---|---|---|
| 30001 to 30150 | `34d1b8f` | 0 | 14 | 13 | | 0.43 |
| | `1929439` or just before | 0 | 15 | 10 | 8 | 0.35 |
| 30201 to 30600 | `9105861` | 3 | 44 | 29 | | 0.41 |
| | `217afed` | 1 | 19 | 17 | 14 | 0.29 |
| 40001 to 40400 | `217afed` | 0 | 22 | 16 | 13 | 0.33 |
| | `dcc77b1` | 0 | 20 | 17 | 13 | 0.35 |
| | `1e185c5` | 0 | 22 | 20 | 16 | 0.34 |
| 53001 to 53400 | `0febb10` | 0 | 22 | 11 | 5 | 0.31 |

So all the mends together about halve the broken evenings. Those since `34d1b8f` shorten the waits, but hardly change how many evenings break. Those since `217afed` mend silent sags, which few of these evenings have, and show no gain here.
Some evenings are worse for the mends: see N-meter-9, N-phone-34, N-plan-10 and N-plan-14 in [the index](bugs/README.md).

## Availability and formats

- With one of three controllers away, the restart of another's machine needs `kestrel resume` (D1).
- The protocol went to version 8, and has since gone to 9, so all nodes and clients are upgraded together. Saved data is read as before.
- A script that drains a link with no version must follow a redirect (D4).
- Beside a link that is away, a tap on a camera waits for an origin's answer (N-origins-2).
- A stock player that is steered to another link gets only whole segments there (D9).
- A cut waits for up to 10 s if a camera has just come on the air (N-origins-5).
- A link of over 300 Mbit/s has a larger cache by default (N-phone-50).
- A ticket has a key, and links of v0.3.0 refuse it (N-security-5).
- An operator's venue file needs one more line (N-venue-1).
- A camera that drops within 8 s of coming has no marks or other angles for those seconds (N-origins-10), and a change to a camera that has just come waits (N-origins-7).
- A controller's machine that is restored, or under QEMU migrated, counts as restarted (N-controllers-3).
- The hall plays the lowest rung for up to 4 s after the origins have stood still (H1).

[The changelog](../CHANGELOG.md) has the rest.
