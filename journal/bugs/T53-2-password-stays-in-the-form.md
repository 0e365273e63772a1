# T53-2: after a sign-out the console's form still held the password

An independent test typed the password while the form was shown for an outage. The form then hid itself, and at the next sign-out one click signed in again.

**Cause.** Only a successful submit emptied the form. Since [N-desk-13](n-desk-13-tab-stays-signed-out.md) it also goes by itself.

**Fix.** Whatever hides it empties it.

**Test.** `TestAConsoleFollowsAnotherTabsSignIn`
