# D12: one old disk outranked two good ones after the clocks had been put back

## How it showed

The store was founded again with the clocks an hour back. A copy of one disk from before that was then taken for the best log.

## Cause

Logs were ranked by Raft's term alone, and terms start at the date.

## Fix

A log that lacks the links' signed plan never beats one that has it, and what it says of other disks is ignored. If the logs disagree in that way, a controller that has just started gives the links 3 s to call.

## Cost

Up to 3 s more for a restart of all controllers while no link calls, and only if the best log lacks a plan that another has. If no link calls in that time the old disk still wins.

## Tests

`TestOneOldDiskNeverOutranksTheNewestPlanWhateverTheClockSaid`.

## Attacked

An independent review read the fix and found no way round it. Its tests fail with the fix taken out.
