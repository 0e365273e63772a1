# T8-5: a gap that is longer than its stamps say misdates the next 10 s

Found by a tester. A date goes by the promptest part of the last 10 s, and an outage moved those by its length in stamps. If the stamps showed only 1 s of 2, what followed passed for late, and was dated 1 s early.

When pictures return, nothing tells a longer gap from a delay. Only a delay is caught up afterwards.

| Option | |
|---|---|
| Believe the clock at once | After a stall of the network, dates would be late by the stall, and final. Not built. |
| Hold the pictures back until it shows | That delays fans, and a slow route takes seconds to catch up. Not built. |
| Make the date provisional if the pictures return from an outage over 0.2 s late | Built. It settles in 8 s, as a new source's does. If another outage comes first it goes by the stamps, so that a camera on a congested route is still dated. |

The cost is that cuts and changes of angle wait for those 8 s. A camera with true stamps that stays late for all of them is dated late from the outage on, and not only from 10 s after it.
`TestAnOutageThatIsLongerThanItsStampsSayIsDatedByTheClock`, `TestACameraThatReturnsLateAgainAndAgainIsDatedByItsStamps`.

## Where the stamps show no outage

A gap of 0.5 s or less in the stamps looked like any hiccup of the network, so the next 10 s were still early.

| Option | |
|---|---|
| Take every late return for an outage | Ends a segment, and makes cuts wait 8 s, at each hiccup. Not built. |
| Doubt the date at the next segment | Leaves up to 2 s misdated. Not built. |
| **Read up to 0.5 s ahead, and see whether the source gains on the clock** | Built. A backlog shows within a few pictures, which come at once, so fans lose nothing. With none, the pause becomes a hole. |

Pictures that a starved encoder has kept waiting are a backlog too, since the encoder rests while they are read ahead.
That was not enough. On two cores that also ran a browser, the decoder could not gain either: a new camera got a false hole in every segment and was never dated, and `make page` failed in 3 runs of 3.
So only a source that has been prompt for 10 s is judged, and its pace must hold to 50 ms and not 100. `TestASourceThatIsLateAgainAndAgainIsPausedOnceAtMost`.
Two more runs had no false hole. One still failed, while both encoders made only 8 s of video in 10 and so dated it late.
The cost is 0.5 s more of wait at a true gap. A route that has under an eighth to spare after a stall is taken for a gap, and gets a hole and a provisional date.
`TestAGapThatTheStampsHideIsDatedByTheClock`, `TestAHiddenGapInASegmentIsAHoleAndADelayIsNot`.

## What cannot be known

**Open.** Take two cameras that count their stamps, fall silent for 3 s, send 1 s of pictures at once, and then go on 2 s late. One has kept the first second of the silence, and the other the last.
Their stamps and arrivals are the same, and the second was filmed 2 s apart. So no rule dates both rightly. Nor can it be left undated: it was sent while it might have been the start of a whole catch-up, and a final date never moves.
It is dated as the first kind. Only that backlog is wrong: 1 s in the test. `TestOnlyTheBacklogAfterAHiddenGapCanBeMisdated` holds that, and `TestABacklogAfterAHiddenGapIsDatedByTheClock` shows the rest.

Likewise the few pictures that a decoder holds over a hidden gap are dated after it, and a gap of under 0.2 s passes for jitter.

## Other evidence does not help

That argument speaks only of stamps and arrivals, so we went through what else a source sends. This is by reasoning, and no real camera was tried.

A gap is hidden only if the pictures were lost before they were stamped, since a later loss leaves a step in the stamps. All that follows the stamping sees an unbroken run.

| Evidence | Why it is the same for both cameras |
|---|---|
| H.264's `frame_num`, MPEG-TS's continuity counters, RTP's and SRT's sequence numbers | They count what was encoded or sent. |
| SRT's source time | It is when the sender handed the bytes over, which for a backlog in the camera is just before they arrive. A backlog on the route is dropped at SRT's latency, and shows in the stamps. |
| RTCP's sender reports | Where they follow the camera's wall clock, they would give a gap's length, and so settle T14-2 for RTSP alone. They come seconds apart, so they do not give its place. A sender that works them out from its stamps tells nothing, and cannot be told from one that does not. |
| The sound | If it was lost with the pictures and is stamped by count, it has the same two readings. If it ran on, it gives the gap's length, which the clock gives too, and not its place. |

So the two cameras can send the same bytes at the same instants. Only a time of day in each picture would tell them apart, and a camera that has one has no need to stamp by count.

## The cut says so

What cannot be known can still be bounded. A part was filmed no later than any later arrival allows, less the stamps between them, and no earlier than the stamps since an earlier prompt part say.
The encoder holds each date against both bounds once a segment (`camera/audit.go`), and declares the stretches that are over 0.1 s off as `doubts`. Origins copy those with the take, and a cut lists them in `lacks`, as it does a provisional date.

| Option | |
|---|---|
| Move the date, or leave the footage undated | A replay may have been cut by it, and undated footage is in no other camera's cut. Not built. |
| Have the cut infer it from steps in the dates | A misdated backlog looks like any footage before a hole. Not built. |
| Only the later bound | Our first try. Of 300 random cameras, dozens were still misdated silently: a delay that is followed by a hidden gap is never seen to be caught up. Nor is a cut warned while the delay lasts. |
| Both bounds, for ever | One lost moment would put a warning on all the night's cuts. Not built. |
| **Both, the earlier one for a minute** | Of 300 cameras with under a minute of trouble each, 59 minutes were misdated, none silently, and 92 doubted. |

Two cases stayed silent. A camera that was evenly late for over a minute [was taken for one on a slow route](T14-2-late-after-a-hole.md#late-for-over-a-minute). And a doubt took up to 3 s to reach the origins, [until v0.5.3](../capture-times.md).

`TestFootageThatAHiddenGapMisdatesIsDoubted`, `TestNoRunOfHolesAndDelaysMisdatesFootageSilently`, `TestACutSaysWhichOfItsFootageIsDoubted`

## An origin that refuses doubts

A tester rolled the origins back to v0.5.0, and a camera that had once fallen behind went off the air. An encoder declares its take before each segment, and an origin answers 400 to any field that it does not know, so every segment was lost until the encoder restarted.
The binary protocol's rule, to skip trailing fields, held. The origins' JSON has no such rule, but the manual promises an upgrade or a rollback within one protocol version that fans do not notice.

| Option | |
|---|---|
| Origins skip unknown fields | It does not help v0.5.0, and a mistyped `length` would make a camera of a replay. Not built. |
| Send doubts in a header, or in a call of their own | Origins of v0.5.1 would silently miss them. Not built. |
| **After a 400, declare again without doubts** | A warning never costs video, whatever the reason for the refusal. Such an origin logs one refusal a segment, and its cuts lack the warning, as they always did. |

A new field in a declaration needs the same care. `TestAnOriginThatRefusesACamerasDoubtsStillGetsItsVideo`
