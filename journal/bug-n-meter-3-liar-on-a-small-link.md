# N-meter-3: on a busy link with under 12 viewers, one lying phone lowers its neighbours' ceiling

## How it showed

In a test of the link's core, one phone of seven says that each segment is due at once. The link then tells the others to take less than their grants.

## Cause

Since [F-1](bug-f-1-small-link.md), the slack leaves out a twelfth of the viewers, which on such a link is nobody. A link cannot check a deadline.

## What was tried

It is open. Leaving out three viewers on any link was F-1, which is worse: it stalled honest fans with no liar there. This costs one rung under the fair one at most. Leaving out just one was not tried.

## Cost

None.

## Tests

`TestBugOneLyingPhoneLowersNoCeilingOnASmallLink`, which is marked as expected to fail. `TestOneLyingPhoneInTwelveLowersNoCeiling` shows where it ends.
