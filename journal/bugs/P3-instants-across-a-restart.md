# P3: the page lost its place in time when an encoder restarted or returned

Found by a tester.

| What the fan saw | Cause | Now | Test |
|---|---|---|---|
| A change of camera ended a pause and went live | The list has the dates of the present take alone | The page keeps those of earlier takes | `TestAnInstantOutlivesItsEncodersRestart` |
| A rewound viewing jumped 14 s at the old take's end | It began the new take where a tap would | It stays as far behind as it was | `TestARewoundFanStaysAsFarBehindInANewTake` |
| "Live" over a picture from before an outage | Media time does not count an outage | The dates count too | `TestAPictureFromBeforeAnOutageIsNotLive` |

That last segment from before the outage still plays, for up to 2 s. It is the buffer with which the viewing starts.
