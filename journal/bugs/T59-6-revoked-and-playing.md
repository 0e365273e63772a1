# T59-6. A revocation was confirmed, and the ticket played on

**Found by** an independent test of the operator's tools. The API took a subject with a Windows line end for another one. `kestrel revoke` kept only the last `--ticket`, or the first ticket in one, and an empty one only listed.

**Cause.** Only the command cleaned its subjects, and nothing counted the tickets.

**Mend.** The command and the API read a name in one place. Every `--ticket` counts, and one that is empty or holds several viewers' tickets is an error.

`TestANameIsOneViewerAsItLooksOrAnError`, `TestRevokeTakesEveryTicketThatItIsGiven`
