# H7: a malformed part of 24 bytes made both origins loop and grow without end

## How it showed

An encoder's part, or its header, had a box whose 64-bit size led back to the start, or a run of four billion frames with no bytes. The call
was never answered, and each retry began another loop. `/healthz` stayed 200.

## Cause

The library that reads MP4 believes sizes and counts. Its own limit on a run's frames looks at the wrong bytes when the box has a 64-bit size.

## Fix

`internal/cmaf/boxes.go` walks the boxes first. Each must lie within the one around it, fragments nest only as they should, and a segment has at most
4,096 frames. Two siblings are closed too: the library parsed any box that it found in a header's user data, which it is no longer shown, and frames
that all named the same bytes were copied once for each when the segment was split.

## Cost

A segment whose last box claims more bytes than it has is now refused, even if that box is only padding.

## Tests

`TestBoxesThatLieAboutTheirSizesAreRefused`, and on a real process `TestAFewMalformedBytesAreRefusedAndDoNotExhaustAnOrigin`.

## Attacked

An independent review found that the fix had moved one case from the origin to the gateway. An origin now accepts a header whatever its user data holds, and the gateway gave that header to the
library as it was. 24 bytes took it past 1.3 GB. It now reads through `cmaf.ReadInit` and `ReadFragments`. `TestTheGatewayIsNotExhaustedByAHeaderThatAnOriginAccepts` shows it.
A reading of the library found no other unbounded path: `keys` boxes, which it parses wherever they are, need bytes for each entry.
