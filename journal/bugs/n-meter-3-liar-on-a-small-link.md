# N-meter-3: on a busy link with under 12 viewers, one lying phone lowered its neighbours' ceiling

## How it showed

In a test of the link's core, one phone of seven says that each segment is due at once. The link then tells the others to take less than their grants.

## Cause

Since [F-1](f-1-small-link.md), the slack leaves out a twelfth of the viewers, which on such a link is nobody. A link cannot check a deadline.

## Fix

Such a link works out two ceilings. The viewer with the least in hand is told the one that its own deadline gives, and the others one that leaves that viewer out. So a liar lowers only its own rung.

Leaving one viewer out of the slack was tried first. Five wild nights of small links, on four networks each, went from 4 steady waits to 47. Leaving it out of everybody's ceiling gave 22.
An honest fan who runs dry gains mostly by its own lower rung, which the fix keeps. On eight networks those nights have 2 steady waits with it, and 1 without.

## Cost

One more look along the queue in each review of a small link. A liar still sets the slack that its neighbours hear, and two liars still lower the ceiling.

## Tests

`TestOneLyingPhoneLowersNoCeilingOnASmallLink` and `TestOneLyingPhoneInTwelveLowersNoCeiling`.
