# S12: the keys' folder was not ignored, and tickets were signed that no link would take

## How it showed

Following the guide in a checkout put `hall/`, with the root keys, within reach of `git add` and `docker build`. With the newest file in `ticket-keys/` deleted, `kestrel ticket` still printed tickets.

## Cause

Neither ignore file listed the folder. Nothing held the signing key against the public ones.

## Fix

Both list it. `kestrel ticket` refuses, and says how to get a new key. `init` still runs, since a venue with its own ticketing system may have removed Kestrel's key on purpose.

## Cost

None.

## Tests

`TestTheKeysFolderIsIgnored`, `TestNoTicketIsSignedThatLinksWouldRefuse`.

## Attacked

An independent review saw the test of tickets fail without the fix, and found no fault in it.
