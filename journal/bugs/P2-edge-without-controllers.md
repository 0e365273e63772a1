# P2: fans stayed at an edge that had lost the controllers and the origins

Found by a tester, with real processes. A phone looked for another edge only if it had no other, or if another of its paths heard plans. A dead second path met
neither condition. And a standby stayed at the old backup, though that had lost the controllers too.

One path of each phone now always looks, at every edge in turn. After one round it dials only every 10 s, since most likely there are no controllers at all.

The same tester then found that with no controllers at all, a phone stayed at an edge that had lost the origins. Such an edge asks to be left, which only a plan
used to heed. The phone now looks again at once, and goes to any edge that does not ask the same.

Tests: `TestWithNoControllersAPhoneLeavesAnEdgeThatHasLostTheOrigins`, `TestAPhoneFindsTheOneEdgeThatHasTheControllers`, `TestWithNoControllersAPhoneSeldomLooksForThem`.
