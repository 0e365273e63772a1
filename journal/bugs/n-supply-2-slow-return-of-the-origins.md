# N-supply-2: beside a link that is cut off, fans took nearly 5 s to play again after the origins had stopped

## How it showed

`make supply` with the relay cut took 4.1 to 5.1 s after the origins' stop of 10 s, against a limit of 5.

## Cause

A drill with every link's requests traced showed where the time went.

| Seconds after the stop | What happens |
|---|---|
| 0.3 to 1.1 | Links connect to an origin again, and hear its first news. |
| Until 3.3 | The encoder sends the five segments that it has held back, in order. Its answers and the links' news share the origins' wires with video. |

Three quarters of that video, by nominal size, were of higher rungs, though links catch up at the lowest. It was asked for in two ways:

- Phones had wished for their next segments at the granted rung during the stop, and nothing had told them otherwise.
- The link that was still cut off is not set aside until 6 s after a common fault. It was the only one that offered higher rungs, so the plan granted them to its fans. These asked their other links for
  them, which had to fetch them as detours, behind everybody's lowest rung.

## Fix

A link that hears no origin tells a phone to begin only the lowest rung, once that has wished for a higher one which the link lacks ([N-check-5](n-check-5-cached-replay-stalls.md) too). And while links recover
from a common fault, the plan takes one that is still unsupplied to serve only the lowest rung (`intake.recovering`).

With `--relay cut --seats 180 --thin 10` on four cores, which were full in every run, the stop of 10 s took:

| Version | Until all fans first play on | Later gaps |
|---|---|---|
| Before | 4.3 s | None |
| Before | 5.5 s | 34 fans, 15 s after the stop, not traced |
| After | 3.2 s | 3 fans who tapped 10 s after the stop, while the phones' process stood still for a second |
| After | 2.5 s | None |

The last run failed two of its other three faults, by gaps 13 and 17 s after them. In both the phones' process stood still, and in one 13 nodes also reported that they were short of processor time. It has not been run at full size.

## Cost

A fan whose links hear no origin for 1.5 s takes the lowest rung from then on, and not only from the origins' return.

## Tests

`TestAPhoneWaitsOutALossOfTheOriginsAtTheLowestRung` and `TestALinkThatIsStillCutOffIsGrantedNoMoreThanThoseThatCatchUp`, both in virtual time.

## Attacked

An independent review read the change, and saw both tests fail without it. It did not repeat the drill.
