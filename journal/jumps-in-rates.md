# Rates that jump

## The problem

A tester found that three fans of ten, who fell from 100 to 12 Mbit/s with no word from the Wi-Fi, held the others two rungs under fair ([T18-2](bugs/T18-slow-motion-and-fades.md)).
Trying constants had not found the cause. A trace of the estimates did:

| Seconds after the fade | 0 | 1 | 6 | 16 |
|---|---|---|---|---|
| Before: a faded phone's rate, Mbit/s | 100 | 99 | 97 | 87 |
| Before: the radio's free time | 0.87 | 0.52 | 0.36 | 0.30 |
| After: the rate | 107 | 15 | 13 | 12 |
| After: the free time | 0.87 | 0.67 | 0.77 | 0.86 |

[The learner](solo-rates.md) lets a rate drift by 2% in a second, and was sure of these. The free time follows within a second. So all the missing time was put down to other traffic,
and what remained to noise, which made the learner slower still.

## The mend

It needs evidence that other traffic cannot give. A radio serves in turn all who have packets waiting, so a phone whose queue never emptied has had at least as much time as any other.
That bounds its rate from above. An estimate that breaks a bound jumps to it, with the jump as its doubt, and the equations finish the job.

That alone made a new fault: a fan who walked back kept the low rate for a minute or more. So there are bounds from below too.

The bench is one simulated radio with 10 to 40 fans, of whom 1 to 8 fade to between 10 and 40 Mbit/s. Half of the evenings have other traffic, jitter and loss. In a second set the fans return after 20 s.
Figures are for each evening.

| Each row adds to the one before | Evenings | Fade: two under | Wait p99, s | Quality | Return: two under | Quality |
|---|---|---|---|---|---|---|
| Before | 72 | 9.7 | 0.52 | 0.810 | 8.3 | 0.824 |
| The bound by turns | 24 | 0.8 | 0.14 | 0.863 | **12.3** | 0.828 |
| Bytes took no longer than from write to acknowledgement | 72 | 0.9 | 0.12 | 0.864 | 1.7 | 0.856 |
| The rate between two polls can undo a fall | 72 | 0.9 | 0.13 | 0.865 | 0.9 | 0.858 |

Long stalls in the fades went from 20 to 1. The tester's drill, with real sockets, went from 98 segments two under to none, in two runs of two.

Two variants of a few lines lost, and were not committed. Jumping only by a factor of 1.5 or more gained nothing. Faster drift for a rate that has fallen, in place of the last row, left 1.1 to 1.2 after a return.

At first a word from the access point held the rate up for 15 s. But it may be from before the fade, so the bound by turns now overrules it.
With news 8 s late, on 72 evenings, that took the wait from 0.79 to 0.41 s, and long stalls from 28 to 11. Before any jump they were 0.66 s and 22.
The first two were measured with two more changes, which [then lost](runs-on-sparse-radios.md#what-was-tried).

## What is left

**N-link-4.** A queue is known by round trips far longer than the radio's median. When 8 of 24 fade together, their rates are found too slowly, probably because they are the median. Beside other traffic, 5 to 11 segments are then too low, as before.
`TestManyFansWhoFadeTogetherLeaveTheOthersFair`

An access point with one queue for all phones gives them all the same round trip, so the first bound would never apply there. None was tried.
