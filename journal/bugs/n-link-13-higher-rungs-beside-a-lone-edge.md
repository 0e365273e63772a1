# N-link-13: a sender keeps its higher rungs beside an edge that it cannot hear

**Found by** [a review](../second-review-of-v0.5.3.md) of [the proof](../bytes-beyond-a-partition.md) for N-link-1. In that bug's marked test each side needed only 48% of the link, so the proof did not cover it. The test now has this id, and N-link-1 has one that the proof covers.

**Cause.** A sender takes a silent edge for dead, and fills the link.

**Tried.** The commit "link: try holding an edge that hears no other to the lowest rung, with no bursts" gave that edge 1.1 times its phones' lowest rung. The most in 2 s fell from 1.90 to 1.51 times the link, where 1.25 is allowed.
It was taken out: it keeps no promise, and leaves the fans of a last server almost nothing to refill their buffers with.

**A limit.** The rest is the sender's. It would have to keep to the lowest rung whenever any edge is silent, since it cannot know the size of the crowd there. One dead server would then break promise 5 for every fan whose fair rung is the third or higher.
Going down by only one rung might pass this test, but would use up all that promise 5 allows. That was not built.

**Test.** `TestBothSidesOfAFullPartitionAreServedAndOnlyOneHasGrants`
