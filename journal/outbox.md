# The encoder's outbox

## The problem

With both origins up but slow, live segments were never published. The encoder gave up on a call after 8 s, and dropped whatever had 30 parts behind it. The drill's studio had a loop of its own with the same hole.

## The options

| | |
|---|---|
| Longer time-outs | Tried earlier, and no help: the queue behind the call still overflows. |
| One queue in order, as long as the window | Loses nothing, but after an outage of 20 s fans would wait for 20 s of old footage first. Not built. |
| A second worker that fills holes beside the live one | On a narrow line the two share it, so live parts are as late as behind one worker. It would also race the live one at a withdrawal. Not built. |
| Filling a hole part by part | An origin keeps only three unfinished seqs and drops the oldest, which is the one being filled. Not built. |
| **One worker: the newest three seqs in order, and then holes, oldest first** | Chosen. `ingest.Outbox` replaces the encoder's queue and the studio's loop. |

It is bounded by a count of seqs and not by age, as the origins' window is. A window with a hole reaches further back, so a count keeps all that an origin could still take.

Two things had to follow. A seq that fills a hole counts as published at its place in time, or a camera that had stopped would seem to be on the air. And a new take states the age of the oldest footage that waits, or a hole from before a withdrawal could be filled into a take that began after it.

Origins count what their window passes unfilled (`lost_ms`), so a loss shows for any maker's encoder.

## Measured

A goal in a hall of 900, with the origins short for 24 s. Old and new in turn on one machine of 32 cores, three seeds, six cases side by side.

| Runs with a segment that no origin ever published | `a861d372` | With the outbox |
|---|---|---|
| Origins at 50% of their processor time | 1 of 3 | 0 |
| At 30% | 3 of 3 | 1 of 3 |
| Their ports at 100 Mbit/s | 3 of 3 | 1 of 3 |
| Of those, with a hole in a camera | 5 of 9 | 0 |

The two that were left had no hole in a camera. The studio uploads the goal's replay with one try for each segment, where `kestrel publish` keeps trying. It now does too.

Played again on seeds 3 to 5 with that and with tracks, `a861d372` lost footage in 6 of those 9 runs, and the outbox in 1. In that one the host withheld 382 core-seconds from 88 s, and one camera lacked seq 23 of about 28.
That is within the window, so it was most likely still waiting when the run ended. Its log was not kept. With every connection reset, `a861d372` panicked in all six runs, and the new client in none.

The waits of the first three seeds did not move: 14 to 28 s, against 17 to 27. Only shedding can cure those.

**A wrong guess.** The first run shared its cores with compilers, and the origins never recovered. That looked like a collapse from the outbox's retries. On cores of its own, every run recovered.
