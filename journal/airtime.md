# Planning and sending in airtime

## The problem

A phone is on one radio, and a radio shares time. With radios in the simulator, and each taken for a 1 Gbit/s wire that has one sender
(196e9f3a), seed 1 gave:

| | Covered wait, p99 | Struck | Quality | Long stalls | Segments two under fair |
|---|---|---|---|---|---|
| `wifi-night` | 0.77 s | 6.5 s | 0.81 | 27 | 648 |
| `blind-wifi` | 0.67 s | 5.1 s | 0.81 | 8 | 674 |
| `busy-wifi` | 5.2 s | 5.9 s | 0.81 | 400 | 763 |

All figures here are simulated.

## The solver

Radios are independent, so each is one bisection for the equal time, and then an auction of what the ladder's steps leave. Every
grant on a radio is tight, so a phone does not spend promise 5's spare rung: the errors of rates and of free time need it.

Phones whose radio is not known are spread over several links that stand for no radio. With one, the loss of the locator would put the whole
hall on one core. They get three quarters of the usual viewer's time, at a guessed rate.

## The sender: a window, and not a rate

The link has a window in airtime for all its paths together, and what is acknowledged while that is full is its capacity. A rate that
follows the queue was not built: it answers a round trip later at best, and other traffic comes in bursts of 100 ms.

Each row adds to the one before. It is `busy-wifi`, seed 1 unless said.

| Change | Wait | Long stalls | Quality |
|---|---|---|---|
| A window that scales with the estimate (3b1abaca) | 2.77 | 218 | 0.828 |
| A fixed window | 1.12 | 37 | 0.847 |
| The link's slack counts paths that wait for the air | 0.89 | 13 | 0.861 |
| Bytes still in the socket count in the window | 0.68 | 8 | 0.851 |
| Sockets are fed at half the solo rate, and BBR restarts more often | 0.50 | 10 | 0.854 |

`wifi-night` was at 0.08 s from the first row on. Booking 100% of the free time, and not 98%, took its quality from 0.910 to 0.923 at the same wait.

- **The wrong guess was that the window should shrink with the capacity.** A radio gives equal turns to all who have packets waiting. A shorter window
  has fewer phones waiting, so other traffic got more, the estimate fell, and a radio with 60% free ended at 10%.
- **Sockets that were fed by each path's measured share** spread the window over 16 phones, and deadline order was lost. Feeding by the solo rate took the
  long stalls of six `any-wifi` evenings from 268 to 24. The extra restarts gained nothing by themselves, and were dropped.
- **Shedding must begin early.** A new ceiling takes about 4 s to change what phones ask for. In a random search of 40 settings on six evenings, shedding in
  proportion to the missing buffer gave 0.31 s at quality 0.872, where the wires' curve gave 0.5 to 0.7 s at 0.885. With no dead zone it cost
  `wifi-night` 0.02 of quality.

Crowded radios were cut out of 12 new seeds of `busy-wifi` and of `blind-wifi`:

| | Busy: wait, long stalls | Blind: wait, long stalls |
|---|---|---|
| Neither of the two below | 1.16, 118 | 0.17, 21 |
| A late path shortens the others' queue | 0.90, 85 | 0.13, 8 |
| And the window doubles as buffers run dry | 0.65, 49 | 0.15, 8 |

These counts are noisy: settings that should be alike gave 47 to 108 long stalls, and the final code 0.9 to 1.0 s.

## What gained nothing

- A margin in proportion to other traffic. It bought wait with quality at a worse rate than early shedding.
- A slower estimate (15 s): fewer changes of rung, but twice the wait.
- A window four times as wide when dry. Weak phones then starve, and the time that is borrowed from other traffic must be paid back: 4.7 s.
- Up to 1.5 s more live delay on crowded radios with other traffic: 61 to 91 long stalls against 66. Only fans who tap afterwards get the buffer.
- Admitting more than fits while buffers last: 49 long stalls against 69, which is within the noise.

## Liars

Three phones of 32 on each radio held back their acknowledgements by 60, 150 or 500 ms. While late writes counted in full for four medians, the honest
fans lost up to 33% of their bitrate. Now that all late writes together can take only two thirds of the queue, they lose under 10%
(`TestPhonesThatHoldBackAcknowledgementsCannotShrinkARadio`). A phone that acknowledges bytes before they come was not tried.

Late writes that shut the window also left the radio idle, which was taken for less free time and slower phones. With no told rates that cost 11% on one network. Such a window now counts as not full, and the cost was 3 to 6%.
Letting the late writes take less as the queue shortened did as well, but made the queue swing.

[Promise 5 on radios](floors-on-radios.md) goes on from here, and replaces the tight grants.

## The sending rules as built

- **Other traffic and interference need no report.** The edge keeps about 24 ms of airtime queued at each radio, sees how fast that drains, and offers the plan
  that much. In a burst of other traffic, the phones that use the most airtime give way first. Their parts are sent ahead of the others', since they cannot catch up later.
  A few phones that hold back acknowledgements cost the rest under a tenth of their bitrate.
- **Small parts are sent together**, up to three at a time, since each write costs a turn on the air. Writes, reports and acknowledgements still take about 12% of a 20 MHz radio and 25% of an 80 MHz one (in ns-3).
