# G2: ffmpeg got a whole replay at the lowest rung

Found by a tester. ffmpeg fetched 8 s in 0.46 s, before any plan had heard of it.

**Mend.** A led player's second segment waits for its first grant, for 1 s at most. While it is below its top rung, it is sent no more than 5 s ahead. The same replay now takes 1.0 s.

**Test.** `TestFfmpegGetsAReplayAtItsGrantedRung`.
