# T61-1. In a camera's hole, its monitor showed another instant

**Found by** an independent test of the clients. Paused in the 10 s for which a camera was off, the desk showed the picture of its return under a plain caption.

**Cause.** An instant in a hole maps to the return, and the monitor only asked whether it held that picture.

**Mend.** It also asks whether that picture was filmed at the instant, and otherwise says "no picture".

`TestAMonitorHasNoPictureOfAHole`
