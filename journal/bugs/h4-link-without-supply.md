# H4: a link that had lost the origins stayed in the plan

## How it showed

Fans with a good second link had no picture for up to 17 s in 25. A slow backhaul did the same.

## Cause

A link offered its whole wire once it had heard an origin, whatever it got afterwards. It did not withdraw because every link would have, when the origins were gone.

## Fix

A link whose video comes slower than it plays serves only the lowest rung. One that cannot get even that, or hears no origin, says that it is unsupplied (`core/link/supply.go`). Phones then prefer their other links, which
is harmless if all say so. Only the leader sees all links, so it sets one aside, for the fans who have no other, and only while most are supplied (`core/controller/intake/supply.go`).

## Cost

A batch has one more flag. A link with a slow backhaul tries again after 1, 4, 16 and then every 64 s,
and its fans' parts are late for 2 s each time. While over half of the links are cut off, none is set aside. A long sag of the origins takes the hall to the lowest rung.

## Attacked

An independent review found that the first fix, which drained the link, turned away fans who had no other for up to 64 s after it was well: see [N-check-2](n-check-2-healed-link-turns-players-away.md).

## Tests

`TestFansPlayOnBesideALinkThatHasLostTheOrigins` and `TestFansPlayOnBesideALinkWhoseBackhaulIsSlow` have real processes. In virtual time: `TestALinkThatHearsNoOriginSaysSoAndServesWhatItHolds`,
`TestALinkKnowsWhenItsVideoComesSlowly`, `TestALinkWhoseVideoComesSlowlyGivesWayAndTriesAgainEverLessOften` and `TestLinksThatGetNoVideoAreSetAsideUnlessMostGetNone`.
