# Seeks, slow motion and angles

**The problem.** Fans could only play a feed from its start. They want to pause, go back, slow down, and see the same instant from another camera.
All of that has to stay under the five promises, and the phone's core has no room for a second way of fetching.

**The design.** There is one new input, a tap with a start point and a speed (`phone.Cue`). Rewinding, stepping, changing angle and ending a pause are all
that. A subscription could already name any seq and any pace, so links learned nothing new but where the origins' window ends.

## A point between key frames

Cameras' key frames are not in step, so the same instant of another angle lies up to 2 s after one.

| | Off by | Cost |
|---|---|---|
| Go to the nearest key frame | Up to 1 s | As a tap |
| Play the old angle on until the new one's next key frame | Nothing | Up to 2 s before the picture changes. Not built |
| **Fetch from the key frame, and decode without showing** | A frame | Up to five and a half times a tap's bytes before the first picture |

A change of angle, and anything while paused, takes the last. The first rung is chosen by all of those bytes, so it is mostly the lowest, until the next key frame.
A scrub while playing takes the first: on a phone, a second of the window is ten points of the scrubber, which is less than a thumb.

Simulated with 9,000 seats, on `rewind-night` cut to 75 s, which leaves both goals and little else:

| | Viewings | Wait: median | p99 | The same before the quicker start was merged |
|---|---|---|---|---|
| Taps | 31,500 | 0.025 | 0.072 | 0.033, 0.091 |
| Scrubs, to a key frame | 16,798 | 0.028 | 0.073 | 0.035, 0.093 |
| Seeks to an exact instant | 21,002 | 0.043 | 0.108 | 0.048, 0.140 |

So a scrub is as quick as a tap, and **an exact seek is half as slow again**. Every promise held, and no seek was off by more than 0.018 s. The quality was 0.81, where match
night cut to the same length has 0.87: a house that taps three times as often spends more of its time on first segments. The evening ends each pause and begins each slow
motion with a fresh seek, which is the Go client's simplest way, and worse than the page's.

Giving the skipped parts more time before a second path is asked moved neither the wait (0.165 to 0.170 s, with 900 seats) nor the waste, and was dropped.

## Slow motion and the plan

| | |
|---|---|
| Report a lower top rung | The plan frees the bytes, and the fan gets the worst picture just when looking closest |
| Be fair in rates | A fan at quarter speed gets four times the bitrate of its neighbours, and frees nothing |
| **Be fair in rungs, and charge each rung at the fan's speed** | The same picture as everyone, and the rest goes to the others |

The report has the speed, and the solver has the ladder three times. Links need no change, since their accounts already count playing time. The judge's optimum
charges the same way, and a new rule holds each written grant of a slow viewer to its rate.

## The page keeps what it has

A fresh tap for each press of the speed button would start 8 s of quarter speed at the lowest rung. So the page changes the element's rate at once, keeps its buffer, and taps
again at the end of the last whole segment that it has, saying how long it can wait (`Cue.In`). A pause works the same way, and steps are seeks within that buffer.

Chromium showed the key frame for a moment before a seek's first picture, in one change of angle in six to twelve. Appending all of the skipped parts in one call did not stop it, nor did sending
the element to the point while it had only the init segment. Starting the timeline at 4 s did: there is then nothing at 0 to show.

`make page` reads the instant off the screen. Since then, in 84 changes of angle, live, rewound, paused and in a replay, the new picture was from 37 ms before the old one to 34 ms after. It took 50 to 80 ms
to show on a fairly quiet machine, up to 120 ms at a load of 28 to 50, and up to 199 ms at a load of 100. Falling out of the window at quarter speed stopped the picture for 0.29 s.

## Wrong guesses

- **A live seek held its point while it had parts to skip.** A stalled screen stops at the end of a part, so the last skipped part left nothing to skip and nothing shown, and a starved phone
  jumped 2.6 to 7.8 s ahead. Five of 42 wild nights with seeks showed it. It now holds until a picture is shown. A live fan who has fallen over 8 s behind still goes to the camera, and the judge allows that.
