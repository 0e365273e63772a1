# N-check-3: an origin that starts beside a hung peer takes over a second to carry live video

## How it showed

One origin was paused and the other started. Its first live part was published 1.4 s later, and in one run none was sent for 3.5 s.

## Cause

There are two. The origin took no live video until it had waited a whole second for its peer, and only then did the encoder learn that it must declare its feed again.

And a link that finds every origin failing stays four times as long with the next (`sources.left`), so that origins which are all behind do not send everything twice. If one hangs while it owes a part, and the
other is down or does not have that part yet, the link comes to wait 3.2 s for the hung one. That fits the run of 3.5 s, which was not traced.

## Fix

An origin opens for live video after half a second (`openAfter`), and replays still wait a whole one. It then sent video after 0.6 to 0.7 s in five runs of five. With three such halls on
two cores it took 0.8 to 1.6 s, and 5 runs of 12 were over the test's limit.

The link's stay is not shortened, since it must last when the only origin left is overloaded. But an origin that was down, or refused, is not behind. So while a link stays, it asks such an origin
as well, every 200 ms, and turns to it as soon as it brings a part (`retryAbsent`). With both, four runs of four on a busy machine took 0.74 to 0.88 s.

An origin that is behind goes on sending something, and one that hangs does not. So a link does not stay with one that has missed a pulse while the other speaks (`sources.hangs`).

## Cost

Links and peers have half as long to tell a starting origin of a withdrawn camera. They dial every 0.3 s at most. An origin with a new disk now gives that as its reason for not being ready from the start. A part may come from both origins once.

## Tests

`TestAnOriginWhosePeerHangsOpensInTimeToCarryLiveVideoWithinASecond` shows the first with no clock. `TestALinkTurnsAtOnceFromAHungOriginToOneThatHasReturned` shows the second.
`TestAnOriginCarriesLiveVideoWithinASecondThoughItsPeerHangs` has real processes.

## Attacked

An independent review had both origins hang and one go on. The link waited for up to 2.4 s more with the other, and now waits 0.4 s at most after a hang of over a second:
`TestALinkTurnsAtOnceToTheOneOfTwoHungOriginsThatGoesOn`.

It also traced the test with real processes. What follows the half second is mostly processor time, though a link may take 200 ms to ask again. With two halls on four cores, 30 runs took 0.62 to 0.85 s.
With six halls, six took 0.88 to 1.18 s. The limit is 1.2 s, and `make test` gives the test four cores to itself.
