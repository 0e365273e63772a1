# N-replays-4: after the origins restart, the earlier of two encoders can have the feed

Found by an audit of the code and the journal. **Open.** Origins do not save live takes, so they know only the encoder that has called. Waiting for another would delay every camera's return. Next: save each camera's highest stamp, and wait only if a lower one calls. That was not tried.

`TestBugAnEarlierEncoderDoesNotGetTheFeedWhenTheOriginsRestart`
