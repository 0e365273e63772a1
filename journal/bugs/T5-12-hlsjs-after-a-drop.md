# T5-12: hls.js stopped for good after a camera dropped

Found by a tester. [W13](W13-short-segments.md) gave a camera's short segment its true duration, but its ten listed parts and the next time stamps still said 2 s.

**Mend.** Where parts are listed, a segment lasts 2 s and the missing parts are gaps. hls.js then plays on within 3 s.

**Tests.** `TestBugACamerasSegmentLastsAsLongAsItsListedParts`. It replaces the case of `TestBugAPlaylistStatesTrueDurations` that pinned the fault.
