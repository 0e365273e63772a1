# A hang-up put all of a camera in doubt, and the built page showed no doubt

A run of [the redesign](../capture-times.md) on real processes found both, which its unit tests had missed.

- When a camera hangs up, ffmpeg gives up the 0.2 s that it held. Those parts came earlier than any before them, and so seemed to prove all the camera's dates late. They now count as no earlier than their date, by up to 0.5 s. `TestTheFlushAtAHangUpPutsNoDateInDoubt`
- The page's build shortened the name `fromMs`, which the list of feeds now uses. `TestThePageSaysThatADoubtedAngleMayBeOutOfStep`
