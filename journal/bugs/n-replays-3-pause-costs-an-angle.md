# N-replays-3: a pause between settling and cutting can cost an angle

Found by an audit of the code and the journal. **Open.** Origins keep one seq beyond the window, and an angle needs all of its seqs. An origin that cut what is left would make another take than its peer. Next: the client settles that angle again. That was not tried.

`TestBugFootageThatACutWasSettledOnOutlastsAPause`
