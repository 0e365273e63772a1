# T9-6: `can-stop` said yes about a node that one controller did not hear

Found by a tester.

**Cause.** Silence of the others said no, but silence of the node itself said yes: it had no fans, no sole copies and no dependents. The command took the
first console's answer. One cut between two servers was enough to stop the only origin that had a replay.

**Mend.** The answer is that of the first controller that hears the node. It counts as stopped only when every healthy controller has been asked and none does.
To want a yes from all was considered and not built: a controller that is cut off would then refuse its own restart.

**Tests.** `TestAControllerThatDoesNotHearANodeDoesNotSpeakForIt`, `TestCanStopAsksAControllerThatHearsTheOrigin`.
