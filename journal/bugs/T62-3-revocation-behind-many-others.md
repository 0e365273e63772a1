# T62-3: a returning controller's only copy of a revocation was dropped behind 512 others

An independent test put two controllers back to old images while the third was off, and revoked 520 tickets. The third returned, and its revocation was gone.

**Cause.** A list remembers 512 calls. Any that it had forgotten might have been that ticket's undo.

**Fix.** It also keeps the date of the last undo that it has forgotten. A revocation after that stands.

**What is left.** If such an undo, of any ticket, is later than the revocation, that is still dropped. It looks just like a controller that has been off while its ticket was undone, and to keep it would bring undone revocations back in ordinary use. Only a list that never forgets an undo could tell them apart. It takes a loss of most of the store, with no witnesses. `TestAForgottenUndoHidesNoRevocationOfAnotherLine`

**Cost.** A controller that was long off can bring back the expired revocation of a ticket from open doors, until the next call.

**Test.** `TestManyLaterRevocationsHideNoneOfAnotherLine`
