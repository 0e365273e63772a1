# N-meter-12: one or two phones can hide the sag of a very small link

## How it showed

An independent review simulated phones that stall exactly while their link makes a trial. On a link of eight viewers whose wire had fallen to a third, two of them hid the sag for nearly all of its length.
In one of two halls honest fans then had 14 steady waits. One such phone hid it for part of the time, and nobody had a steady wait. With 20 and 40 viewers the sag was seen.
The liars were told when a trial ran. A real phone would have to guess, and none has been tried.

## Cause

A trial summed what the paths with a backlog delivered. Honest paths soon lose their backlog when the wire has room, so few of their bytes are timed, and a path that stops is timed throughout.
In one trial two honest paths sped up fourfold, and the sum said that the paths had slowed to about a half.

## Fix

Each path's speeding up is worked out alone, and the median counts if it is more than the sum shows (`meter/trial.go`). Only a viewer's newest connection has a vote.

On the meter's bench, a wire fell to a third under 6, 8, 10 or 14 phones, of which one or two stalled in each trial to one of five rates. The sag was hidden for most of its 10 s in 11 of those 40 cases, and now in none.
Leaving the two slowest paths out of the sum still hid it in one. The halls with liars were not simulated again.

## Cost

None that these runs, in which the median alone decided, can tell from chance. Each hall was simulated on one network, with no liar.

| Halls | Broken before | After | Steady waits before | After | Two rungs under before | After |
|---|---|---|---|---|---|---|
| 65 with a sag | 5 | 5 | 16 | 16 | 18 | 17 |
| 32 with a deep sag | 1 | 2 | 7 | 8 | 10 | 10 |
| 46 with fades | 3 | 3 | 0 | 0 | 19 | 5 |
| 16 with no fault | 3 | 3 | 0 | 0 | 8 | 8 |

[N-check-8](n-check-8-full-lossy-links.md) has the wild nights. Liars who are most of the paths that are timed in a trial still decide it.

## Tests

`TestOnePhoneCannotHideTheSagOfAVerySmallLink` and `TestTwoPhonesCannotHideTheSagOfAVerySmallLink`.

## Attacked

At first the median alone decided. An independent review found that this hid sags with no liar at all: see [N-meter-16](n-meter-16-weak-paths-hide-a-sag.md).
On the bench it then had one to three phones of 6, 8 or 14 stall in each trial, with two weak paths beside them or none. The sum alone missed 23 of those 36 sags, and the mend misses 10.
In each of the 10, liars and weak paths together are at least half of the link's phones.
