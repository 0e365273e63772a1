# H11: a stock player hung for 6 s when the controllers went, and an overloaded link refused it

## How it showed

A request that was accepted just before the plan expired got no bytes, and was cut off after 6 s. On a link that served only the lowest rung, a led player got 403,
which ends a viewing that has one variant.

## Cause

The link held back the first part of a higher rung, as it does for a phone. A phone then asks again at the lowest, but a player can only wait. And the link picked a led player's
rung by the grant alone, and then refused its own pick.

## Fix

Both promise 4 and the player are served. If the plan expires before the first byte of a led segment is sent, the link lowers that segment to the lowest rung.
It finishes the segment as accepted if the player picked the rung, or if another request already counts on it. A link that serves only the lowest rung leads players to that.

## Cost

The headers of a whole segment go out at once, for ffmpeg's sake. If the segment is then lowered, their `br` is too high. A part's is always right.

## Tests

`TestADownloadThatWasAcceptedOutlastsThePlan` and `TestAnOverloadedLinkLeadsAStockPlayerToTheLowestRung` in virtual time. On real nodes,
`TestALedPlayerIsNotLeftHangingWhenThePlanExpires` and `TestAStockPlayersSegmentIsFinishedWhenTheControllersGo`.

## Attacked

An independent review read the lowering for a way to mix rungs within one player's segment, and found none.
`TestADownloadThatWasAcceptedOutlastsThePlan` fails if every download is held to the plan.
