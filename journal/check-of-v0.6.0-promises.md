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
