# N-replays-21: a controller that was cut off held up a cut for 8.6 s

Found by a test of the replay desk.

**Cause.** It tried the origins for a call's whole time, though the desk had other controllers to go through.

**Mend.** If the venue has other controllers, it answers 503 once it has reached no origin for 2 s.

**Cost.** A script must repeat a cut that an outage of 2 to 8 s used to only delay.

`TestACutThatReachesNoOriginIsSoonLeftToAnotherController`
