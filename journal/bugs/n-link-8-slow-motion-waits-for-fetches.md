# N-link-8: slow motion waited for seconds for the link to fetch

Found by the independent check of v0.5.2, as a seek of 2.7 s in `BothOrigins` with seed 845678. An independent record of phones under load also had starts and stalls of 1.6 to 3.7 s at quarter speed, with no fault.

## Cause

A viewer may have its link fetch a segment of its granted rate each slot, and can save up twelve. At quarter speed a segment costs four.

- The link asked for a segment that the origins had lost, or that had left their window, at every review, and charged each try. The segment that the phone then turned to waited 2 s for the allowance. `BothOrigins` failed again at a quarter-speed seek, by 2.1 s, and a scripted link gave 1.99 s.
- A few quick seeks in slow motion use the allowance up too.

The record's own stalls did not come back in one run on the same seed, so that these were their cause is not shown.

## Fix

Further tries for one of a viewer's last segments have a limit of their own. A seek in slow motion that has waited for a part's time begins again at the lowest rung, which costs one fetch.
To raise the allowance was rejected, since no link can check a speed. `BothOrigins` then passed on that seed, in one run.

## Cost

A hostile phone can cause twice as many requests, of which half bring nothing new. A fan who scrubs in slow motion sometimes gets a segment at the lowest rung.

## Tests

`TestTriesForALostSegmentDoNotDelayTheNext`, `TestAFanWhoKeepsSeekingInSlowMotionNeverWaitsASecond`.
