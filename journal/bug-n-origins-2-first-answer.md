# N-origins-2: a stolen link that answers a tap first can start it with footage that no statement yet shows to be wrong

## How it showed

This is what is left of [N-phone-5](bug-n-phone-5-first-segment.md), whose tests date the old take an hour back. A take that is 3 s old starts the viewing, until the honest link answers. So does a standby encoder's, which is not old at all.
And if the honest link is silent for a second, a phone that has long been idle starts on footage from that time. It is moved to the camera when that link answers.

## Cause

A take whose statement is within 6 s of the phone's latest counts as on the air. That latest may itself be 2 s old. Only the statement of the take that has the name shows otherwise, and it has not yet come.

## What was tried

Nothing was built. Until a second link answers, the phone has the very bytes that it would have if the first were honest and its take had the name, as it may have had a moment before. A number drawn by the phone and signed by an origin would
tell the two apart, and so would the other links' answers. Either makes every tap wait: for an origin, or for the slowest link, which `TestATapOnACameraWaitsForNoSlowLink` forbids.
In the second case the phone does wait, for 0.5 s. To wait longer would stall a fan whose only working link is honest, and whose origins' time is behind the phone's count.

## Cost

None.

## Tests

`TestBugALiarThatAnswersFirstShowsNothingWhileNoStatementCanExposeIt` has both cases, marked as expected to fail.
