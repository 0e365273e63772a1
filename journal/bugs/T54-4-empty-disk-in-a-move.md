# T54-4: a controller with an empty disk opened the new store before a move

An independent test emptied one controller's disk during a move, in a venue with no witnesses. That controller led, and answered with no revocations. One that it confirmed was lost, and the edges admitted the earlier ones.

**Cause.** A controller with no copy was taken not to have moved. It did not wait for the others, and on the embedded store did not ask them.

**Fix.** It asks once the store runs, and joins any move that it hears of. Beside an outside store that nobody has led, it waits for another's copy, for all to answer, or for `kestrel resume`. A new venue does not wait.

That first missed a move back to an outside store (T54-11). With no witnesses, it now waits there too while no other controller runs.

**Cost.** In such a venue a lone controller with an empty disk needs `kestrel resume`. Two with empty disks that start before the third are still not held.

**Test.** `TestAControllerWithAnEmptyDiskWaitsForAMove`
