# N-players-10: a killed encoder garbled ffmpeg for good

Found by an independent test of the players, in about one player of eight.

**Cause.** ffmpeg asks for a segment ahead, and reads nothing while it waits out the gap in the time stamps. The edge took 6 s with no piece for a dead source, and reset the connection within a part.
Our first guess, that the reset only dropped what the player had yet to read, mended nothing: the sockets had 26 to 74 kB unsent, and a closed window.

**Mend.** A response waits up to a minute for a player whose window is closed. One that is given up with nothing unsent ends with no reset, and still without its last chunk.

**Cost.** Such a player keeps its socket for a minute.

`TestASegmentWaitsForAPlayerThatReadsItLater`, `TestAPlayerGetsAllThatWasSentOfASegmentThatIsGivenUp`
