# X3: new fans opened on a dead camera

Found by the review of v0.4.0. Links listed cameras by name, and said nothing of whether they filmed.

**Mend.** The list follows the venue file, and has `offAir` by the origins' rule. A link already hears of every part with its age, so no
message changed. The directory's newest entry would not do: it is dated by its segment's first part, which would leave a camera 1 s of the 3.

A camera stays listed while it is off the air, since fans can still rewind it, and buttons should not move. Nobody signs the list, and a link
that hears no origin calls every camera off the air. So a page believes that only if both its links say so, and never over a live picture.
A fan stays on a camera that drops, since most drops are short.

**Tests.** `TestACameraIsListedAsOffTheAirWhileItIsSilent`, `TestCamerasAreShownInTheOrderGiven`, `TestTheFirstCameraIsOneThatIsOnTheAir`,
and in Chromium `TestBothPagesTellTheTruthInAFault`.
