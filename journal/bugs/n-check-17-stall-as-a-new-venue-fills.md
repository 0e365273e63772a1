# N-check-17: a fan stalled for 38 ms as a new venue filled

**This is open.**

## How it showed

In one run of `make test-install`, on four cores of a busy machine, `TestUpgrade` failed: one of its 120 fans had stalled once, for 38 ms. The test allows no stall. Promise 5 allows a second.

## Cause

Not traced, but it was not the upgrade. The stall ended 1.1 s after the playbook had installed the venue, before the second part of a segment, and 23 s before the first node was stopped.
All the fans connect and tap in that second. The nodes logged nothing then.

The likeliest cause is a want of processor time: 120 phones in one process shake hands with two links each, on the cores that also run the nodes and the encoder. The logs cannot show that.

## What was tried

No fix. The four other tests of that run which have fans begin in the same way, and passed. So did one run of the test below.

## Cost

None.

## Tests

`TestFansWhoFillANewVenueAtOnceDoNotStall` is marked as a test that may fail. Only `make test-install` runs it. `TestUpgrade` and the others are as they were, so this can still fail them.
