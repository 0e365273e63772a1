# Titles, events and published clips

All three must work with either origin down, and an origin that was paused may act on a call hours late. So, like everything else that origins hold, they only
move forward, and are merged. The options below were reasoned about, and only the chosen ones built.

## Which call is the later

If each origin numbered a change as it arrived, a late call would undo a newer one. So the caller first asks the origins where its change falls, and sends that with it.
This costs one more round trip, and up to a second when an origin is away.

## Which replays a new event hides

| Option | Fails when |
|---|---|
| Those with an older event's mark | The origin that missed the start cuts a goal while alone. Edges know of the event, and hide the goal. |
| Those made before its start, by the wall clock | A clock is set back. New goals are hidden. |
| Those under a logical stamp | An origin with an empty disk stamps from 1. |
| **Those with an older mark that were also made before its start** | Both of the first two faults strike at once. |

Events are ordered by their start, and not their number, since an origin with an empty disk would count from 1 and be ignored. The number is raised when origins meet.
The controllers' store could have counted exactly, but the desk would then need a majority of controllers as well as an origin.

Edges keep the event in memory only. One that restarts while the only origin that knows of it is down lists the earlier replays until that returns.

## Publishing

A clip is encoded whole before any of it is sent. Its length is then known, fans never catch up with the encoder, and a bad file leaves nothing behind. It costs a temporary file.

An encoder's calls return when any one origin has a segment. For a clip that would leave each origin with some segments, and no replay once one died. So each origin is sent all of it, and asked at the end.

One run of each command, with both origins on the same three cores, the standard ladder and a 1080p pattern at 25 frames a second:

| | Both origins up | One dead |
|---|---|---|
| Publish 3 s | 3.2 s | 5.7 s |
| Publish 60 s | 54 s, of which about 1.5 s is sending | |
| Retitle, or start an event | 0.04 s | 2.0 s |

So x264 is nearly all of the cost.
