# N-supply-7: a badly overloaded link tells late of a leader that it has lost

## How it showed

This is what is left of [N-supply-4](n-supply-4-overloaded-links-keep-a-useless-leader.md). In virtual time, a link with ticks of 100 ms said that plans were overdue 4.7 s after the last. Another controller is to
lead within 2 s. It matters only if the leader is cut from such links and still reaches the store, since the standbys see for themselves when its plans stop.

## Cause

A link counted at most 16 ms of each tick as waiting (`Link.awaited`), since a plan may lie unread for the rest.

## Fix

The link had the signal that it needed, and threw it away: every controller answers each batch with `Heard`. A link that has read that answer has also had the time to read any plan that came before the batch. So the
time until that batch now counts in full. With ticks of 100 ms it tells in its third batch, within 1.6 s.

A gap of over 750 ms between two batches still does not count, since the leader may then rightly be waiting for the link. A link with ticks that long is [N-supply-3](n-supply-3-hardly-any-processor-time.md)'s.

## Cost

The link takes its lock once more for each controller in each slot. Nothing changes on the wire.

## Tests

`TestACrawlingLinkTellsOfALostLeaderBeforeItsGrantsExpire`. Its link now sends its batches when they are due and reads the answers, and has 1.75 s where it had 2. Without answers
its inputs were those of `TestALinkThatCouldNotReadItsPlansDoesNotBlameTheLeader`, which asks for silence. `TestAnAnswerDoesNotMakeALinkThatWasStoppedBlameTheLeader` holds the other side.

## Attacked

An independent review looked for needless epochs. In 84 simulated squeezes, steady or in bursts of 1.5 s, the fix changed neither the number of epochs nor that of stalls.
`TestAnswersDoNotMakeACrawlingLinkBlameALeaderWhosePlansCome` now covers ticks of 50 to 700 ms. Real processes were not tried.

The old test was wrong: its link sent no batch and read no answer, so it could not be told from one whose plans lie unread. The new one has less time, and fails without the fix.
