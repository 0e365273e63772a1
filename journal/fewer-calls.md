# Fewer calls to a short origin

[Shedding](origins-shed.md) and [rests for polls](short-parts.md#a-short-origin) had left fans waiting 2 to 10 s when origins had 30% of their processor time. The bar is 1 s, and 0.3 s at 50%.

## Where the time went

The host was shared and busy, and its work cost about twice what it does when idle. A sound origin with six cameras took 170 ms a second, so 30% was about 45.

| At 30%, with only the lowest rung live | Share of the time |
|---|---|
| Parts of cameras and of the replay: reading, hashing, signing, publishing | 27% |
| HTTP and TLS around all calls | 17% |
| The other handlers, of which the witness's were a third | 13% |
| Go's monitor thread, and its scheduler | 16% |
| Sending to edges | 9% |
| The disk | 4% |
| Ticks, the check of readiness and the lag meter | 4% |

The collector took 1%. No function had a tenth, so calls were counted. **Of 29 a second, 6 brought video.** 13 were for the witness, 7 were polls, and 3 were declarations.
A witness's call takes no lock, so it was answered in 40 ms, while a part took 400 ms to get through the catalog's lock a dozen times.

**The floor** is 15 calls a second with two parts each, at about 1 ms with their announcements, and 30 signatures and 0.6 MB at about 6 ms. With the runtime and the ticks that is some 30 ms of the 45. So the lowest rung fits only if nearly all else goes.

The origin noticed the shortage within half a second, and no top rung was sent after the first second.

## What each step gained

A goal for 72 fans on links to match, since the edges had no room for more. Each figure is one run at 30%, and runs of one build differ by a factor of two or more.

| Each row adds to the one above | Wait of the slowest 1%, s |
|---|---|
| A part wakes only the waiters that are done. Readiness counts cameras, and does not describe them | 3.9 |
| A strained witness gets only the reads that the others do not answer: 2 a second, from 11. Declarations that say nothing new are left out | 2.5, and 7.7 under the profiler |
| An edge takes a part from the origin that has it. A tired origin's polls rest for 1.9 s | 2.5 |
| Of two slow origins one gets a seq as it is filmed, and the other once it is whole | 1.4, 2.4 |
| A replay's higher rungs rest at the uploader, and a tired origin waits 6 s before it copies | 2.7, 2.8 |
| **A low rung that fans have begun goes on with the base**, and a slow origin gets a replay's seq each 1.5 s | 0.80, 0.88 |
| Only the origin that is furthest finishes it. The log's calls are held for 1 s | 1.3, 0.36, 0.35 |
| An origin is spared only if the other takes 200 ms, and not 100 | 4.6, beside a build on the same cores |

The first seq of a replay also goes to a slow origin as its base alone, and an upload that rests is not copied from the peer. Neither was measured by itself. The sixth row also had a stricter rule for raising rung 1, which left again since the model's test lost that rung.

**The wrong guess was that a late base makes the wait.** Fans have about 1.4 s in hand. The worst waits were segments of rung 1 that broke off, whose rest a fan skips, and edges that stayed for a second with the origin that lacked a replay's first seq.

## What failed

| | |
|---|---|
| One thread for Go code while strained | 8.0 s against 5.0, side by side on two cores each. |
| Reading one call of top rungs at a time (f8f513e6) | The base was 1.8 and 1.9 s late at the start, as without it. |
| Finishing a begun rung by calls of its own | In the model the base was then seconds late. |
| The same only for a seq whose base has all gone (1bb72c5c) | 1.7, 0.97 and 2.2 s on the seeds below, with 66 long stalls against 10. |
| Sparing an origin from 100 ms on | In the model, cameras with one beat all chose the same origin, and the base was 1.0 s late where it had been 0.5. |

## New seeds

150 fans, seeds 31 to 33, old and new in turn. No run lost footage.

| | Before: wait, s; long stalls | After | Quality after |
|---|---|---|---|
| 50% | 0.63, 0.58, 0.28; none | 0.28, 0.25, 0.25; none | 0.74 to 0.79 |
| 30% | 3.0, 2.8, 2.5; 18, 22, 23 | **Missed: 1.2, 1.6, 1.8**; 0, 9, 1 | 0.65 to 0.69 |
| Ports of 100 Mbit/s, two seeds | Not run | 0.25, 0.11; none | 0.86, 0.88 |

**The full hall of 900 missed all three bars**, on seed 41: 13 s at 50%, 8.5 s at 30%, and 0.61 s behind narrow ports. No footage was lost. The drill said that the machine could not keep up: edges and controllers needed 1.1 cores, and share one.
With origins that were not short, the same hall waited 19 s. So those runs say nothing of the origins but this: at 50% the base was at most 0.54 s late, and at 30% 2.4 s. They must be run again on an idle machine.

## What stands in the way

- **The first second (N-origins-11).** About nine calls of top rungs are under way or begun before any encoder sees a delay. At 4 ms each they are a second of all that the origin has, and the base is then 2 to 3 s late. It catches up at the rate of what is spare, which takes 5 to 10 s. Only dropping those calls unread would help, and HTTP/1.1 pays for that with a handshake.
- **The judge's rule** that a live feed is published within 1 s is broken at that start.
- **A plan's name** is still synced at each witness twice a second.
- **While two origins are slow**, the open seq of a camera may be on one alone. The encoder still has it, and sends it to the other after 1 s without an answer.
