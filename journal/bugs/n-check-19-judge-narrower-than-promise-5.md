# N-check-19, N-check-20: the judge was narrower than promise 5

Found by an independent audit of the tests.

- A fault of any edge made every viewer unsteady. It now excuses only the viewers of links on which that edge has sent, from a segment before the fault began or ended.
- An unfair rung was no breach on Wi-Fi with rough or no rates. It now is. Up to three of the eight pinned [gatherings](n-link-5-gathering.md) then had such rungs, and no wait.

`TestAFaultOfAnotherEdgeExcusesNoStall`, `TestAnEdgesReturnExcusesOnlyTheViewersThatItTakesBack`, `TestRoughRatesExcuseNoUnfairRung`.

## N-check-20 is open

A phone that the locator never names is granted a careful share of the usual radio, since nothing shows whether its own is full. That can be two rungs under its fair one all evening: 47 segments of six such phones in a minute.
The judge counts them, but makes no breach of them. Nothing has been tried. `TestUnlocatedPhonesGetTheirFairRungs` is expected to fail.
