# N-meter-13: two phones could keep a healed wire paced

## How it showed

An independent review simulated two phones that acknowledge slowly, and at once while their link makes a trial. After a real sag had healed, they kept a link of eight viewers
underrated for over half of the evening, in one hall of six. Its quality fell from 0.77 to 0.30.

## Cause

[Trials](n-meter-10-sag-under-a-little-loss.md) took two paths with a backlog as enough on a wire that was already slow. Two liars could so both begin a trial and decide it.

## Fix

It takes four, and over a twelfth of the viewers, as on any other wire. On 18 such evenings the wire is now underrated for 3% of the time, against 8%.

## Cost

On 42 small halls with a sag, 6 broke promise 5 in place of 7, but with three steady waits in place of none.

## Tests

`TestTwoPhonesCannotKeepAHealedWireSlow`.
