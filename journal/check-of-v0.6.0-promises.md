# The check of the promises for v0.6.0

Someone who had written none of Kestrel brought [the list](promise-list.md) up to date, recorded what clients sent and got under faults, and held that against it. The recorder and its checker share no code with the lab's judges. Their phones are the Go client.

## The venue

Real processes ran on one machine, with a network namespace for each server: three controllers, two origins and four edges, in two rooms and a third with no origin. Six shaped links had the fans, and one had two senders.
Two cameras were passed through on four rungs. One had two sounds, captions, stated times and a standby. The other was restricted, and had its own delay. No two of their frames were alike, so each frame that a fan got tells its camera, its rung and when it was filmed.

There were 120 Go phones, of which half tapped and sought, 12 plain HLS players, two gateways, and five clients that asked for names that only operators knew. They had five kinds of ticket.
Operators cut, drafted, approved, withdrew, blacked out, lifted, revoked, drained and made logins throughout, and two watchers shared a folder.

In each run a controller, an origin, an edge, the encoder and a room were each killed, paused, slowed, cut off and restarted, mostly two at a time. Most or all controllers, both origins and a link failed too, and at the end every node was killed. From seed 3 on, the origins also lost each other.

| Seed | Commit | Parts | Frames compared | Blackouts confirmed | Host late, s | Broken |
|---|---|---|---|---|---|---|
| 1 | c2182d5f | 110,815 | 1.76 million | 9 of 9 | 25 | P19, P29, P332 |
| 2 | 79194d72 | 101,184 | 1.61 million | 13 of 15 | 2 | P332 |
| 3 | 0f16c07f | 112,235 | 1.80 million | 15 of 16 | 23 | P5, P328, P332 |
| 4 | 7dadd9f2 | 107,475 | 1.72 million | 17 of 17 | 12 | P328 |
| 5 | f77701c5 | 109,548 | 1.74 million | 15 of 16 | 6 | None |

Each lasted under five minutes, on four shared cores. Waits are not judged within 10 s of the host running late.

## What broke

| Find | Promise | |
|---|---|---|
| An origin that had missed an approval signed that the replay had expired. One viewing ended a part early, and twice an edge dropped the replay from its list. | P19, P29, P328 | [Mended](bugs/a-missed-approval.md). The first 92 s of seed 4, which had shown it, held at 6ba0285c. |
| Actions were missing from the log if both origins were down: 9 to 13 in each run. | P332 | Mended. It held on seeds 4 and 5. |
| When the main encoder took its feed back, two fans had one segment two rungs under fair. No node was at fault. | P5 | Open. The cause was not traced. |
| At a change of encoder, live fans are shown up to 4 s again, and once 6 s. That includes the planned return, after which they were 4 s behind. The two takes had numbered the same footage a seq apart. | None, but [the design](standby-encoder.md) allows a segment | Open, as N-phone-100 |
| Between a lift and the first picture, a camera's playlist got 404. | None | Mended in part by f77701c5. Each of the two later runs had one, just after an encoder or a room had been paused. |
| Sound passes through only up to a sixth of the lowest rung. | P311 | The manual now says so. |

## Each promise

**Held** means that no run broke it. Of a promise with several clauses, some may not have been tried.

| | Held |
|---|---|
| Grants and plans | P1, P3, P4, P7, P10, P11, P12, P50, P145, P146, P209, P241, P242, P340 |
| Bytes, order and seeks | P2, P20, P28, P48, P51, P55, P276 |
| Failing nodes and rooms | P9, P42, P70, P144, P150, P247, P337 |
| Replays | P30, P59, P60, P61, P62, P69, P155, P178 to P181, P228, P235, P237, P334 |
| Operating | P17, P68, P98, P170, P173, P174, P196, P203, P339 |
| Taps, tracks, the standby and delays | P18, P307, P308, P309, P311, P313, P314, P342 |
| Blackouts, tickets, drafts and logins | P317 to P324, P327, P330, P331 |

No fan got a frame that no camera had sent, or one from a confirmed blackout, a closed feed or a draft. A fan had the standby's picture 0.7 to 2.0 s after a failure. The worst wait of a live fan at a room's loss was 0.54 s. No link got more than 0.98 of its rate.
No steady fan stalled for over 1 s, but the runs had little steady time. [The known issues](../docs/known-issues.md) break P5, P146, P209, P309 and P337 in other conditions.

**Not checked** are all the others. They include Wi-Fi, old and empty disks, open doors and JWKS, transcoding, low-latency HLS, real players, the page, the upgrade, and every figure for a full hall.

## The checker

A breach was planted in seed 4's record for each of its 52 checks, and each was caught. Two plants had first been missed, and were moved to where the check judges. The links were also widened from seed 3 on, since a fair rung of 1 cannot be missed by two.

Four alarms were the checker's mistakes, and it now allows them:

- The gateway repacks, so one of its segments may go on with another take, from a key frame.
- The console lists a second watcher's upload, saved nowhere, until that is refused.
- A camera that has no take gets 404. That is now a note, and no breach.
- A stock player that asks for a sound which the feed lacks gets the first.

## The repeat after the last fixes

A second checker, a model that had also written none of Kestrel, ran the recorder on two new seeds, on three or four slow cores.

