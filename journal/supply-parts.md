# Parts from the camera to the link

**Problem.** A part must be published 200 ms after the one before it, but all the rules on takes and saved replays were made
for whole segments, which can be refused before anyone has seen them. Figures are from a shared machine at a load of 50 to 100
on 32 cores, so compare only within a table.

## Only the encoder ends a segment short

The obvious rule is that an origin ends a segment after a silence. We dropped it on paper. An origin cannot tell a dead camera from
a cut between itself and the camera, so it could sign "part 4 has no bytes" while the other origin signs part 4. That is two contents
under one name. So the encoder sends the empty part, and a segment whose encoder has died stays unfinished. Nothing waits for it:
the next encoder is a new take.

Origins copy and cut only whole segments, so the catalog's rules on saving, copying and expiry did not change. Their simulation runs its
old seeds as before, and others with cameras that send parts. Both kinds passed, on 3,000 and 1,000 seeds.

## One call for a part, and no session

A put carries one part at every rung, so rungs cannot get out of step and nothing waits for a missing one. The origin keeps no hash state
between calls: it hashes the previous part again, which doubles a cost of under 4 MB a second for each camera. An origin that lacks an earlier part says so, and the
client sends the segment again from its start. That one rule covers a restart, a lost call and calls that overtake each other. A streamed request for each segment
was dropped on paper, since it needs a second way to resume.

## Old replays

`v0.2.1` saved one fragment for each segment, with all the sound after all the picture.

| Option | |
|---|---|
| Send it as a first part and nine empty ones | Phones take it for a segment that ended after 200 ms. |
| Cut its bytes into ten runs | Nothing plays until the last run, while the phone counts the others as played. |
| Rewrite the files on upgrade | Rewrites confirmed data, and origins that upgrade at different times disagree on its digest. |
| **Keep the file, and make ten chunks when it is read** | Chosen. The saved bytes remain what origins compare and copy. It takes twice the memory while it is watched. |

So origins now copy the saved bytes by a plain GET, and not as links fetch. A test plays files that `v0.2.1` wrote, and another pins the digest
of the chunks, since both origins must make the same ones.

## ffmpeg was holding half a second

From a frame's entering an x264 that pushes by SRT, to the cutting of the part that ends with it. 320x180 into two rungs, the median of 32 parts, one run each.

| Each row adds to the one above | ms |
|---|---|
| As for whole segments | 751 |
| A fragment for each frame, not for 100 ms | 670 |
| No frame threads in the decoder | 379 |
| SRT's latency at 20 ms on both ends, not 120 | 272 |
| **The muxer does not wait for the sound** | **235** |
| Two encoder threads a rung, not three | 200 |

We had expected the muxer to matter most, and it was the decoder, which holds a frame for each of its threads. So the delay grew with
the machine's cores. We kept three encoder threads, since [the standard ladder needs them](camera-cutting.md). The decoder's slice threads do nothing for a
source with one slice, so one core must now decode it. That was not tried with 4K.

x264's rate buffer went from 0.5 s to 0.25 s for smaller key frames, on the strength of an earlier trial that was not repeated.

## The same wrong guess, twice

The relay's core began with a fixed patience of 20 ms for an origin and 40 ms for a link, which does well in a simulation with no
processors. [The supply tree](supply-tree.md) had already shown what that does on a starved machine. `BenchmarkFanOut` has 60 links in one process miss the
same segments at once, 120 times without a pause. Eight copies would be ideal.

| Copies sent by the origins | First run | Second run |
|---|---|---|
| `v0.2.1` | 8.5 | 8.0 |
| Fixed patience | 33.5 | 16.6 |
| **No less than twice what the next source has lately taken** | 17.2 | 16.6 |
| The same, and a source that beats its stand-in leaves the bench | 15.6 | 14.8 |

In runs of 32 on a busier machine, fixed patience gave 26 to 45 and the chosen rule 18 to 25. The last row was not worth another rule. It is still worse than `v0.2.1`.
The benchmark now checks ten signatures where it checked one, and so starves itself, and one late part benches a parent for 4 s.

A test also showed a slow origin being asked again for a segment that it was sending. A link now remembers what each connection owes it.
Another, with an origin frozen in mid-segment, lost that segment: the second origin had refused it a moment before it heard of the take, and was never asked
again. Refusals are now forgotten when a source fails.
