# N-lab-1: a phone went on with a segment that its fallen grant could not bring

## How it showed

`TestJitterFarOverTheLeastRoundTripIsNotTakenForASlowWire` passed by the luck of its network. On 5 of 40 others a fan waited 1.05 to 1.15 s, where 1 s is allowed.

## Cause

In the three that were traced, it was the same early fan, in a hall that was filling. It chose 7 Mbit/s, and within 1.5 s its grant had fallen to 2.4. A phone chose again only once a part was late.
The full links kept up for a while, so none was late until the segment was playing and could not begin again. The fan then stalled for half a second, and left the rest of the segment.

## What was tried

The phone also chose again when its next segment took half as much again as its grant, no link of its split had room for that rung, and no more than the first part had come.
With that the evening held on all of 64 networks, and the longest wait was 0.88 s. Doing so later in a segment mended fewer networks, and wasted more under loss.

## Cost

It was undone for its cost on ordinary evenings. These are means of eight of each, with 225 seats.

| | Covered wait p99, s | Waste | Quality |
|---|---|---|---|
| `herd` | 0.117 | 0.32% | 0.865 |
| `herd`, with the mend | 0.135 | 0.37% | 0.868 |
| `match-night` | 0.246 | 0.65% | 0.835 |
| `match-night`, with the mend | 0.233 | 0.74% | 0.839 |

## Fix

The mend of [N-meter-6](n-meter-6-lost-link-skips.md) covers it. That acts only once the buffer is draining, and the segment's end would be given up.

## Tests

`TestASegmentThatAFallenGrantCannotBringBeginsAgain`. The evening of jitter now plays four networks with its limits unchanged. With neither mend it failed on 1 of 48
(`go test ./lab/sim -run Jitter -networks 48`).
