# N-replays-8: an origin that had not read its disk answered as if it were empty

Found by an independent test of disks. After 30 s of slow reads the list was empty, and a confirmed name played other video.

**Cause.** Giving up the wait for a disk counted as having read it.

**Mend.** The venue's list, look-ups and new names are refused until the disk is read. A peer that has told all can vouch for names. Our first mend also answered encoders with 503, where they wait for a 404 to declare again.

`TestAnOriginThatHasNotReadItsDiskDoesNotTakeItForEmpty`
