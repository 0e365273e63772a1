# T13-1: a signed-out cookie worked again at a failover

Found by a tester. A controller learned of a sign-out only when that cookie was shown, and with no majority it goes by what it knows. So a standby that had once seen the cookie took it again in any election.

A controller that knows of an open session now reads the sign-outs twice a second. To refuse every session in an election would close the replay desk when it is needed.
A sign-out in the last half second before the majority is lost is still missed until that is back.

`TestASignedOutCookieDoesNotReturnAtAFailover`.
