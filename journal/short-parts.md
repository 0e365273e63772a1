# A delay for each feed, and short parts

## The problem

At its least, a screen was 0.85 s behind the camera. Filling a part took 167 ms, and decoding and transcoding 220. The format allowed shorter parts, but no encoder made them.

## Where the setting lives

| Option | |
|---|---|
| In the take's description, declared by the encoder | A change would begin a new take, and another maker's encoder would have to know of it. Not built. |
| In the status's delay, for the feed that is subscribed | That number also scales the link's slack, and a phone takes the longest that any path tells. Not built. |
| **In the venue file, which the edge tells with the feed** | A reload applies it. The edge never tells less than the take's parts allow, so an encoder that has not been restarted costs no stall. |

The part length is no second setting. It is the longest with which one part can be filmed, one sent and a packet repaired: 200 ms at 0.6 s, 100 at 0.4, and 50 at 0.3.
A browser checks a signature in 2.3 ms on a server's core, and has two for each part, so 50 ms is for those who ask for it.

## Parts of a frame or two

At 30 frames a second, parts of 50 ms have one frame or two. Each begins with a frame, so every frame keeps its length, and a part is within the 45 ms that origins allow.
Dates, doubts and outages still go by positions of 200 ms, and only a position's first part is dated.

A part with no bytes ends its segment. So when a passed-through picture drops frames, a short part takes the next frame early, with an offset that shows it at its own time.
A picture with too few frames gets longer parts, as a new take.

A cut joins four chunks into each part, with no new boxes. It keeps the short parts only if a segment before its last ends inside a position, which would leave a hole in a part.

## Where the time went

From the filming of a part's last picture until a phone has checked the part, in ms, with parts of 50 ms. The camera is ffmpeg at 640×360, by RTSP on loopback, and the ladder has two rungs.
Each figure is the median of one run on three busy cores (`BenchmarkFromTheCameraToAPhone`). A part's first picture waits up to 33 ms more.

| Each row adds to the one above | Passed, mute | With sound | Transcoded, mute | With sound |
|---|---|---|---|---|
| Short parts alone | 9 | 213 | 183 | 245 |
| The decoder holds no picture | 17 | 216 | 127 | 211 |
| The source's AAC goes out as it is. The transcoder holds one frame and not three, and waits for no silence | 14 | 151 | 59 | 156 |
| The same, from a camera that sends each frame of sound at once, on a calmer machine | 9 | 111 | 51 | 117 |
| The least, worked out | About 5 | About 100 | About 15 | About 100 |

- **What is left with sound is the camera's.** Its AAC encoder holds two frames of 21 ms, a part needs the frame that it ends in, and its muxers hold one more each.
- **x264's two threads hold 33 ms.** With sliced threads, ffmpeg 5 encodes the rungs in turn, and the standard ladder took 1.6 times as long on busy cores. Not taken.
- **ffmpeg's muxer holds whichever packets have the latest stamp**, for a frame's time. The sound's stamps are now a quarter of a second ahead, so those are not the pictures.
- **Letting a part's sound trail its picture** would only move the wait into the player. Not built.

## What an origin pays

One origin on one core, six cameras of the standard ladder in real CMAF, and three rungs of each watched. One run each.

| Cores | Parts of 200 ms | Of 50 ms |
|---|---|---|
| Before | 0.170 | 0.437 |
| Each init segment is read once | 0.132 | 0.300 |

**The wrong guess was that calls cost most.** The origin parsed a track's init segment for every part, which was 36% of its time. Drills never showed it, since their video is opaque.
Of what is left at 50 ms, the library's reading of boxes is 21%, signing 15%, receiving 15%, and HTTP's own work 14%.
That last is all that a stream in place of calls could save, and a stream needs answers too, so it was not built. A reader of fragments without reflection would save more.

## A short origin

[Shedding](origins-shed.md) had left fans waiting 3 to 20 s at 30% of an origin's processor time. A profile of that showed **video at under a seventh of it**, and handshakes at 28%.
Controllers and the peer made 28 calls a second, where the origin had time for about 22. Each call that was late cost its connection, or a new one was opened beside it.

A goal for 300 fans, on three cores that were full and shared with other work. So the drill itself says that these waits do not count, and they only compare.

| Each row adds to the one above | Wait at 30%, s | At 50% |
|---|---|---|
| Before | 19, 19, 21, 23 (seed 1) | 0.65 (seed 12, an older phone) |
| A poll waits for the last, and a late call keeps its connection. A witness keeps its machine's identity | 6.3 (seed 1) | |
| A short origin answers polls after a rest, and gets no backlog while its calls are pending | 1.7 (seed 1), 2.0 (seed 2), 7.2 and 8.1 (seed 11) | 0.29 (seed 1), 1.6 (seed 11) |
| No declaration that says nothing new, and a shorter rest | 10 (seed 11) | 1.9 and 0.76 (seed 11) |
| Longer rests between a replay's higher rungs | | 1.1 (seed 11), 1.8 and 0.29 (seed 12) |

The last two showed no gain above the noise, and only the shorter rest stays. Commit 19473ef6 has them. A witness's calls [no longer rest](check-of-v0.6.0-camera.md#what-broke), and these waits were not measured again.

**Both bars were still missed, and 50% was not shown to be better.** [Fewer calls](fewer-calls.md) went on from here. At 30% a call takes 2 to 3 ms of the 40 that an origin has each second, and no function has a tenth of that.
At 50% the worst waits came late in the shortage, while a replay's higher rungs were uploaded, saved again and copied. Each rung rewrites its seq's whole file.

## An origin's memory

With six cameras, 590 MB of 788 was the window, and the rest mostly garbage, which was let grow to a quarter of the heap. It is now 48 MB or a twentieth, and the process has 710.
A saved replay's rungs above the second leave memory after 5 s unwatched, and not 30. That was not measured, and nor were 60 cameras.

The window is what stands in the way. Sixty cameras have about six seqs of 6.9 MB each, whatever `window_mb` says. Only moving their top rungs to a disk would cut that, at 3 MB a second for each camera.

## An encoder that stops

A signal ended its lanes at once, and what they held back was lost without a word. They now go on for up to 20 s. Each rung goes to one origin first, since origins copy from each other.
In a test behind a narrow uplink, sending each to both would not have fitted.
