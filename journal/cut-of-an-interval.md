# What a cut is of

## The problem

The review of v0.4.0 found four faults of cuts ([W1, W3, W6](bugs/W1-cut-loses-the-play.md), [W4](bugs/W4-cut-dropped-or-doubled.md)). Three had one root. A cut was of the newest
unbroken footage of its lead, and the other angles and the warnings were judged against that footage, not against what was asked for. So nothing could ever be missing.

Now the play is an interval of the venue's time, and `core/cut` decides, without I/O, what each camera has of it.

## Keeping footage on both sides of a hole

Only the last was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Keep the longest run, and warn | Still loses footage that the origins hold. |
| A replay for each run | No change to the origin, but a fan sees half a goal, and must find the rest among the angles. |
| Fill the hole with empty segments | An origin refuses an empty segment, and no player has met one. |
| Splice the runs, each with its own date | **Chosen.** A replay of a camera that dropped already looks like this, so disks, links and phones need nothing new. |

Takes can be spliced only if their headers are equal. With real ffmpeg they are, across a restart. If they differ, the shorter piece becomes a further angle.
An unfinished segment is spliced too, as far as it came: that is up to 1.8 s just before an encoder died.

## What "now" is

The caller's clock was ruled out: only the encoders' clocks are promised to be right. Now is the lead's newest picture plus its silence, which an origin measures on
a monotonic clock, or another camera's newest picture if that is later. A healthy lead still ends the cut at its own newest picture, so the usual cut waits for nothing.
A lead counts as stopped after 1.2 s, if it is known to send parts, and otherwise after 3 s. Waiting for one more part to prove it alive would have cost every cut
up to 0.2 s, and 2 s with an encoder of whole segments.

## Two origins that hold different things

One origin must have all of an angle to save it. Origins in touch copy within a second, so the cut waits that long, and then takes the larger share and names the rest.
Making an angle from both was ruled out: it would be on no disk, and unplayable, until they met.

## The twin

`twin_test.go` knows when each part was filmed and which origins it reached, and judges 2,000 random evenings part by part. The first version passed the existing
tests and failed on seed 151. To pass over the small steps by which dates follow a drifting clock, it ignored any gap of up to 0.1 s, and so also the first 82 ms of
a long gap that began just before the end mark. A gap is now judged by its whole length.

## Once only

| Option | Verdict |
|---|---|
| The console remembers requests | Lost with its controller, and unknown to the next console and to the command. |
| The take is a digest of the request | Two origins that settle differently would sign different bytes under one name. |
| "The name is taken" means success | Confirms an old replay as a new play, and cannot say what it lacks. |
| Origins save the settled cut with the replay, under a digest of the request | **Chosen.** It is copied and kept like the replay. A repeat can also finish a replay that a crash left half made. |

A request with no end means another play each time, so it is a repeat only if it brings a key. The look-up runs beside the settling, and adds no round trip.
Origins that are apart cannot know of each other's takes without one of them refusing to work, so both are kept, and links show one.

## The rules for cuts

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### What a cut keeps

A cut is of an interval of the venue's time, the **play**. Each angle has all that its camera filmed of the play, before and after any hole or restart of its encoder.
Players skip what is missing. The answer says what each angle lacks, and the command and the desk show that:

    warning: main lacks 1.1 s, from 20:31:09.1 to 20:31:10.2: its encoder restarted

| Reason | Means |
|---|---|
| the origins hold nothing older | It has left the window, or the camera had not started. |
| it was off the air; its encoder restarted | Nothing was encoded then. |
| that video did not reach the origins | The encoder could not deliver it, or the origins that answered have lost it. |
| that video had not arrived yet | The cut could not wait any longer. A new cut, with another name or title, can have it. |
| ...has no capture time | The footage is undated. |
| its capture time is a first guess | The footage is kept by a provisional date, so it may be a second or so off. The replay gets the final date if one comes. |
| only an origin that could not save it has that video | The origins are cut off from each other, and each has some of the angle. The larger share is kept. A new cut can have it all once they meet. |
| no origin that answered has saved it | If another origin has, the angle appears when they meet. |

A camera is **off the air** once no video has come from it for 3 s. A cut with no end runs up to now all the same, and also if the named camera's pictures are late. If the camera that was named has none of the play,
fans first see the one that has the most. If no camera has any, the cut is refused.

