# Stated capture times

[Arrival alone](capture-times.md) left five kinds of footage misdated with no flag: a camera that is late from its first picture, one with no stamps that stays late for over a minute, any camera of an encoder with a wrong clock,
a lone step of sound in a camera's first seconds, and a loss in the first 0.3 s of a playlist's segment. No rule on arrivals can mend the first two, since they arrive just as a prompt camera does.

## The rule

`core/timeline/capture.go` has it, and knows no protocol. A reader only gives it marks: a stamp, and the time of day at which that was filmed.

A stated time is used if no picture has come before it, counting `delay_ms`, and one has come within 5 s of it. Otherwise the time is the arrival, and each date says which it is.

- **5 s** is how long cuts wait for a camera. A clock that was never set is off by far more. One that is slow by less cannot be told from a slow route, hence `capture_time: arrival`.
- **Counting `delay_ms`** protects venues behind a relay, which states when it sent a picture and not when that was filmed. There the declared delay wins, as before.
- **Between marks the audit still runs.** RTCP reports about every 5 s, and the stamps may hide a loss meanwhile. So a part counts as late by as much as the delay has grown since its mark. An outage that `gap.go` finds drops the mark.
- **Arrival now leaves out the encoder's own transit**: the pictures that the decoder holds, and 50 ms. Dates used to be 0.1 to 0.2 s late alike, which did no harm until some were true.

| A test camera, on three shared cores | Its capture times are off by |
|---|---|
| 1.3 to 1.8 s late, by arrival | 1.7 s |
| The same with SEI, by RTMP or SRT, with B-frames | 0 |
| With `PROGRAM-DATE-TIME`, or `prft` | 0 |
| With sender reports: pushed, one track or two, or fetched with RTP-Info and a Range | 32 ms. That is about a frame, and was not traced. |
| Prompt FLV by arrival, with 30 ms allowed for coding | 38 ms, so 50 ms are allowed |

The truth there is the sender's clock and stamps. No real camera was tried.

## What lost

| Option | |
|---|---|
| Use stated times only to measure the route's delay, and go on dating by arrival | It needs no link between a mark and ffmpeg's stamps. But it keeps the encoder's transit in the error, which B-frames or a busy machine take past 0.1 s. Not built. |
| Read SEI from ffmpeg's log | That would cover RTSP and playlists too, but adds to the parsing of a log. Not built. |
| Add the usual transit to stated times, so that they agree with the others | Angles would align, but no time would be true. Not built. |
| Delete the dater and the audit | Most SRT and RTMP cameras state nothing, and [each of those rules gains seconds](capture-times.md#what-lost) for them. |

`rtsp/marks.go` works out ffmpeg's stamp for a report. It can go when RTSP is read by a library that gives each packet its time.

## The encoder's clock

Each answer of an origin has its clock, which was read between the call and the answer. The estimate starts at the encoder's own, and moves only as far as an answer proves it wrong. So a slow origin shifts nothing, and with NTP the correction is nil.
If two origins disagree, the encoder's clock picks between them. That, and wrong clocks in general, ran only against a stand-in origin: the machine's clock was never set.

## The two flags

A step of the sound was judged by the tracks' lag before it, which a camera does not have until it has kept pace. Now any lone step in that time flags the camera until another undoes it. The cost is that a real gap in the sound alone does so too.

A playlist was flagged when three segments in a row were late, and plays three behind. With 120 ms lost at a segment's start, the flag came after that footage. Two late segments now raise it.
