# T44-5: a long barcode does not undo its ticket's revocation

Found by an independent test of the operator's tools. For a subject between 2^63 and 2^64, `revoke --undo` said "good again" and the ticket stayed revoked.

## Cause

Such a subject was taken for a viewer's number when typed, and hashed when read from a ticket.

## Fix and cost

Both are read alike. The hashed number from the status still revokes such a ticket apart, and must be undone by that number.

## Test

`TestATicketIsRevokedByAnyOfItsNamesAlsoAsAGuest`
