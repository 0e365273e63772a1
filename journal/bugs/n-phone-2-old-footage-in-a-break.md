# N-phone-2: a stolen link filled a camera's break with old footage

## How it showed

The camera was away for 25 s. Beside an honest link, a liar showed twelve segments of an old take as live.

## Cause

The name passed to any take that moved on while its holder had stood still for 6 s. That is for origins that give a new take too low an order, but a liar can make an old take move on by showing its statements in turn.

## Fix

This has since been replaced by [a time in each statement](n-phone-10-old-footage-goes-on.md), which has none of its cost.

Such a take gets the name only once every link that has spoken of the feed names it. An honest link objects by naming another take, or by lacking the viewing's.

## Cost

Where that rule is needed, a link that lies or is cut off from the origins can now hold a viewing up. It is needed if origins lose everything while their clocks are set back, or if the name goes back to an encoder whose origin never heard of the later one.

## Tests

`TestOldFootageFillsNoBreakBesideAnHonestLink`.

## Attacked

An independent review found that [a short loss of the honest link](n-phone-10-old-footage-goes-on.md) still let a liar fill the break. The cost above was [N-phone-8](n-phone-8-one-link-holds-the-name.md). Both have since been mended.
