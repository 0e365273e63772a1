# N-replays-3: a pause between settling and cutting could cost an angle

Found by an audit of the code and the journal.

**Cause.** An angle needs all of its seqs, and its first can leave the window meanwhile. An origin that cut what is left would make another take than its peer, and no bounded memory outlasts every pause.

**Mend.** Origins refuse a freshly settled cut in that case, and the caller settles the same play once more. Only the footage that has really gone is lacking.

**Cost.** A second look, in that case alone.

`TestAnAngleOutlastsAPauseAfterItsCutWasSettled`
