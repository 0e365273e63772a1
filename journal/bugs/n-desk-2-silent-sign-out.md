# N-desk-2: a sign-out failed in silence

Found by an independent test of the console. With the controller out of reach, Sign out showed nothing, and a reload was still signed in.

## Cause

The error went into the hidden form, and nothing remembered the wish.

## Fix and cost

The page hides itself at once, says that it is not signed out yet, and keeps trying, also after a reload. Nobody can sign in on that browser until the old session has ended.

## Test

`TestASignOutIsSeenThrough`
