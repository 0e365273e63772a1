# T19-2, T19-3, T19-9: cuts that lacked footage with no word

All were found by a tester.

## T19-2: "the last 16 s" ended up to 2 s before the press

It was the newest whole segments, by design, while the manual said "up to now". An operator's cut now ends with the newest part.
A cut that is sent straight to an origin keeps to whole segments, since programs that cut there count on its length. `TestAnOperatorsLastSecondsEndWithTheNewestPicture`

## T19-3: the answer said nothing of an angle that was asked for and unknown

Only the command warned. It is now a lack. So is [a camera of the venue file that has no take](n-replays-18-cuts-misstated.md). `TestACutNamesAnAngleThatNoOriginKnows`

## T19-9: an encoder's last parts were never copied

Peers copied only whole seqs, and the last one of an encoder that stops never is. So up to 1.8 s were lost once both origins had restarted, in turn.
Each origin now asks its peers every second for seqs that have stalled. Announcing them would save the asking, but an origin of v0.5.0 would take one for whole.
Readiness does not wait for that copy, which begins as soon as the peer is in touch. `TestAnEncodersLastPartsOutlastRestartsOfBothOriginsInTurn`
