# T18-1, T18-2 and T16-3: slow motion counted as a stall, fades that nobody reports, and an overfull radio

All were found by testers.

**T18-1, mended.** The page's speed button slows what the player already has. The report counted the added time as a stall: 10 s at quarter speed. When the page says for how long it can play on, that now counts as played. `TestSlowingDownIsNoWait`

**T18-2, mended.** Three fans of ten fall from 100 to 12 Mbit/s, and the Wi-Fi does not say so. Drilled, about 53 segments were then two rungs under fair, and 85 to 101 since [the turns on radios](../turns-on-radios.md), so **those made it worse**.
We blamed the learner's bound by the access point's word, which never aged. It now holds for 15 s (`TestAnOldWordDoesNotHoldARateUp`), but that was a wrong guess: the drill still had 98.
The simulation has 44, with or without that, and 43 to 58 with no lead, no narrowing, no bound by the feed, or four times the drift. The learner could follow only a drift: see [the cause and the mend](../jumps-in-rates.md). `TestFansWhoFadeUnreportedLeaveTheOthersFair`

**T16-3, open on radios.** With 36 fans, and a sender that cannot reach some, 30 played on 27 places, and stalled for up to 0.6 s. Real processes had no stall without the cut. The simulated test has them without it too,
so it may show a second cause. `TestGuestsOnAnOverfullRadioStallNoWatcher`

That second cause is mended: a radio gave places up to 99% of its time, and now keeps a wire's reserve from newcomers whom promise 5 does not cover. `TestARadioCarriesAllThePlacesThatItGives`

The first is that loans go by a radio's wire. So a guest takes an equal half of the time, and the sender takes that for other traffic, which the plan then counts twice. Two tries failed, at 396 stalls before.
Adding the guests' time to the usual time kept every place, but gave 556. Also reckoning loans and the fifth slot in airtime gave 383: the guest then sent in bursts, and its loan swung to nothing.
