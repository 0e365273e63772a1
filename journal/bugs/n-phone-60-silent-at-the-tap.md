# N-phone-60: a good path that was silent at the tap was given up for good

## How it showed

Four fans reached five links, and read their signals. The one good link was paused or cut off for 3 to 9 s, just before they tapped. In all 8 such evenings they were two rungs or more under fair to the end.

## Cause

[N-plan-11](n-plan-11-good-path-given-up.md)'s mend took any path that was connected, and had shown no rate, for one that crawls. That included one of the first four whose link had gone silent.

## Fix

Only a spare that has been on trial is written off so. All 8 evenings now hold. N-plan-8's hall breaks on none of 48 networks, against 2.

## Cost

One of the first paths that really crawls may be tried once more. A spare whose link goes silent after its welcome, and before any rate is shown, is still written off.

## Tests

`TestAGoodPathThatWasSilentAtTheTapIsTakenUpAgain`.
