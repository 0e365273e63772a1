# N-check-1: a live viewing stays 7 s behind the camera after an outage

## How it showed

The encoders were cut from both origins for 9 s, in a hall whose links were full. Most phones then played 7.3 s behind the camera for 9 to 18 s, and three of 24 still did after 35 s.
After several short restarts of both origins, half of them were over 5.6 s behind.

## Cause

The encoder sends its backlog oldest first, and a stalled phone resumes on the first segment that comes. That is just too near the camera for it to skip (`belongsAt`). A viewing plays faster only
while it has half of its aim in hand, and on a full link it gets no more than its bitrate, so it never has.

## Fix

A live viewing [moves without a stall](bug-h15-far-behind.md) once it is 2 s behind its aim, where the limit was 4 s.

## Cost

Such a viewing skips some seconds of picture.

**The rest is open.** On full links a viewing that is under 2 s behind its aim still cannot catch up. In three runs of the real processes, the furthest of 60 phones was 5.4 s behind the camera 22 s after the
pictures returned, and the median 3.5 s. To do better it would have to take a rung less than it is granted, or skip and stall again. Neither was tried.

## Tests

`TestBugAViewingThatCannotCatchUpReturnsToTheCamera` in virtual time. With real processes, `TestBugLiveViewingsReturnToTheCameraAfterTheEncodersBacklog`, and the nights `Hole` and `BothOrigins` with seed 31337.
`TestBugAViewingOnAFullPathSettlesAtItsAimAfterAStall` shows what is open, and is marked as expected to fail.
