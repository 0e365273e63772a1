# Wild nights

`random-night` draws evenings like those that we tuned on. The scenario format allows far more, and a venue will not keep to our habits.

| Option | |
|---|---|
| Draw every field over its whole range | Most fans are then covered by no promise, and a bad evening has thirty suspects. Not tried. |
| **An ordinary evening with about three oddities, named in the result** | The share of bad evenings with each oddity points at the cause. |

## The sweeps

| | Evenings | Broke promises 1 to 4 | Broke a rule of play | Had a steady wait of over 1 s | Went two rungs under | Median covered wait p99, s | Median quality |
|---|---|---|---|---|---|---|---|
| `8c26d6d`, seeds 1 to 2,000 | 2,000 | 0 | 33 | 407 | 246 | 0.46 | 0.81 |
| The same, seeds 1 to 1,600 | 1,600 | 0 | 29 | 323 | 197 | 0.45 | 0.81 |
| `ef09d7f`, with the meter mended for jitter | 1,600 | 0 | 7 | 215 | 150 | 0.42 | 0.82 |

**So promise 5 still breaks on 279 of 1,600 wild nights**, and on 4 of the 69 that have no oddity. It does most often with `weak-paths` (83 of 155), `fading` (67 of 152),
`many-rungs` (55 of 152) and `far` (47 of 148). Many of these halls have links of a few Mbit/s, on which one fan is a large share.

## Mended

Each cause was confirmed by playing the seed again with one rule changed.

| Seen as | Cause | Now |
|---|---|---|
| Waits of a minute. All the ten worst of the first sweep had `jitter` or `weak-paths`. | A link bounded its bytes in flight by each path's least round trip, and then took what it delivered for a slow wire. | It goes by the least *smoothed* round trip. With `jitter`, 17 of 147 evenings have a steady wait, not 96, and the median wait is 0.48 s, not 9.7. |
| A replay played out of order after a seek. | The parts before the seek's point came late, which counted as a stall, so the phone left the segment. | It leaves none before it has shown a picture. |
| A change of angle was 0.2 s off. | The phone reckoned all that the player held at the newest segment's pace. | It keeps each segment's. |
| Seeks seemed to miss in a venue with many cameras. | The judge took the origins' window to be 26 s. It is shorter when their memory runs out. | The judge allows for that. |

A wrong guess for the first: to go by three quarters of the *present* round trip. That mends the wild nights too, but a slow wire lengthens round trips as jitter does, and a small `herd` then waited 1.78 s, not 0.06.

The generator also drew two things that it now does not. Parts under 64 bytes come out empty, which ends a segment. And while a hall's only link is down no standby claims, so the leader is not replaced.

## Open

The causes below were traced again later, and most were wrong beliefs of a link: see [F-1](bugs/f-1-small-link.md), [F-2](bugs/f-2-weak-phones-jam.md), [F-5](bugs/f-5-jitter.md) and [F-9](bugs/f-9-heavy-scene.md).

These are the ten worst of the last sweep, by breaches of promise 5 for each seat.

| Seeds | Cause | Trial |
|---|---|---|
| 231, 1063, 832, 666, 1090, 96, 503, 1390 | A settled phone stays within one rung of its grant while it stalls part after part, on small links, in a heavy scene, or where rungs are so close that one less saves nothing. Its rescues add to the load. | Falling to two thirds of the bitrate with under a quarter of the aim in hand takes their steady waits from 480 to 17. But 497 segments are then two rungs under, not 54: **here the two halves of promise 5 conflict.** |
| 884 | The link still takes its wire for slow, with mixed radios and false signals. | With no estimate of the wire, 489 steady waits become none. |
| 345 | Paths that barely carry the lowest rung. In evenings like it, a phone plays a part or two of each segment and skips on. | None of those trials helps, nor does leaving out rescues. |

The rules of play that still break were not all traced. On five evenings a seek landed away from its instant. In the earlier sweep most such seeks were seconds late and on starved paths, where a live viewing
catches up by design; but on seed 663 of that sweep two landed up to 0.2 s early in a replay's last segment. On two evenings a fan who was scrubbing held a part for over 6 s.

## The last sweep, by cause

Of 400 unseen wild nights, 53001 to 53400, none broke promises 1 to 4 and 24 broke promise 5: 22 by a steady wait, and two more only by segments needlessly two rungs under fair.
Three others had segments two rungs under only where no more fitted, which is allowed.

Each broken night was sorted by its oddities, and by the records of one or two of the fans whom the judge named first. Its other fans may have other causes.
**Traced** means that such a phone's state was followed through the breach, and for most that the night was played again with one thing changed. **Alike** means only that the records fit the bug's description.

| Cause | Nights | Traced | Alike |
|---|---|---|---|
| [N-phone-71](bugs/n-phone-71-overtaken-by-the-window.md), new: the origins' window overtakes a rewound fan | 5 | 53056, 53083, 53255, 53305 | 53304 |
| [N-phone-20](bugs/n-phone-20-crawling-paths.md): the lowest rung needs several paths, of which some or all crawl | 5 | 53365 | 53165, 53183, 53293, 53358 |
| [N-phone-70](bugs/n-phone-70-small-full-links.md), new: a heavier picture on small, full links | 3 | 53032, 53166, 53379 | |
| [N-phone-72](bugs/n-phone-72-first-heavy-segment.md), new: the first segment of a heavy scene | 3 | 53035 | 53169, 53295 |
| [F-5](bugs/f-5-jitter.md): a small link misses its sag, here with little jitter | 1 | 53099 | |
| [N-plan-10](bugs/n-plan-10-weak-paths-under-jitter.md): a weak path reads too high near the camera, here under 24 ms of jitter | 1 | 53132 | |
| [F-C](bugs/f-c-thin-paths.md): a fan who needs all its weak paths is two rungs under | 1 | | 53172 |
| [N-check-13](bugs/n-check-13-fifth-weak-path.md): the fifth path, here the only good one, is taken late | 1 | | 53272 |
| Cause not found | 4 | | 53080, 53242, 53248, 53259 |

Those four have links of a few Mbit/s or less, and all but 53242 have weak paths. Night 53242 still broke when its sag was told to the link, and 53259 nearly held with segments of the usual size.
One named fan's breach on each of 53083, 53169, 53272 and 53304 did not fit its night's row, and was not traced.
