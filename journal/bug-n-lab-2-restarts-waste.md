# N-lab-2: under loss, a phone threw away most of a segment to save a little

## How it showed

`TestLossCostsRoundTripsAndNoCollapse` passed by the luck of its network. On 2 of 40 others, over 5% of the bytes were wasted.

## Cause

A late part has the phone choose again, and it began again whenever the lower rung took fewer bytes than going on, however few. On the network that was traced, such restarts were over a quarter of the waste,
and two of them threw away 1.0 and 1.3 MB with about a second in hand. The rest is parts that are rescued and then come twice.

## Fix

While it has picture in hand, a phone begins again only if that saves at least what it throws away (`better`, in `rung.go`).

## Cost

None that stood out of the noise. With [N-lab-1](bug-n-lab-1-fallen-grant.md), 10 of 150 small wild nights broke promise 5, as 10 did before. Steady waits went from 14 to 13, and needless low segments from 26 to 19.
The margin stays thin: the evening wastes 4.05% on average, where it wasted 4.19%.

## Tests

`TestBugASegmentThatIsHalfInHandIsNotThrownAwayToSaveLess`. The lossy evening now plays four networks with its limits unchanged, and held on all of 64, with 4.8% and 1.42 s at most.