- **The drill's crowd noted the end of a viewing, and then asked what was showing.** Held up between the two, it made 3 of 7,560 seeks look up to 0.34 s off. It now asks first, and asking does no other work.

## Drilled

900 seats on 6 links for 160 s, on ten cores that other work filled. The drill itself took 2 of them. It said each time that the machine had not kept up, so **none of these waits counts**.

| Run | The crowd was held up, or the cores full, for | Wait p99, s | Quality | Long stalls | Promises |
|---|---|---|---|---|---|
| 1 | 11 s | 0.74 | 0.88 | 27 | 5 broken |
| 2 | 63 s | 2.84 | 0.74 | 570 | 5 broken |
| 3, at a higher priority | 90 s | 0.54 | 0.87 | 0 | All held, and no seek was off by over 0.009 s |
| 4 | 101 s | 2.72 | 0.80 | 320 | 5 broken. No seek was off by over 0.008 s |

## Drilled at full size

One drill of the whole of `rewind-night`, with 21,002 seeks, held every promise and had no long stall. No seek was off by over 0.018 s. Seeks waited 0.048 s at the median and 0.157 s at p99,
and all viewings 0.139 s at p99, at quality 0.907. The drill said that its machine fell behind for 4 s, so those waits do not count.

## The rules for seeks and for keeping up

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### A seek

A seek is a tap that names a take, a media time and a speed: full, half or a quarter. Its first subscription has the take and the true seqs, so it too
takes one round trip. It starts at the segment that holds the point. The parts before the point are needed at once, and are decoded but not shown.
They count towards the choice of the first rung.

- A **rewound** viewing stays as far behind the camera as it is. If its next segment has left the origins' window, it goes to the oldest but one,
  and it skips what the origins have lost. If its point is not yet filmed, it starts where a tap would. A seek to a replay's end ends the viewing.
- A seek that is **live**, as when a fan changes camera, shows its point first and then catches up like any live viewing. It gives the point up if that is over four segments behind a tap's start.
- In slow motion a part plays for 400 or 800 ms, and the report has the speed. The plan raises that viewer a rung at a time with its equals, and its
  split adds up to only a half or a quarter of the rung's bitrate.
- A pause is the end of a viewing. Nothing is kept for it.

The same instant in another angle is found from the dates in the list of feeds.

### Behind the camera

Where a viewing starts and how it keeps its distance have since been [replaced](on-schedule.md).

The venue sets how far behind the camera screens should be: `live_delay_s`, 2.5 s by default and 0.6 s at least. That time is the buffer from
which a phone rides out a fault. A viewer's **aim** is that setting plus its recent stalls, which count for 1 s at most, and fade by 1 s a minute.

Playing can begin only at a key frame. So a live viewing starts at the newest segment whose filming began at least 0.7 of its aim ago, which can be
up to 2 s too far back. It then plays a tenth faster, while it has enough in hand, until it is at its aim. If it stays over 1 s beyond the venue's setting, it leaves out the ends of segments.
A replay starts at seq 0, and plays every part in order. No phone wishes for a segment more than about 4 s before it begins to play.

A live viewing moves on in these cases ([`follow.go`](../internal/core/phone/follow.go)):

- It has nothing to play, and is more than a segment behind where a new viewing would start. It goes there. If its screen is over 2 s further behind than its aim,
  or 8 s until a live seek has caught up, it does not wait for a stall.
- The origins have lost its segment. It goes to the next that they hold, once it has nothing to play, or once it has asked every link for the next part and none has answered in 0.6 s.
- A segment above the lowest rung has stalled for 0.5 s, and the next has begun. It leaves the rest, since only the next can have another rung.
- The feed's name has passed to another take. It plays what it has in hand and follows, unless the tap was on a full name. A fan who has rewound
  follows only when there is nothing more to play, and stays as far behind.

## A replay's angle lost its instant

`make page` showed that a change of angle in a replay began the new angle from its start, and said "Went back 2 s". CI does not run that test.
A plain tap on a replay counts as live. Since [each feed has its own delay](on-schedule.md), its cue had an unknown delay, for which a live viewing drops its point. A replay's cue is no longer live. In Chromium four changes then landed within 36 ms, and `playback.test.ts` has the case.
