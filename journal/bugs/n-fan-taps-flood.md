# N-fan-taps: links hung up on a page that changed camera too fast

Found by tracing `TestThePageSaysWhereInTimeItIs`, which failed now and then on four cores.

**Cause.** A change of camera costs a link about six messages, and it closes a connection that sends over 30 a second. In the test's 150 taps, links hung up 17 times. The last tap's picture then took 0.09 to 0.59 s, and the test allows 0.7.

**Mend.** The page changes camera at most every 250 ms, and the last pick wins. A tap that follows another so closely waits for up to 0.35 s. A program that calls the player library or the Go viewer that fast is still hung up on, and dials again.

**The test was wrong too.** It took its first reading for the venue's delay plus the encoder's.

- A tap starts up to 0.75 s nearer than the venue's delay, by the camera's phase, and stays there. One of eight starts was 0.36 s nearer, and the test's margins are 0.2 and 0.5 s.
- The page counts from when a picture reached an origin. An encoder that loses 1.5 s, as one logged, therefore leaves it saying "Live" where the test forbade that. This would explain a failure at 5.7 s behind the camera, whose logs were not kept.

It now asks the origins how far the camera has got at each reading, with the same limits and taps, and also fails on any hang-up. It checks the encoder's delay by itself, against the clock in the pictures: that is about 0.26 s, and the least of four readings must be under 1.7 s.

**Not traced.** Why that encoder fell behind. The whole test takes 2 to 2.7 cores of four, of which the nodes take 0.8, the browser 0.4 to 0.9, and both cameras with their encoders 0.8. Beside five busy loops on the same cores, no encoder fell behind.

**A later failure.** After 8 passes of 8 on four cores, it failed in 1 of 6 runs that shared those cores with a second hall and its browser. One round of taps had lost 2.3 s, where 1.1 is usual.

We then sampled the encoders' delay through 24 rounds, on three cores beside a busy loop. With steady encoders a round lost 1.07 to 1.12 s. The three worst lost 1.5 to 1.8 s, and in each an encoder had been 0.8 to 1.1 s late during the taps, and had caught up by the reading. The last picture had come within 0.35 s, and the page rightly said "−4 s".
So the test charged the page with what an encoder made up after the last tap, and failed if that was over about 0.6 s. It now measures against the origins' clock as it stood at that tap, with the same limit. A page that is over the limit by the later clock must not say "Live". The first failure kept no such samples, so it is only likely to be this one.

In those 24 rounds a link also hung up once. That was not traced.

With three busy loops on three cores the encoders never keep up, and the test fails for that.
