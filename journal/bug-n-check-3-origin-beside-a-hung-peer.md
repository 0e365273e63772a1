# N-check-3: an origin that starts beside a hung peer takes over a second to carry live video

## How it showed

One origin was paused and the other started. Its first live part was published 1.4 s later, and in one run none was sent for 3.5 s.

## Cause

It takes no live video until it has waited a whole second for its peer (`aloneAfter`). Only then does the encoder learn that it must declare its feed again. The 3.5 s were not traced.

## What was tried

Nothing yet.

## Cost

None.

## Tests

`TestBugAnOriginCarriesLiveVideoWithinASecondThoughItsPeerHangs`, and the night `ReturningOrigins`.
