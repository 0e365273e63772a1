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
