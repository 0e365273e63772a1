# N-check-1: a live viewing stays 7 s behind the camera after an outage

## How it showed

The encoders were cut from both origins for 9 s, in a hall whose links were full. Most phones then played 7.3 s behind the camera for 9 to 18 s, and three of 24 still did after 35 s.
After several short restarts of both origins, half of them were over 5.6 s behind.

## Cause

The encoder sends its backlog oldest first, and a stalled phone resumes on the first segment that comes. That is just too near the camera for it to skip (`belongsAt`). A viewing plays faster only
while it has half of its aim in hand, and on a full link it gets no more than its bitrate, so it never has.

## Fix

A live viewing [moves without a stall](h15-far-behind.md) once it is 2 s behind its aim, where the limit was 4 s.

That left viewings up to 2 s behind their aim: in three runs of the real processes, the furthest of 60 phones was 5.4 s behind the camera 22 s after the pictures returned. So one that is over 1 s beyond the
venue's setting, and for five segments has had too little in hand to play faster, now leaves out the end of a segment (`trim`, in `viewing.go`). It decides that as it chooses the segment, and never fetches those parts. So it needs no
spare capacity and causes no stall, as a skip at the playhead would.

## Cost

Such a viewing skips some picture, and picture that no stall accounts for counts as waiting. So it returns to its aim only as far as stalls have put it back, and otherwise to 1 s beyond the venue's setting.
Always returning to the aim was tried: in a full hall with heavy scenes, the slowest 1% then waited 1.7 s, against 0.6 s.

## Tests

`TestAViewingThatCannotCatchUpReturnsToTheCamera`, `TestAViewingOnAFullPathSettlesAtItsAimAfterAStall` and `TestAViewingOnAFullPathSettlesAtItsAimAfterATap` in virtual time. With real processes, `TestLiveViewingsReturnToTheCameraAfterTheEncodersBacklog`, and the nights `Hole` and `BothOrigins` with seed 31337.

## Attacked

An independent review found that the cut could itself break promise 5. A viewing that began far back, and had never stalled, left out up to 1.2 s at once (wild night 133 with 24 seats; `TestReturningToTheAimIsNoWaitOfASecond`).
The drill's judge counted that in the viewing's wait but not in promise 5, and the nights' judge not at all. Both now do, as the witness did.
A viewing now leaves out at most two parts of a segment beyond its stalls, and no longer rounds up what its stalls have earned. So it can take a few segments longer to return.

A second review found [N-phone-30](n-phone-30-picture-left-out-wrongly.md), and that the shared vectors never reached the cut. They now have calm evenings that do.
With a build that cut every other segment, by 1 to 9 parts, Chromium played a replay with sound in one buffered range, with no underrun. Through the gateway, ffmpeg decoded 600 frames on end with no complaint.
A seek, a pause's end and a change of speed each open a new viewing, which has no cut.

Another found that the cut made [ordinary evenings wait longer](n-plan-3-picture-left-out-on-busy-links.md). A viewing whose paths have room now plays faster instead.
