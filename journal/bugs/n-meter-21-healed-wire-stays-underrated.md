# N-meter-21: a wire that had healed stayed underrated for 30 s

Found by an independent sweep of ordinary evenings (`any-night` 31068): 21 segments were two rungs under fair, 21 s after a silent sag had ended. It showed from [N-meter-19](n-meter-19-standing-queue.md) on, though the rules behind it are older.

**Cause.** The estimate of a slow wire rose when more than that arrived, or after 3.5 s in which it was nearly idle or nearly full. But the plan books only the estimate, and a light picture uses two thirds of that, which is neither.
Under loss, each measurement near the estimate also began the 3.5 s again. So nothing showed a limit, and nothing raised it.

**Fix.** Once a wire has delivered a quarter more than when it was last full, its estimate grows by half every 2 s, until its paths starve or it is found full.

| Small halls with one deep sag, a third of which heal only in part | Broken, of 60 | Covered wait p99, s | Quality |
|---|---|---|---|
| Before | 1 | 0.427 | 0.811 |
| Growing by half after each 3.5 s without a rise | 1 | 0.429 | 0.817 |
| **Growing every 2 s** | 0 | 0.435 | 0.822 |

That one hall broke on 8 networks of 8, and now on none. Seed 31068 holds.

**Cost.** A wire that has healed only in part is overbooked, by up to half, until it is found full again.

**Test.** `TestAWireThatHealsInALightSceneIsSoonBookedAgain`.
