# N-lab-2: under loss, a phone threw away most of a segment to save a little

## How it showed

`TestLossCostsRoundTripsAndNoCollapse` passed by the luck of its network. On 2 of 40 others, over 5% of the bytes were wasted.

## Cause

A late part has the phone choose again, and it began again whenever the lower rung took fewer bytes than going on, however few. On the network that was traced, such restarts were over a quarter of the waste,
and two of them threw away 1.0 and 1.3 MB with about a second in hand. The rest is parts that are rescued and then come twice.

## Fix

While it has picture in hand, a phone begins again only if that saves at least what it throws away (`better`, in `rung.go`).

## Cost

None that stood out of the noise. Over eight evenings of 225 seats each, the slowest 1% waited 0.117 s in `herd` against 0.126, and 0.246 s on match night against 0.229. Their waste did not rise.
The margin stays thin: the lossy evening wastes 3.9% on average, where it wasted 4.2%.

## Tests

`TestASegmentThatIsHalfInHandIsNotThrownAwayToSaveLess`. The lossy evening now plays four networks with its limits unchanged, and held on all of 48, with 4.6% and 1.48 s at most.

## Attacked

An independent review looked for stalls from going on too long. In six simulated halls, the only path of each of 40 fans fell from 6 or 10 Mbit/s to between 1 and 2.2, at every point of a segment.
They stalled for 107 s in all with the rule, and 108 s without.
