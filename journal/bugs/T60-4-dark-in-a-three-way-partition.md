# T60-4: phones stayed dark in a three-way partition

Found by a tester. With three servers all cut apart, and the camera at only one, some phones were dark for 8 to 15 s, in 4 runs of 10.

**Causes.** Both strike a path whose own edge hears no origin, while there are no plans.

- It had been asking the other edges for plans. If a dial was under way when its own edge lost the video, that round went on, and ended in a pause of 10 s.
- A standby at an edge that is cut off from the camera is not changed over to. It is told of plans only once, so if it had opened while they were fresh, it was kept for good.

**Fix.** The loss of the video always begins a new round, and a standby that is passed over gives way to the next edge until all have been asked.

**Cost.** Such a path makes one more round of dials.

**Test.** `TestAPhoneFindsTheOnlyEdgeWithVideoAmongThreeThatAreApart`. Five of its 240 cases stalled for 11 s or more. Of 1,500, none now stalls for over 6 s.
