# MPEG-TS that had lost packets from its middle was published

An attempt at [N-camera-4](n-camera-what-cannot-be-told.md) found it. With 2 s of whole packets gone, a clip was confirmed at its full length, with a frozen picture and then a garbled one.

**Cause.** A loss was known by bytes that give no picture, and here the bytes were gone too.

**Mend.** A step of the stamps of up to 10 s is a loss if the continuity counter of any track or table skips there, and no key frame follows. So joined files, stills and splices still pass. At first only the pictures' counter was read, and one loss in eight passed, since that has four bits and may repeat. Now all must be in step by chance. A capture with such an outage is now refused, with the command that makes it pass.

A loss that ended at a key frame, or lasted over 10 s, still passed for a join. A join is now told by its counters, which all start again. `TestALossIsRefusedThoughAKeyFrameFollowsOrItIsLong`

`TestMPEGTSThatHasLostPacketsFromItsMiddleIsRefused`, `TestALossThatLeavesThePicturesCounterInStepIsRefused`
