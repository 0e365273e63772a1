# N-replays-4: after the origins restarted, the earlier of two encoders could have the feed

Found by an audit of the code and the journal. If the clocks had gone back, a new encoder also counted as the earlier one.

**Cause.** Origins saved nothing of live takes, so they knew only the encoder that had called.

**Mend.** Each saves the stamp of the take that has the feed. After a start, a lower one gets 503 until any take has video, or for 3.5 s. New encoders are stamped above it.

**Cost.** If the later encoder died while all origins were down, the camera returns 3 s later.

`TestAnEarlierEncoderDoesNotGetTheFeedWhenTheOriginsRestart`, `TestAnEncoderThatStartsAfterTheClocksWentBackIsTheLaterOne`
