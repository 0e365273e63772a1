# S4: one stolen link hung the origins and other links, and filled their memory

## How it showed

A flood of fetches for a part with no bytes stalled fans who did not reach the thief. It could have any link fetch any segment, and a part in a padded frame kept 2 MB alive.

## Cause

A connection's queue was bounded in bytes but not in count, and was sorted under a lock for every write. A link served whoever asked. A part pointed into its frame.

## Fix

- A queue has at most 8,192 parts and is kept in order. A node reads 2,000 requests a second of each other node, and an origin lists what it holds once for each connection.
- A link serves only the links below it, each only its stripe, and each can have at most eight screens at the top rung fetched.
- A part is copied out of a frame that has anything else in it.
- Headers and the number of connections are bounded [on every port](../../docs/protocol.md#limits).

## Cost

An honest link that is refused goes to the origins. That happens for a moment when links have different venue files.

## Attacked

An independent review ran 60 links with six cameras at every rung of the full ladder, in virtual time. The origins sent their two copies and no more, so the allowance refused no honest link.
A link that it does refuse now counts as an orphan at the origins.

## Tests

`TestAStolenLinksFetchesHoldUpNobodyElse`, `TestAStolenLinkCannotStallFansWhoDoNotReachIt`, `TestALinkFetchesNothingForALinkThatIsNotBelowIt`, `TestALinkBelowCanHaveOnlySoMuchFetched`,
`TestAParentCannotMakeALinkHoldMoreThanItCounts` and `TestAStolenLinkCannotFillAnotherNodesMemory`.
