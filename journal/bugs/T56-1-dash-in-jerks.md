# T56-1: DASH with a long window came in jerks

A tester found it, on busy cores. With a window of 15, segments of 2 s were listed up to 3.8 s apart. It was a cost of [the mend of T53-5](T53-5-dash-goes-back.md).

**Cause.** ffmpeg goes back over a live manifest's window again and again, and decodes it before the next new picture.

**Mend.** The encoder reads the templates itself, and gives ffmpeg a recording with no end, on loopback, each of whose segments comes when it has appeared (`playlist/relay.go`). ffmpeg reads a recording once, in order. Only the first representation of pictures is fetched.
Two more errors went with it. A segment of sound that appeared before the pictures' passed for theirs, and sound that stopped held the pictures up.

With a window of 15, the 37 segments of each track were then fetched once each, and dated 0.10 s late.

**Cost.** A listener on loopback, behind a random path. ffmpeg now uses no proxy for 127.0.0.1. A `SegmentList`, or a server with irregular HTTP, is still left to ffmpeg.

`TestLiveDASHIsFetchedOnlyOnce`, `TestDASHIsDatedByItsPicturesAndRelayedInOrder`, `TestDASHPlaysWhileItsSoundIsAway`

## What the mend broke

A tester found these. The first was no better before.

- **T64-1.** With no timeline, a segment that never appeared was waited for until the camera was off the air. Those whose time has come are now asked for too. `TestDASHWithNoTimelineGoesOnPastLostSegments`
- **T64-2.** A password in a `BaseURL` was dropped, so nothing played. It is now used. `TestASegmentsOwnPasswordIsUsed`
- **T64-3.** A bare `%` in a segment's name is no URL, so nothing played. Such a manifest is left to ffmpeg again. `TestDASHWhoseAddressesAreNoURLsIsLeftToFfmpeg`
- **T64-4.** With no timeline, the files of a packager's earlier run passed for new segments, and took the camera off the air. One that was stored before its period began no longer counts. That takes a `Last-Modified`, and one more request for each segment. `TestAnEarlierRunsSegmentsAreNotTakenForNew`
- **T64-5.** A server that failed for 3 s cost 4 s of video. Unless it denies the segment, that is now asked for again for 4 s. `TestASegmentOutlastsAShortOutageOfItsServer`
- **T64-6.** Those files also played as live once the packager had died, which the same mend ends. That failed for a server with no `Last-Modified`. So a segment now counts only once the server has something else under its name than at first, which also replaces the rules of T64-4 and T64-7. `TestLeftoversAreNeverRelayedWhereverTheyEnd`, `TestAnEarlierRunsSegmentsAreKnownThoughTheServerTellsNoTimes`
- **T64-7.** That mend took every segment for an earlier run's if the server's `Last-Modified` was a constant, so nothing played. A time of 1970 now counts as none, and so does one that is as old as the manifest's, if that too is before the period. `TestDASHPlaysThoughItsServersTimesAreWrong`
