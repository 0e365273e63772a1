# The check of taps, angles and the gateway for v0.6.0

[Landing](on-schedule.md) and [the players](screens-near-the-camera.md) were tried by someone who wrote neither, in `make up` on four cores, with Chromium and hls.js 1.7.
A camera's drop was made by stopping both origins.

## What broke

| | Cause | Now |
|---|---|---|
| hls.js on the gateway, with a choice of tracks: in 11 of 30 openings it stood for good or showed no captions. All were of a camera that the gateway was watching already | With no dates it lines a rendition up by numbers, and shifts it again at every try if the window has slid meanwhile | Such playlists are dated. None of 21 failed |
| hls.js on the gateway ended at a blackout | No edge gives a withdrawn take's tracks, and the segment that the next take fills was refused whole | Those parts get the first sound and no captions, and each part goes by its own take. It played on through all four tries |
| `make up` answered 502 to an hls.js with a sound and captions | Its door kept two connections, and ran into an edge's limit on dials | It keeps 64 |
| hls.js on an edge ended at seven blackouts of eight, also in the build before these changes | It gets 404 for listed parts, and 503 for playlists | [Mended since](bugs/n-players-16-hlsjs-in-an-outage.md) |
| With captions it ended there after 13 s of a drop, in both tries. Without them it outlasted 22 s, as it does in v0.5.3 | Its reloads time out, and then one is answered with 503 | Mended with it. An unchanged playlist would keep it, but that 503 is what moves a player off an edge that is cut off |

In several openings on an edge, before these changes too, hls.js had no cues at all. That may be N-tracks-1, and more common than its entry says.

## What held

- **Four angles at a delay of 1 s, with their edge killed:** none stood for over 0.07 s, and they were then 30 ms apart. On cores that a second hall overloaded they drifted seconds apart.
- **A blackout** blanks its tile, also while paused, and one of the first angle blanks all. They return after the lift, though two tiles may change places. A ticket without the restricted camera is offered no tile of it.
- **hls.js on the gateway** outlasted drops of 10 and 22 s with a second sound and captions, and ffmpeg one of 22 s.
- **The signature library** refuses each of a signature's 512 flipped bits, and a scalar beyond the group's order.

A program that follows v0.5.3's manual for `viewer` heeds `Skip` only after a seek, and so shows a tap's hidden parts. The changelog has that step. Such a program was not run, and nor was a ticket with times under several angles.

## The two tests on real clocks

Each passed three times of three alone, with at most one bound tried twice. `TestScreensAreNearTheCameraAndInStep` also passed beside another hall. Paused angles were within 3 ms in 20 pauses, where 50 are allowed.

By reading, they fail for a lasting fault: a screen that settles late, angles that never agree, or a grant that is not divided. They do not for one that spares some tries.
A page that lands no tap would often pass, since a key frame is sometimes the part that is due. Landing is held by `TestATapLandsAtTheDelayAndIsSoonInStep` and the vectors.
The step for a replay also passes if its angles never agree, since the page returns to the cameras after 10 s.

## Changed tests

| | |
|---|---|
| `TestATapOnWhatNoLinkHoldsStartsAtOnce` | **Eased:** a camera's 40 ms now has the time for its hidden bytes added. Those are new, and replays keep 40 ms. [Since restored](on-schedule.md#taps-on-radios) |
| `TestAnEdgeThatHangsWhileItIsOverloadedStallsNobodyForLong`, `TestNoWatcherStallsWhenTheSenderOfAnOverfullWireIsCutOff` | Lost their marks, with the same workloads. A harder case of the first is marked |
| `TestTheGrantSurvivesALink` | Exempts the segments asked for in a tap's first slot, and not only the first one. Since replaced: a tap on a key frame has the old check. In the old case the second segment plays 0.5 s after the tap, before any plan can name the fan, so just those two are exempt |
| `TestAGapOfAnyLengthLeavesALiveViewingEnoughInHandToClimb` | Reads the delay where the viewing goes on, and not at the end. Since replaced: the old bound of 1 s at the end forbade the return to the delay. It now holds there less only the slow play, and the return is checked too |
| The reports' count | The old bounds hold at a delay of 1 s and with a dead path. A calm phone sends half |
| The judge | Lets a live tap start within a segment, and takes the hidden part off its delay, as the record's format does |
| `TestQuickChangesOfCameraStayLive` | Its bound went from 3.5 to 3 s. The case before a link answers is now a tap, and is tested as one |
| The fake gateway player | Calls itself ffmpeg, so the nights no longer use the playlists with parts. Only `TestScreensAreNearTheCameraAndInStep` plays those, amid no faults |
| `BenchmarkCameraToScreen` | `BenchmarkDelay` replaces it |
| The return to the venue's delay, N-phone-32 | Stricter |
| The restart, renewal, tracks, `signed` and bad-signatures tests | As strict, for the new playlists and appends |
