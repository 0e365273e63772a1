# N-phone-62: a spare whose link failed before it had shown a rate was never tried again

## How it showed

An independent review found it by reading the code, and a test confirmed it. A fan's one good link was its fifth. That welcomed the phone, and then stopped for 5 s. The phone did not return to it.

## Cause

[N-plan-11](n-plan-11-good-path-given-up.md)'s mend took a spare that had connected and shown no rate for one that crawls, and wrote it off, since each trial cost the fan a path.

## Fix

The rule is gone. Since [N-phone-61](n-phone-61-trials-of-a-dead-link.md)'s mend, a further trial costs no path unless the spare brings video.

## Cost

A spare that crawls is dialled again in every 6 s, while the phone's paths cannot carry the top rung.

## Tests

`TestASpareThatFailedBeforeItHadShownARateIsTriedAgain`.
