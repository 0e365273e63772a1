# N-security-3: a thief could have a phone pass over the honest link's answer

## How it showed

A stolen link had an origin sign a nonce that the phone had drawn nearly 6 s before, and brought that first. The tap took 2.1 s.

## Cause

The phone read an answer only while its take was in question. The thief's confirmed the take for a tenth of a second, in which the honest link's came.

## Fix

A phone takes any answer that confirms a take and is to a later challenge than the one in hand, whether or not the take is in question just then.

## Cost

One check of a signature, where the links have come to agree before the answer arrives.

## Tests

`TestAnAnswerThatIsAboutToLapseDoesNotDisplaceAFreshOne`.

## Attacked

An independent review read the count of checks, with answers to older challenges and taps, and found no way for a thief to use up the honest link's.
