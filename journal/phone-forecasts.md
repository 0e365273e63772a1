# Six things that the phone forecast wrongly

The phone's open bugs on promise 5 had each been given a rule, which had then been left out for harming other fans. Traces showed that most came from a wrong expectation. Each figure is
simulated. Hard wild nights vary by a quarter from network to network, so only sums over several count.

| The phone expected | It now expects | Evening | Before | After |
|---|---|---|---|---|
| That lost footage shows only by running dry | A link that has a part sends it its slack before it plays. So it then asks all, and moves on after 0.6 s of silence | [N-phone-71](bugs/n-phone-71-overtaken-by-the-window.md), [N-check-15](bugs/n-check-15-lost-window.md) | Stalls of over 1 s | None so long |
| That any other path helps | A helper must be in time, or sooner than a path that is still flowing | Wild nights 30590 and 21158, steady waits on 7 networks | 85 | 54 |
| | | A far link that sags, evenings broken of 60 | 10 | 2 |
| Each part as heavy as the last of its index | A segment's first parts tell of the rest, once they differ by a quarter | Wild nights 5098 and 30590, steady waits on 4 networks, before that threshold | 61 | 44 |
| That a failed link's neighbour gives it the path's whole rate | All that link's phones come at once, so it gets half as much again as its share | [N-meter-7](bugs/n-meter-7-hang-before-a-segment.md), long stalls | 5 on 30 networks | 0 on 100 |
| | | The same with wrong bytes, wait in s | 0.83 | 0.04 |
| That two parts cover a round trip | It asks earlier by the least round trip | 1.4 s round trip, steady waits on 3 networks; quality | 20; 0.12 | 0; 0.30 |
| Its floor from the lowest grant that any link told, and its margin from an aim that stalls had raised | The floor of the newest grant, and the venue's aim | Two pinned evenings | A segment two under fair in each | None |

The fourth costs bytes and picture when a link fails: in that hall of 12, waste went from 1% to 7%, and quality from 0.93 to 0.89. On four lossy halls of 360 it cost 0.001 at most.
It needs both the grant and the last segments' bytes to have been on the failed path. By the grant alone, fans whose crawling path had been given a share fell to the lowest rung.

Two rules were added to the choice to begin a segment again. Bytes are thrown away only with under a lost packet and ten round trips in hand, which had been [taken out](one-choice-of-rung.md), and which
a browser's test missed. And a key frame in hand is kept if the rest would come at three quarters of the rate. On thin paths and sagging wires neither changed the wait by more than the noise.

All together, on 60 wild nights that played no part, a version without the last three rows broke 5, as before. The gains are on the nights that are hardest already.

## What lost

| | Result |
|---|---|
| Move a late path's later parts only once the helper has won the race | Four weak paths: 8 of 8 evenings broken, from none |
| Ask a helper that would be later, but move nothing | Wild night 30590: 88 steady waits, from 51 |
| Time a debt by its own path's rate, and not by all paths' | No change |
| Neither count nor deal to a path with no share and under a sixth of another's rate | It mends [N-phone-32](bugs/n-phone-32-rescue-idles-main-path.md)'s test. On 82 wild runs: 203 steady waits, from 205, and 43 segments too low, from 33 |
| A busy link that is helped keeps its later parts | [N-phone-70](bugs/n-phone-70-small-full-links.md)'s wait fell by a quarter, but a hung link's fans had 9 long stalls for 2 |

N-phone-70's test passed its 20 networks after these changes, by chance: 7 of the next 50 broke, against 5 of 40 before. It now plays up to 80.

## Pinned evenings

Any change to the phone draws them afresh, and several fail on a few networks in a hundred whatever the phone does. Six failures during this work showed faults of the phone, which are mended
above and in [spares](spares.md). Two went away with a choice between variants that were alike on other networks, so they are not mended: a link rates a path at 48 kbit/s for 4 s after its wire has sagged (3% of networks), and a waiting
fan gets a place a slot after the judge finds room (0.5%). So did a third, in which 60 hostile guests overflow a wire.

## Beside `f23da6c`

Simulated, on the same scenarios. The other column is the whole product of that day, and not the phone's changes alone.

| | `f23da6c` | Now |
|---|---|---|
| 21 ordinary evenings: broken; long stalls; median wait, s; quality | 0; 2; 0.170; 0.865 | 0; 0; 0.170; 0.864 |
| Wild nights 920001 to 920150: broken; long stalls | 10; 292 | 15; 257 |
| Wild nights 930001 to 930120, played once at the end: the same | 2; 295 | 5; 321 |

**In those two batches more wild nights broke than before**, though not in [a larger one](#with-and-without-the-third-forecast), and most of them by one wait or one segment. The first batch showed three faults, which are mended: the floor was given up by a size that took no part to be light,
a lost path took it from fans with seconds in hand, and a lossy path's silence passed for a failed link. Its figure is from before the third mend. The second showed [N-phone-73](bugs/n-phone-73-heavy-scene-on-full-links.md).

With half of the full hall's links killed at a goal, promise 5 holds. At 1 s behind the camera the full hall waits 0.068 s at quality 0.939, with 3 long stalls. The one that was found follows a wire's silent sag.

## With and without the third forecast

N-phone-73 suggested going back to "each part as heavy as the last of its index", as in `c42e9ba2`. Both were played on wild nights 940001 to 940600, which nobody had played.
The batch's size was set after its first 100, on which the two were alike. A night is broken by a steady wait, or by a segment that is needlessly two rungs under fair.

| | `f23da6c` | **With it** | Without it |
|---|---|---|---|
| Nights broken, of 600 | 44 | 36 | 37 |
| Nights with a steady wait; such waits | 33; 162 | 30; 119 | 32; 134 |
| Segments needlessly two under | 94 | 95 | 97 |
| Mean quality | 0.824 | 0.821 | 0.821 |
| N-phone-73's night: networks broken of 20; steady waits | | 10; 112 | 5; 19 |
| [N-phone-63](bugs/n-phone-63-first-trial.md)'s hall: networks broken of 200 | | 2 | 4 |

Seven nights broke only with it, and eight only without, so it is a draw. Going without helps N-phone-73's night, but its test still fails, and N-phone-63's then fails too. So the forecast stays.
It has shown no gain on new nights either, so it is a rule to drop once N-phone-63 is mended.

Fifteen nights broke only at `f23da6c`, and seven only now. Over all three batches that is 56 of 870 for each, though the first was played before a mend. Night 940480 also showed [N-phone-74](bugs/n-phone-74-dated-by-the-tap.md), which all three have.

## Simulated and drilled

| All three links restart; wait p99, s | Simulated | Drilled on three cores |
|---|---|---|
| 90 fans | 1.02 | 1.09 |
| 450 fans at a fifth of the rates | 1.23 | 1.85 |

The gap grows with the phones and not with the bytes. Those who waited all started within 0.2 s of each other, 0.65 s late, while the crowd was held up and the cores went from 41% to 74% busy.
That points at the handshakes' processor time, which the simulation does not charge, and which real phones would not share. It was not profiled. Ordinary evening 790012 did not fit on four cores, and was not traced.
