# S3: one ticket took half a link with pieces that had no video

## How it showed

A ticket wished again and again for every other slice of the empty parts at a replay's end. Honest fans got a third of their video.

## Cause

A viewer's account was charged for video alone. Each piece also has a signed header, and the headers of a frame and a packet.

## Fix

Every piece is charged for those too, as if it had a packet of its own.

## Cost

An honest viewer at the lowest rung is charged 1 to 2% more, out of a headroom of 25%.

## Tests

`TestPartsWithNoBytesEarnATicketNoMoreOfTheWire`.

## Attacked

An independent review read the charge for pieces that escape it, and found none within a ticket's entitlement. The test fails with the charge taken out.
