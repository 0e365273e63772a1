# N-report-2: a stall that the fan gave up on was never reported

An independent test of the report found it. The phone told of the viewing's end three times, all into a dead connection, and then forgot it.

**Fix.** Each new connection is told once more of the last eight viewings that ended within 15 minutes. That is about 150 bytes.

**Test.** `TestAStallThatTheFanGaveUpOnIsToldOnTheNextConnection`.
