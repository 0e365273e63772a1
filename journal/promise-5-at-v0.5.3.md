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

The second and third pull `roughness` (`solver/radio.go`) opposite ways, and it is one number for all venues.

## Floors by each rate's own doubt

A floor's margin on the solo rate was 2% plus the wobble of the access point's words, up to 25%, in place of 8%. The bench is 160 radios with 28% or more of other traffic, each cut out of an ordinary evening with its fans.

| | Broken, of 160 | Steady waits | Two under | Quality |
|---|---|---|---|---|
| Before | 20 | 9 | 40 | 0.896 |
| [Roams by the round trip](bugs/n-link-5-gathering.md), [N-meter-20](bugs/n-meter-20-weak-after-one-late-write.md), and the trial for [N-phone-86](bugs/n-phone-86-dip-after-a-small-fall.md) | 16 | 9 | 32 | 0.896 |
| That, and floors by each rate's doubt | 16 | 14 | 12 | 0.896 |
| The second row, and a live delay of 3.5 s in place of 2.5 | 7 | 4 | 21 | 0.893 |

The doubt trades unfair rungs for waits, and breaks as many radios. Of 60 gatherings it broke 6 in place of 9. It needs a new field in the rosters, so it was not taken ("solver: try floors by each rate's own doubt").
Only more video in hand helped clearly. A venue with busy Wi-Fi can have that by `live_delay_s`.

## After the mends of floors, roams and late writes

These seeds played no part in [N-plan-18](bugs/n-plan-18-bystanders-floors.md), N-link-5 or N-meter-20.

| Simulated evenings that broke promise 5 | Before | After |
|---|---|---|
| Small wired halls in which an edge fails near a goal | 7 of 40 | 0 |
| Gatherings | 19 of 60 | 12 |
| Their long stalls, steady or not | 552 | 307 |
| Ordinary Wi-Fi, seeds 501 to 560 | 6 of 60 | 5, which is no gain beyond the noise |

## After the mends of healed wires, slow paths, dips and roamers' floors

These seeds played no part in N-meter-21, N-meter-22, N-phone-85, N-phone-86 or the roamers' floors. The runs lack only N-meter-23's mend.

| Simulated evenings that broke promise 5 | Before | After |
|---|---|---|
| Ordinary wired, seeds 42001 to 42200 | 0 of 99 others | 0 of 200 |
| Ordinary Wi-Fi, seeds 42001 to 42100 | 14 of 100 | **13**, which is no gain |
| Gatherings, seeds 42001 to 42060 | 10 of 60 | **8**. On 120 seeds that played no part in the margin, it was 28 against 12 |

Of the seven Wi-Fi evenings that were traced afterwards, six were runs of other traffic or of interference ([N-link-2](bugs/n-link-2-runs-of-other-traffic.md) and 3), and one a floor of rung 0 on a crowded radio.
Booking less on a busy radio, and making room for any heavy picture, gained nothing beyond the noise.
