# N-check-12: a good spare whose link stopped during its trial was given up for good

## How it showed

Fifteen fans had four weak paths and a strong fifth, whose link was paused for 3 s while some were trying it. On two simulated networks, 51 and 41 steady segments were two rungs under fair. Without the pause none was.

## Cause

A spare that was connected and brought nothing is taken for one that crawls. [N-phone-60](n-phone-60-silent-at-the-tap.md) spared only the first four paths that.

## Fix

That of [N-phone-61](n-phone-61-trials-of-a-dead-link.md): a trial now costs the fan no path, so no spare is written off.

## Cost

That mend's.

## Tests

`TestAGoodSpareWhoseLinkStopsDuringItsTrialIsTriedAgain`.
