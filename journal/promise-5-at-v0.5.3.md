# Where promise 5 stands at v0.5.3

These runs followed the mends of [N-meter-19](bugs/n-meter-19-standing-queue.md), and each was made once. The ordinary and the Wi-Fi evenings are an independent generator's, on new seeds.

| Simulated | Broken | The aim |
|---|---|---|
| Ordinary wired evenings | 0 of 87 | None of 600. At v0.5.2 it was 3 of 200, so this is too few to show a gain. |
| Ordinary Wi-Fi evenings | **9 of 60**, and 8 by [the old judge](bugs/n-check-19-judge-narrower-than-promise-5.md) | None of 200 |
| Wild nights 7001 to 7150 | **8 of 150**, and 7 before the mends | 4 of 400 |
| `restless` | 0 of 10 | |

| On real processes | |
|---|---|
| `long-faults`, seed 845678, which had 44 segments two rungs under fair | It held, on a machine that kept up. |
| `restless`, seed 32318, which had ten | It held on six cores, though they fell behind for 8 s. |
| `restless`, seed 845678, on four cores | They fell behind for 30 s, and it had 160 such segments and no long stall. Both earlier breaches looked like that, so a lack of processor time is enough to cause them. |
| 300 phones with seeks in slow motion and no fault | No seek stalled for over 0.9 s in 150 s. |

## Wi-Fi, by cause

Eight of the nine were traced. None is mended.

| Evenings | Cause |
|---|---|
| 3 | [N-link-2](bugs/n-link-2-runs-of-other-traffic.md): a run of other traffic leaves less time than the lowest rung for all takes. |
| 3 | The floor was a rung too low. The access points' rates wobbled by a tenth, the phone's was rated 9 to 19% low, and the usual time had dipped too. |
| 1 | The floor was too high to give way: five fans kept to rung 4 until one ran dry. Rates were exact. |
| 1 | A phone of 13 Mbit/s got half of the lowest rung, while its neighbours kept higher ones. |

The second and third pull `roughness` (`solver/radio.go`) opposite ways, and it is one number for all venues. The next thing to try is to take it from each rate's own doubt, which `solo.Rate` already has.
