# N-phone-74: a later segment is recorded as asked for at the tap

**This is open.** Wild night 940480 breaks the judge's rule that a segment is asked for at most 2 s before its filming, on 1 network of 12. So does `f23da6c`, on another of those 12.

A fan taps at 59.6 s, and starts at segment 33. Segment 35 is then recorded with the tap's time and grant. The video is right, and only that record is wrong.

The likely cause was read from the code, and not traced. `fetch.Buffer` dates a segment by the tap if its link says that the viewing starts there. A link that hears the tap 4 s late says so of a later segment.

No mend has been tried. `TestBugOnlyATapsFirstSegmentsAreDatedByIt` is expected to fail.
