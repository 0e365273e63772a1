# T19-2, T19-3: cuts that lacked footage with no word

Both were found by a tester.

## T19-2: "the last 16 s" ended up to 2 s before the press

It was the newest whole segments, by design, while the manual said "up to now". An operator's cut now ends with the newest part.
A cut that is sent straight to an origin keeps to whole segments, since programs that cut there count on its length. `TestBugAnOperatorsLastSecondsEndWithTheNewestPicture`

## T19-3: the answer said nothing of an angle that was asked for and unknown

Only the command warned. It is now a lack. A camera of the venue file that has no take and is not asked for is still passed over, or a spare one would put a warning on every cut. `TestBugACutNamesAnAngleThatNoOriginKnows`
