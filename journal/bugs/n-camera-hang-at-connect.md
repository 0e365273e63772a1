# A camera that hung as it connected was lost for a minute

An independent test of live cameras found it.

**Cause.** Only pictures were watched for, and the first had a minute.

**Mend.** A read that waits for 5 s ends the connection. A relay that needs longer to start costs one or two reconnections, since the time doubles up to 20 s.

`TestASourceThatHangsBeforeItsFirstPictureIsDropped`
