# N-lab-1: a phone went on with a segment that its fallen grant could not bring

## How it showed

`TestJitterFarOverTheLeastRoundTripIsNotTakenForASlowWire` passed by the luck of its network. On 5 of 40 others a fan waited 1.05 to 1.15 s, where 1 s is allowed.

## Cause

In the three that were traced, it was the same early fan, in a hall that was filling. It chose 7 Mbit/s, and within 1.5 s its grant had fallen to 2.4. A phone chose again only once a part was late.
The full links kept up for a while, so none was late until the segment was playing and could not begin again. The fan then stalled for half a second, and left the rest of the segment.

## Fix

A phone also chooses again when its next segment takes half as much again as its grant, no link of its split has room for that rung, and no more than the first part has come (`overreaches`, in `viewing.go`).
Doing so later in a segment was tried: it mended fewer networks, and wasted more under loss.

## Cost

At most a key frame's bytes are thrown away. A grant that falls once a segment is playing can still stall it.

## Tests

`TestBugASegmentThatAFallenGrantCannotBringBeginsAgain`. The evening of jitter now plays four networks with its limits unchanged, and held on all of 64 (`go test ./lab/sim -run Jitter -networks 64`). The longest wait was 0.88 s.