| Seed | Commit | Parts | Frames compared | Blackouts confirmed | Host late, s | Broken |
|---|---|---|---|---|---|---|
| 6 | ddfbd7e8 | 100,584 | 1.61 million | 15 of 16 | 2 | None, once the checker was corrected as below |
| 8 | 90c6768d | 107,850 | 1.72 million | 15 of 16 | 8 | **P334** |

No fan got a frame that no camera had sent, or one from a confirmed blackout, a closed feed or a draft. Seed 8 had no time for the slow room, and judged nothing of P342.
Each of 2,061 segments of stock players had the origin's chunks once and in order, with any sound after its picture. Four more had not been read from an origin.

### What was found

None of these is mended. The last four come from the trials below.

| Find | Where |
|---|---|
| **One file was published twice (P334).** An origin was paused for 4 s while two watchers uploaded it. Each take was saved on one origin and then copied, so fans list both for good. | Seed 8 |
| **0.6 s of footage was lost 6 s after a lift**, and a cut said wrongly that it was blacked out. An origin had been down at the lift. It refused the main encoder's take when that took its feed back, and the take changed three times. 32 fans were shown footage from up to 5.4 s back. | Seed 6 |
| **The console listed the wrong take of a repeated cut.** A draft of one camera was asked for three times, with one key. The answer named the right footage. A twin had 2 s of the other camera, from 16 s later, and was listed in its place. Both were kept. | 90c6768d, origins at 30% |
| **Short origins make a standby take over.** The encoder that gives way drops the top rungs that it holds, and logs that it has stopped. 47 fans saw up to 6 s again. | ddfbd7e8 at 30%. The older build did so at 50% too. |
| **A cut can stay without a top rung that one origin has.** It lacked that for 6 s of 8. The other origin got 4 s of it, and a later cut had those. | ddfbd7e8 at 50% |
| One fan who had rewound was two rungs under fair for a segment (P5), 12 s after a shortage. The cause was not traced. | 90c6768d at 50% |

### Trials of the last changes

The older build is main from before [the storm's mend](storm-that-feeds-itself.md) and [the fewer calls](fewer-calls.md).

**An edge killed at a goal.** These are drills of 45 s, with 150 seats on Wi-Fi, or 300 wired at a quarter of the rates. Seeds 81 to 83 ran ddfbd7e8 on three cores, and 84 ran 90c6768d on six.
**In 14 of the 16 the machine did not keep up**, so they show only that there is no plain loss. The older build broke promise 5 twice, and the new one never.

| Wait p99, s | Seed 81 | 82 | 83 | 84 |
|---|---|---|---|---|
| Wi-Fi, older | 1.19 | 0.44 | 1.74 | 0.14 |
| Wi-Fi, new | 0.13 | 0.30 | 1.27 | 0.12 |
| Wired, older | 0.41 | 0.16 | 1.43 | 0.17 |
| Wired, new | 0.30 | **0.33** | 0.39 | 0.17 |

**Slow callers, on ddfbd7e8.** An edge had 28 that were silent, dripped their hello or left in mid-handshake, with and without `GOMAXPROCS=1`. In the last run curl was answered within 0.14 s, ffmpeg had 25 frames within 1.1 s, and Chromium played within 2.5 to 5.1 s.
The older build took 0.10, 1.0 and 3.9 to 4.4 s. Two earlier runs had faults in our rig: a missing route, and a browser that trusted only one edge. That browser once said that it was offline.

**Short origins.** Both had 30%, and later 50%, of their time for 23 s. One was killed, and operators cut, withdrew and drained. No confirmed replay was lost, and a cut made afterwards had every frame that was still in the window, on the lowest rung.
At 30% a cut took 12 to 18 s, on both builds, and was answered only when the shortage ended.

| | Were the cuts whole in the end? |
|---|---|
| ddfbd7e8, with a standby | On the lowest rung. Five of six lacked top rungs for 2 to 6 s. |
| The older build, with a standby | On the lowest rung. Four of six lacked top rungs for up to 4 s. |
| 90c6768d, with no standby and half the phones | Four of six were. One angle lacked its top rung for 2 s. The cut over the kill at 30% lacked 3.9 s, and said to cut again. That was whole. |

**An approval in a partition, on ddfbd7e8.** Three drafts were approved while the origins had lost each other. Fans played each within 2 s, and no viewing ended early. Three that were never approved got 16 taps and over 300 requests, and gave no byte.

**An edge cut off for 4 s, on ddfbd7e8.** In five cuts, of which four struck an edge that was sending, no link got over 0.94 of its rate in any 2 s. The older build's edges gave 0.95, so this hall does not show the earlier 1.27.

### The checker's mistakes

Nobody else has checked these two changes.

- It took every segment of a replay for ten parts, and raised 17 alarms on seed 6 for one before a hole. It now takes the number from the origins' bytes. The planted breach is still caught.
- It counted earlier reads when it asked whether both origins give a whole replay after the last restart. It is now stricter, and seeds 1, 3, 4, 6 and 8 hold.

In the trials it also took a held twin for the replay that had been confirmed and withdrawn, and a confirmed angle for a refused one. Those alarms were read one by one. One trial's last lists from the consoles met closed connections, so P334 was not judged there.
