# T9-1: the backup lacked the RADIUS secret

Found by a tester.

**Cause.** It was only in the locator's folder, and the manual saves `authority`. After a restore `init` made another, and the locator answered no access point.

**Mend.** Each `init` copies it to the authority, and back if the locator's folder has none. At first the authority's copy won, which overwrote a secret that an operator had put in the locator's folder. The locator's tests showed that.

**Test.** `TestABackupOfTheAuthorityHasTheRadiusSecret`.
