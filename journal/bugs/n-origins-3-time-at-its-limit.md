# N-origins-3: a stolen origin key could stop every camera, beyond the cure of new keys

## How it showed

In a review of [the origins' time](n-phone-10-old-footage-goes-on.md), and then in tests of an origin and of a link.

## Cause

Origins caught up with no time over a fixed limit, but links and phones kept any. A thief who had put the origins at that limit had them run past it, also under their new key. Links saved those statements. After the restart that ends
the steps after a theft, origins could not catch up with them, and every phone would have taken every camera for old. With a ticket, the thief could also hand a link a time beyond the limit, to the same effect.

## Fix

The limit is counted from the wall clock, so it moves on, and an origin that is shown more goes as far as the limit. All that origins sign is thus within each other's reach. A link takes nothing beyond the limit from a phone or from its disk.

## Cost

The time stays where the thief has put it, which does no harm. There, origins agree only as well as their wall clocks do. A phone that has itself been shown a time beyond the limit plays no camera until it starts again,
and a stolen origin that is still connected can give links one until its key is dropped.

## Tests

`TestOriginsShareTheirTimeAfterAThiefHasPushedItToTheLimit` and `TestALinkTakesNoTimeThatOriginsCannotReach`.
