# MPEG-TS with a lost end, and short losses, were published

A review of the manual and the history listed it.

**Cause.** Nothing looked at a stream's ends, and only losses of over a second counted.

**Mend.** Other bytes before the packets, a break within a packet, and three lost pictures over 0.2 s are refused. So is a capture that was killed, with the command that mends it. [A clean cut stays open](n-camera-what-cannot-be-told.md).

`TestAClipThatHasLostAnEndOrUnderASecondIsRefused`