**A cut waits** for the end of the play from every camera that is on the air, for at most 5 s and the venue's longest `delay_ms`. Leave a slow camera out of `angles` to be quicker.
It waits up to 10 s for a provisional date. It stops waiting when the start of the play leaves the window, unless the named camera's own pictures are still due.

### Repeating a cut

Origins save each request with its replay. A repeat finishes that replay if need be and gets the same answer, through any console or the command, also after a restart.

- **The desk** gives each press its own line, and repeats it by itself until it is confirmed or refused. If the page is closed meanwhile, look in the list of replays before you cut again.
- **The command:** run it again with the same name. With times of day for its marks it gives the first answer. Marks such as `12s` now mean another play,
  so if the first run made a replay, the second is refused and says when that was cut.

If a repeat reaches only an origin that has not heard of the first try, each origin may have made a take. Fans are shown the longer, and withdrawing either withdraws both.

### Angles, pictures and expiry

**Angles.** Each other camera's angle is a replay of its own, such as `goal-1.net`, and is saved and copied like any. Fans are shown it with the replay that was
named, its **lead**, and it expires or is withdrawn with that. One can also be withdrawn alone. A lead and its angles count once against `max_replays`,
and all count against `replays_mb`: 16 s from six cameras take about 350 MB of the standard ladder. A replay has at most 15 other angles. A camera that has no
dates is left out. If an encoder restarts with other settings during a play, the shorter piece becomes a further angle, such as `goal-1.net.2`.

**The small picture** is a key frame from the lead's second half, 160 by 90 and at most 3,000 bytes. The origin makes it, and needs no ffmpeg. A replay has none if it
was uploaded without one, if an earlier version saved it, or if another encoder's key frames have several slices.

Past `max_replays` or `replays_mb`, the oldest replays expire. They are ordered by a logical clock, so a wall clock that
jumps changes nothing. If both origins made replays while they were apart, nobody can tell which side's are older, so
these do not push each other out: the limits can then be exceeded by about as many replays, until later ones replace them.
Origins go by the newest limits that any of them has. One that is alone deletes nothing, unless its disk is nearly full or you lower the limits by a reload.

`kestrel withdraw` prints the full name of what it has withdrawn. While the only origin that has a replay is down, the
others cannot know what its short name stands for, so the command fails and says that nothing was withdrawn. Give the full
name instead. `kestrel replay` printed it, and so does `printf 'goal-1~%012x' TAKE`, with the `take` that any link lists at
`/v1/feeds?all`. The origins that are up cannot check that name, and the command warns of that. If all answer and none has
it, the command fails. It also warns if the
short name was never settled, since the absent origin may have a second replay of that name.

Withdrawing a camera's feed drops all its footage, also any that only an absent origin has. It returns as a new take with the first segment that was filmed wholly afterwards. That is within two segments, and the `delay_ms` that those pictures take to arrive.

## The exact rules

[The manual](../docs/replays.md) says what to rely on. These are the cases behind it, as of v0.6.0.

If an encoder came back with other settings during the play, the shorter piece is a further angle, such as `goal-1.net.2`, and the answer says so.
If the video had not arrived yet, or an origin was cut off, a new cut under another name may get it all. If the named camera has none of the play, another leads.

A cut whose end is up to 5 minutes away waits for it, if the whole play fits in `window_seconds`. Otherwise it has what there is, and says so. The caller does that waiting, so a script whose controller fails repeats its request at another.

A download is a fragmented MP4 of the highest rung, with the first sound and no captions. It is not encoded again, so a segment that lacks that rung has its next lower one. Unless the take is [switchable](../docs/api.md#switchable-takes), all segments then do.

A cut waits up to 5 s, plus the longest `delay_ms`, for every camera's video, up to 10 s for provisional dates, and up to 2 s to learn whether late pictures catch up. Leave a slow camera out of `--angles` to be quicker.

**A cut is safe to repeat.** The desk retries by itself: if you close it meanwhile, check the list before you cut again. For the command, use the same camera, name and title. A repeat with no `--to`, or with relative marks such as `12s`, is refused if the first run is known to have succeeded.
