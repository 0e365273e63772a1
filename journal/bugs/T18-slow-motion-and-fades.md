# T18-1, T18-2 and T16-3: slow motion counted as a stall, fades that nobody reports, and an overfull radio

All were found by testers.

**T18-1, mended.** The page's speed button slows what the player already has. The report counted the added time as a stall: 10 s at quarter speed. When the page says for how long it can play on, that now counts as played. `TestBugSlowingDownIsNoWait`

**T18-2, mended.** Three fans of ten fall from 100 to 12 Mbit/s, and the Wi-Fi does not say so. Drilled, about 53 segments were then two rungs under fair, and 85 to 101 since [the turns on radios](../turns-on-radios.md), so **those made it worse**.
We blamed the learner's bound by the access point's word, which never aged. It now holds for 15 s (`TestBugAnOldWordDoesNotHoldARateUp`), but that was a wrong guess: the drill still had 98.
The simulation has 44, with or without that, and 43 to 58 with no lead, no narrowing, no bound by the feed, or four times the drift. The learner could follow only a drift: see [the cause and the mend](../jumps-in-rates.md). `TestBugFansWhoFadeUnreportedLeaveTheOthersFair`

**T16-3, open on radios.** With 36 fans, and a sender that cannot reach some, 30 played on 27 places, and stalled for up to 0.6 s. Real processes had no stall without the cut. The simulated test has them without it too,
so it may show a second cause. `TestBugGuestsOnAnOverfullRadioStallNoWatcher`
