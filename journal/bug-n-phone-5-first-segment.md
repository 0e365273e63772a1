# N-phone-5: a stolen link that answers a tap first can start it with old footage

## How it showed

A liar that is nearer than the honest links answers a tap with an old take. The phone plays what it was sent until an honest link has answered.

## Cause

An old statement is as well signed as a new one, and a phone has no clock that it shares with the origins.

## What was tried

It is open, and no fix was built. Until another link answers, a phone gets the very bytes that it would have got from an honest link when that footage was new. So it would have to wait for every link,
and then one silent link would put off every tap, or go by its wall clock, and then a phone whose clock is wrong would play nothing. Either breaks the promise of a picture after one round trip.

## Cost

None.

## Tests

`TestBugATapShowsNoOldFootageThoughALiarAnswersFirst`, which is marked as expected to fail.
