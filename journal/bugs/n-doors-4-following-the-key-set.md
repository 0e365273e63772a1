# N-doors-4. An edge lost track of `doors.jwks`

**Found by** independent tests of the disks and of the doors, and a reading against the standards. A hung disk stopped all fetches. A new URL threw every fan out. A set with no usable key passed for a good fetch, and `nbf` had no leeway.

**Cause.** The set was saved in the loop that fetched it, and a new URL began with no keys.

**Mend.** Saving has its own goroutine. Keys stand until a URL has answered, so moving away from a compromised URL to one that fails does not end them: emptying `jwks` does. A set with no usable key still ends the old keys, since it lacks them, and is reported.

`TestKeysAreFollowedWhileTheDiskHangs`, `TestKeysStandUntilANewURLHasAnswered`, `TestASetWithNoUsableKeyIsReportedAsFailing`, `TestATicketThatHasJustBeenIssuedIsGoodAtAnEdgeWhoseClockIsBehind`
