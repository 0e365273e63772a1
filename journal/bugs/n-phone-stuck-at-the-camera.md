# A fan who joined a camera at its first picture could never climb

**How it showed.** The night `WorseStorms` (seed 67597) ended with fans at rung 0 or 1 in 4 of 7 runs, where rung 3 was fair. We met it while mending [that night's judge](#the-nights-judge).
All of them watched a camera that had been withdrawn and had come back. Their grants only ever fell.

**Cause.** A new take has nothing older than its first part, so those who waited for it played each part as it came, with at most 0.2 s in hand. A phone falls back only by stalling.
The plan lets nobody climb on less than 0.4 s. So whatever lowered their rung lowered it for good: after a 4 s outage of the controllers, four fans on empty links stayed at rung 0 for the minute that we watched.
A camera's gap, or an encoder's restart, does the same to all of its fans if it outlasts their buffers. The simulator's cameras never stop, so no sweep could find this.

**Options.**

| | Result |
|---|---|
| The plan lets a fan climb who has played for 5 s with a low buffer (effc1923) | Mends it, but also raises fans whose buffer is low because their links are full. The hall of `TestAPhoneDoesNotCountOnAFastPathToAFullLink` broke promise 5 on 8 of 60 networks, and on 2 without it |
| The phone reports more than it has | Not built: the console shows that figure |
| The phone says that it has all that was filmed | Not built: a new field through phones, edges and seals, and the fan still has no buffer |
| The phone plays slower | Not built: it counts as the same wait, and every player would have to follow |
| The phone holds only the first part after a hole in the seqs | Passed the test on real processes, but misses a camera that pauses and numbers on. Not committed |
| **The phone plays no part until 0.8 s after it was filmed, or with 0.8 s in hand** | Chosen. Nearer venues use seven tenths of their delay, as a tap does |

It adds up to 0.6 s to a wait for a camera that was away. A tap on a running camera starts further back than that, so it is not touched. A link that dates the camera forward can make a phone wait only for four parts to be in hand.
We did not gather the whole of the venue's delay: that would add 1.5 s to the wait. So such a fan still stalls, briefly, if a link dies.

## The night's judge

It took a replay that spans an encoder's restart for a take with two contents, which P179 allows. The bytes were the camera's.
It now lets a replay, and no camera's take, join two runs, in order and without leaving out any part that an origin confirmed. `TestTheJudgeTakesOnlyAWholeAndOrderedSplice` holds it to that.

## `restless`

That drill broke promise 5 in the check of v0.5.1, in which the machine's host withheld 83 core-seconds. On an idle machine, the same seed and v0.5.1 kept every promise, with the cores 54% busy at the peak, against 95%.
