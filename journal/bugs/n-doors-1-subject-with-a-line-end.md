# N-doors-1. `revoke` said Done, and the ticket played

**Found by** an independent test of the operator's tools. Seats from a list with Windows line ends could not be revoked.

**Cause.** `ticket` signed the carriage return, and `revoke` trimmed it, so they named two viewers.

**Mend.** Both read subjects by `trust.Subjects`, which refuses what cannot be typed again. An edge also matches revocations to the trimmed subject, for a venue's own ticketing. Two subjects that differ only in such characters are revoked together.

`TestSubjectsAreReadAsTheyLook`, `TestATicketIsRevokedByItsSubjectAsThatLooks`
