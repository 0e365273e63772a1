# A withdrawal handed the feed to the earlier encoder

An independent test of live cameras found it.

**Cause.** Each new take got a new stamp, so the encoder that returned last won.

**Mend.** The take that follows a withdrawal asks for the withdrawn one's stamp. It costs nothing.

`TestTheLaterEncoderKeepsTheFeedOverAWithdrawal`
