# T11-3: `can-stop` counted witnesses that only the stopping controller reached

Found by a tester.

**Cause.** Only the controller that answered called the witnesses. After a yes, every drain could fail.

**Mend.** Before a witness stops, each controller that remains calls them all, and any that it misses is a doubt. This is a question of its own, since an older controller's
contacts name no witness, and would have held up a rolling upgrade. The status still shows only the view of the controller that answers.

**Test.** `TestAWitnessMustBeReachedByTheControllersThatRemain`.
