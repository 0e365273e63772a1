# N-phone-67: a stock of old statements undid an attested expiry

## How it showed

In the review of [N-phone-64](n-phone-64-old-statement-outdates-expiry.md), with the same thief, in virtual time. Its statuses now name no take. The expired replay played on for all of the 40 s that were tried,
though an origin attested the expiry every 2 s.

## Cause

After an attestation the phone still waited for every link to answer, in case one had a later word, and the thief never answered. Its next statement from before the clocks were set back then outdated the expiry.

## Fix

An attested expiry is final for the viewing, as a withdrawal is. The wait for a later word is gone. It was from when a statement alone could end a viewing.

## Cost

If an origin comes to hold the replay again just after one has attested its expiry, the viewing still ends. A new viewing plays it.

## Tests

`TestAStockOfStatementsUndoesNoAttestedExpiry` fails without the fix. `TestAReplayThatIsHeldAgainPlaysInANewViewing` guards its cost.

## Attacked

An independent review saw the test fail without the fix, and the vectors fail when the TypeScript phone's expiry was not final. By reading, no statement outdates a withdrawal, and only a fresh attestation makes an expiry one.
