# N-desk-13: a console stays at its form after another tab has signed in

Found by a failure of `TestAGoalOutlivesTheConsolesController` in the full suite. The page showed the form for good, though the browser had a good session.

## Cause

One answer of 401 ended the page's polling. In that test a poll can be under way just as the other tab signs out.

## Fix and cost

The page goes on asking behind the form, twice a second while it is visible.

## Test

`TestAConsoleFollowsAnotherTabsSignIn`
