# N-supply-7: a badly overloaded link tells late of a leader that it has lost

## How it showed

This is what is left of [N-supply-4](bug-n-supply-4-overloaded-links-keep-a-useless-leader.md). In virtual time, a link with ticks of 100 ms said that plans were overdue 4.7 s after the last. Another controller is to
lead within 2 s. It matters only if the leader is cut from such links and still reaches the store, since the standbys see for themselves when its plans stop.

## Cause

A link counts at most 16 ms of each tick as waiting (`Link.awaited`), since a plan may lie unread for the rest.

## What was tried

No fix. `TestBugALinkThatCouldNotReadItsPlansDoesNotBlameTheLeader` gives the link's core the same inputs and asks for silence, so no other limit can pass both. The core would have to be told whether
the controllers' connections have been read to their end.

## Cost

None.

## Tests

`TestBugACrawlingLinkTellsOfALostLeaderBeforeItsGrantsExpire` is marked as expected to fail.
