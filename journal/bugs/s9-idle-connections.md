# S9: idle connections locked out the console, the metrics and cameras

## How it showed

256 idle connections from one address kept a link from being drained. 64 did the same to `/metrics`, and to a camera. 64 long headers filled a node by its `ops` port.

## Cause

These ports counted connections, and made the next caller wait when they were full. The ports between nodes did not count them at all.

## Fix

Every port now does as a link's public port did, with the same code (`inbound.Places`): it closes the oldest connection of the address that has the most. A connection that shows a certificate, a password or a key
leaves those places, and a link may have four. A handshake may take 16 kB, and an address may begin 200 a second. `/metrics` is gathered for one request at a time.
An RTMP caller can no longer have 10 MB set aside before it signs in. For headers, see [S1](s1-tiny-fields.md).

## Cost

None that we could see. A stranger who dials hundreds of times within another caller's handshake, from that caller's address or from hundreds, can still cut it.

## Tests

`TestAStrangerCannotLockOperatorsOut`, `TestAStrangerCannotKeepACameraOffTheAir`, `TestAStrangerCannotFillANodesMemoryByItsOpsPort`, `TestAStrangersWordSetsNoMemoryAside`, `TestAStolenLinkCannotFillAnotherNodesMemory`, and those of `internal/inbound`.

## Attacked

An independent review read the fix, and saw the tests of the console and of cameras fail on a port that refuses the newest caller. It held. Floods from many addresses were not tried.
