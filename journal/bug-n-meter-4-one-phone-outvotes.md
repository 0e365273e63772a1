# N-meter-4: one phone can still outvote the probes of neighbours who rest seldom

## How it showed

In a test of the meter alone, one path in twenty acknowledges late and rests often. The others rest once a segment. The wire then seems jammed nearly all the time.

## Cause

[N-meter-1](bug-n-meter-1-wire-slow-from-the-start.md) gives a path one verdict in 125 ms, which is still sixteen times as many as the others have.
A wire that seems jammed loses the guard of [F-A](bug-f-a-standing-crowd.md), and one that was slow is not tried higher while it is idle. The verdicts alone lower no estimate.

## What was tried

It is open, and no fix was built. Counting each viewer once, by its last verdict, should mend it, but changes how soon every sag is seen. What it costs fans was not measured.

## Cost

None.

## Tests

`TestBugOnePhoneCannotOutvoteOthersThatRestOnceASegment`, which is marked as expected to fail.
