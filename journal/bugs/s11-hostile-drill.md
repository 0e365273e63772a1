# S11: `make hostile` failed at full size, and could not say whose fault that was

## How it showed

On 32 cores, honest fans waited 2.7 to 4.3 s beside hostile phones, and 0.08 to 0.75 s without them. The machine was 90% busy.

## Cause

The drill played 9,000 seats on any machine, with the hostile phones on the hall's own cores. At 450 seats they take 0.37 cores, and cost the three links 0.34 more. Twenty times that is 14 cores,
on a machine that the honest hall alone more than half fills. In a venue each link has a core to itself, and the busiest took 0.44 at its peak.

## Fix

`kestrel-lab hostile` keeps a fifth of the cores for the hostile phones, in both drills. It plays smaller halls until both keep up, by the drill's usual signs, and the hostile phones have time to spare. It then says which hall that was,
and whether a failure came on a machine that kept up. The costs now show the busiest link, so that an attack that overloads links cannot pass for a small machine.

There are three more tactics: headers of tiny fields ([S1](s1-tiny-fields.md)), slices of empty parts (S3), and a false claim of slow motion ([S12](s12-claimed-slow-motion.md)).
For the second the studio publishes a replay that ends after one part. The judge leaves that replay out, and lets a hostile phone's grant be at any speed.

| On 4 cores of a machine that had other work | `wait_p99_s`, without and with | Bitrate kept | Verdict |
|---|---|---|---|
| 900 seats, twice | | | Given up: the cores were full |
| 450 seats | 0.060, 0.077 | 98.2% | Failed, since the judge did not yet allow for the claim of slow motion |
| 450 seats | 0.054, 0.058 | 98.1% | Holds |
| 450 seats, the three new tactics alone | 0.127, 0.179 | 99.6% | Not settled: the crowd was held up, in the honest drill too |

An independent check ran it once on 32 idle cores, 26 for the hall and 6 for the hostile phones:

| Hall | `wait_p99_s`, without and with | Bitrate kept | Verdict |
|---|---|---|---|
| 9,000 seats | | | Given up: the cores were 98% busy at the peak, and 5.5% of delayed packets were late |
| 6,300 seats | | | Given up: 5.0% of delayed packets were late |
| 4,500 seats on 30 links | 0.046, 0.057 | 97.9% | Holds, with no stall over 0.19 s. The cores were 77% busy at the peak |

The busiest link took 0.46 cores there, and 0.84 at its peak, against 0.20 and 0.23 without the attack. The full hall is still not settled.

## Cost

A machine now plays a smaller hall than it was asked to before.

## Tests

`TestHostilePhonesAreJudgedInAHallThatFits`, and `make hostile` itself.
