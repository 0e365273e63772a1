# H13: a seek to a replay's end never ended

## How it showed

After a pause in a replay's last moment, the phone waited for ever and kept its share of the plan.

## Cause

It learned a replay's length only from a part's header, and no part lies at the end.

## Fix

The length is in the origin's [statement](s6-lying-link.md). A viewing that is at or past it has ended.

## Cost

None.

## Tests

`TestASeekToTheEndOfAReplayEndsAndGivesItsShareBack`.

## Attacked

An independent review made 352 seeks around and far past a replay's end, with short last segments, slow motion, a liar or a dead link. Each ended.
