# Capture times: right, or in doubt

The encoder gave each picture one final date. Its doubts followed up to 3 s later, and reached only cuts. A date that proved wrong stayed wrong.
[Some cases cannot be decided](bugs/n-camera-what-cannot-be-told.md) from stamps and arrivals, so each new rule had only moved the error to the opposite case.

## The invariant

A date is within 0.1 s of the truth, or is provisional, or its part is in the take's doubts from the moment that it is published. A date that anybody has seen as sure never moves.

- **The doubt goes first.** The audit looks at every part. One that is late is `pending`, and the take is declared again before it is put. Within about a second it has caught up, or is doubted. A cut waits for that, and fans hear only of what lasts.
- **Doubts reach everybody.** A replay has those of its footage, and gains later ones. Edges list them, and the desk and the fan's page say so.
- **Hindsight corrects.** A date that was never sure moves once later parts prove it late. Dates merge by their minimum, so that needed no new message.
- **Each owner states its own doubt:** the playlist, the rate's meter, the dater whose source still gains on its first backlog, the feeder whose pictures wait, and the timeline after a step in one track.
- **The venue file can state** what no source shows: `source_kind` and `source_fps`.

## What lost

| Option | |
|---|---|
| An earliest and a latest time in each date | A take has 16 dates, of whole seqs, and old origins would refuse the field. Stretches already existed. Not built. |
| Every cut waits 3 s for doubts | Slows every goal for a rare fault. Not built. |
| Every late part is a doubt for fans too | Each hiccup would send a new list to every page. Not built. |
| Refuse a source that does not say what it is | Venue files that work today would stop. Not built. |
| Delete the rules that choose: `camera/gap.go`, the dater's `doubt` and `catchesUp`, and `timeline/catchup.go` | Tried, by turning each off. After a hidden gap, 11.4 s were misdated where none had been. A slow catching up misdated 2 to 3.4 s, and all 12 cameras that drop frames to catch up went 0.3 to 1.5 s out of step. These are the commoner halves of the pairs that look alike, and a warning is worse than a right date. So the rules stay, but only to pick the likelier time. None of them makes a date sure. |
| Correct a date by the same bound that excuses a hiccup | Our first try. That bound looks at earlier parts, so it undid the right date after a hidden gap, and 10 s were misdated. Only later parts prove anything. |
| A whole minute's drift as the allowance against earlier parts | As it was. A date that had been corrected only in part then passed for sure, in 1 of 300 random cameras. The allowance now grows with the time between the two parts. |

## What it costs

A hiccup of over 0.1 s costs two more declarations, and a cut that ends in one waits about a second. An origin of v0.5.2 refuses `pending`, logs that, and gets that declaration again with no doubts.
A replay's doubts never shrink, so it may warn of footage that was put right later. A corrected date changes that segment's `EXT-X-PROGRAM-DATE-TIME`.

Three things stayed silent, until [sources' own times and the label for arrival](stated-capture-times.md). A camera that is late from its first picture is one on a slow route. So is [one with no stamps](bugs/T14-2-late-after-a-hole.md#late-for-over-a-minute) that stays evenly late for over a minute.
And since a camera's clock may drift by a millisecond a second, a lasting delay of up to 0.16 s can pass for that.

## The exact rules

[The manual](../docs/video-in.md#capture-times) says what to rely on. These are the cases behind it, as of v0.6.0.

| In doubt | For how long | What helps |
|---|---|---|
| A camera that has fallen over 0.1 s behind, or has lost pictures and hidden that in its time stamps | Until it catches up, which also puts its times right, or connects anew. With no time stamps, or with stated times, for a minute at most. | A better route. Restart the camera. |
| An encoder that is short of processor time | While pictures wait for it. If it started so, dates other than those of MPEG-TS and FLV are late until it has caught up. | More cores, or a faster `preset` |
| Bare H.264, HEVC or JPEG, which has no time stamps | About 12 s, while its rate is measured. It also comes on 2 s later. | `source_fps` |
| A URL that states no length, and comes so fast that it is taken for a recording | Always | `source_kind` |
| Under 10 pictures a second | Always | A higher rate |
| A playlist whose segments have come 0.1 s off their times | Until the dates have followed, by 1 ms a second. Beyond 0.3 s, until it connects anew. | Restart the camera |
| DASH of low latency with no `SegmentTimeline`, or whose segments cannot be found by a list or a number | Always | A timeline, or HLS |
| Sound that may have moved, after a step in one track's time stamps | Until the other track follows. The encoder logs it. In a camera's first seconds, a gap in the sound alone counts too. | Restart the camera |
| A camera that drops while it calibrates | For that footage | Stated times |

### Limits

In each case two different events send the same bytes at the same instants. Kestrel takes the likelier.

- **A delay looks like a loss that the time stamps hide**, unless the camera states its times. A backlog after such a loss, and the 10 s after one of under 0.2 s, get early times and are flagged. A camera that stays late gets late ones. If it was late from its first picture, only the label "by arrival" warns of that.
- **A camera that drops within about 4 s**, or before it has sent its backlog, has no capture times unless it states them. MPEG-TS and FLV need only 1.5 s beyond their backlog. Such footage is in no other camera's cut, which says so.
- **A wrong step in one track's time stamps looks like a correction**, if it is of the sound and under 0.1 s, or takes a track that lags ahead by under twice its lag. It is believed, so the sound moves by that much, and the camera is flagged.
