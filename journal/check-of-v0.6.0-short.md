# The check of shortages for v0.6.0

Someone who wrote none of it tried [the edges' loop on slack](slack-loop.md), [the shedding](origins-shed.md) and [the storm](reconnection-storm.md) on real processes.

## The squeeze

A goal in a hall of 900, at 2764ef85, on seeds that nobody had tuned on, by the independent judge. Each ran once on four cores, two side by side, while other work used the rest of the machine.
Every drill said that its four cores had been full. Each cell has the wait in seconds and the quality, and a miss is bold.

| | Bar | Seed 31 | Seed 32 | Seed 33 |
|---|---|---|---|---|
| Edges at 70% | 0.3; 0.7 | 0.11; 0.84 | 0.19; 0.81 | 0.22; 0.80 |
| Edges at 50% | 1; 0.55 | 0.21; 0.73 | 0.35; 0.72 | 0.26; 0.71 |
| Origins at 50% | 0.3; 0.65 | **0.35**; 0.69 | **0.3001**; 0.72 | 0.20; 0.72 |
| Origins at 30% | 1; 0.55 | **17.2**; 0.56 | **3.0**; 0.64 | **20.5; 0.50** |
| Ports of 100 Mbit/s | 0.3; 0.65 | 0.10; 0.87 | 0.10; 0.85 | 0.15; 0.86 |
| A reset | 1; 0.8 | 0.39; 0.84 | 0.35; 0.85 | 0.34; 0.83 |

**So the aim is missed on all three seeds**, with 13 of 18 cases held. At 30% there were 2,598, 419 and 1,821 stalls of over a second, and in the other runs none. The manual had said 0.5 to 3.4 s, and once 9.3.

No run lost footage. In all nine of the origins, the goal's replay had six rungs on both within 4 s of the squeeze's end. No edge ever sent on more than four of the six links.

## Two things at once

One run each, of seed 31.

| | Wait, s; stalls over 1 s | |
|---|---|---|
| Edges at 50%, and one is killed | 0.53; 0 | Held |
| Edges at 50%, and one hangs | 4.4; 94, and 0.48; 5 if it is 3 s later | **Broke promise 5**: [N-supply-13](bugs/n-supply-13-overloaded-edge-hangs.md) |
| Edges at 70%, and a reset | 2.0; 19 | **Broke promise 5** |
| Ports of 100 Mbit/s, and one origin hangs | 0.08; 0 | Held |

## The real encoder

`kestrel camera` sent rungs of 400, 800 and 1,400 kbit/s and sound to two origins, with no fans. After 14 s of shortage, the last 10 s were cut.

| The shortage | Then | The lowest rung was late by | The cut |
|---|---|---|---|
| An uplink of 2 Mbit/s | A blackout and its lift | 0.4 s | Whole on both origins |
| The same | One origin is killed, and restarts | 0.5 s, at the other | Whole |
| The same, with a queue of 2 s | | 0.2 s | Whole |
| 1.3 Mbit/s | Both are killed, 12 s after it is freed | 0.5 s | Whole |
| 0.8 Mbit/s, which is less than it needs | | 3.4 s | Whole |
| Origins that run for 10 ms in every 440 | A blackout and its lift | 0.9 s | Whole |
| 1.5 Mbit/s | The encoder is restarted | | **Only the lowest rung, for good, and nothing said so.** The manual now does. |

At 0.8 Mbit/s, one origin never got the higher rungs of one live seq, though the other had them.

## The tests that changed

| Test | Finding |
|---|---|
| `TestOneLatePathIsToldNoLessThanItsFloor` | Its rule for lagging paths is gone, and its radio sets no ceiling at all. With floors taken out of `ceiling/radio.go`, every test of `core/link` still passed. `TestARadioThatIsShortTellsSettledPhonesTheirFloorsAndNoLess` now fails then. |
| The governor's two, and `…TriesAgainEverLessOften` | They tested the deleted backoff. Recovery within 5 s is still tested, and has lost its mark. Nothing checked that a lasting shortage does not overload a link again and again. `TestALastingShortageOfProcessorTimeStallsNobodyOnceItHasBegun` does, and fails without the processor's ceiling. |
| `…WritesToAPathSeldomAndYetInTime` | It allows a longer silence, as the protocol now does, which costs N-supply-13. It also checks each part's deadline, which is stricter. |
| `…ShedsBitrate…`, `…LinksShedTogether…`, pathrate's `…OffersWhatItSends`, and the recoveries' set-up | They ask of the ceiling what they asked of the offer, with the same times. |
| The two of handshakes | Their rule was reversed on purpose. The new bound has a test. |
| The ingest's lanes and turns | As strict, for calls that merge. |
| `TestPhonesThatHoldBackAcknowledgementsCannotShrinkARadio` | It reads grants where they are now dealt, and fails if there are none. The bar is the same. |
| Four simulations that lost their marks | Their seeds and limits are the same. Two are in halls that still break on some other networks. |

## Not checked

A change of every address, Wi-Fi under a squeeze, stock players under one, and a shortage that outlasts the window.
Without their tests, `core/link` and `core/edge` have grown from 8,953 lines to 9,261, which includes dealing by levels.
