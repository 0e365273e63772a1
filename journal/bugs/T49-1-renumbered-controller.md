# T49-1: a controller that a reload gave another address lost its fellows or its proof (also T49-3)

An independent test of changed addresses found both, before any release had them.

**Causes.** The others judged it by the old certificate of a connection that it kept open. And its note in memory stayed under the old address.

**Fix.** A refusal closes the connection, and the note moves with the address.

**Tests.** `TestAControllerIsHeardUnderAnotherHostOfItsMachine`, `TestAControllerThatAReloadGivesAnotherHostKeepsItsProof`.
