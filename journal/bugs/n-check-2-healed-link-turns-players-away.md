# N-check-2: a link whose backhaul was well again turned stock players away for up to a minute

## How it showed

A link lost its backhaul more than once in a minute. When it was well again, its stock players were answered "waiting for capacity" for 5 to over 16 s.

## Cause

It came with the mend of H4. A link went on saying that it was unsupplied for four times as long after each relapse, up to 64 s, even if it was only deaf and now heard the origins.
The leader drained it meanwhile, and a viewer with no other link was told to wait.

## Fix

Hearing an origin ends deafness at once, with no wait that grows. And the leader no longer drains an unsupplied link, but sets it aside: a viewer's path to it counts as down only if that viewer has a path to
a link that is supplied. So a stock player, or a phone with one link, keeps its grant and plays as soon as video comes, also while a link whose backhaul was slow waits to try again.

## Cost

A `Table` has one more flag, so that the link steers stock players to its neighbours. A fan whose other links are full waits for as long as the link is set aside, which after three slow spells can be 64 s after the last.

## Tests

`TestAStockPlayerPlaysOnceItsLinkHearsTheOriginsAgain` has real processes. In virtual time: `TestALinkIsSuppliedOnceItHearsAnOriginHoweverOftenItWasDeaf` and `TestALinkThatIsSetAsideKeepsOnlyTheViewersWhoHaveNoOther`.
