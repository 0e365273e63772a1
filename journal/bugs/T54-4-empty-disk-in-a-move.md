# T54-4: a controller with an empty disk opened the new store before a move

An independent test emptied one controller's disk during a move, in a venue with no witnesses. That controller led, and answered with no revocations. One that it confirmed was lost, and the edges admitted the earlier ones.

**Cause.** A controller with no copy was taken not to have moved. It did not wait for the others, and on the embedded store did not ask them.

**Fix.** It asks once the store runs, and joins any move that it hears of. Beside an outside store that nobody has led, it waits for another's copy, for all to answer, or for `kestrel resume`. A new venue does not wait.

**What is left.** If it starts alone on an outside store that the venue is returning to, nothing tells it of the move. That is T54-2's case.

**Test.** `TestBugAControllerWithAnEmptyDiskWaitsForAMove`
