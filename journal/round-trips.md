# Round trips before the first bytes

**The problem.** A tap took two round trips to its first bytes: one to hear the feed's segments, and one to ask for one.

**The choice.** The phone asks at once, and leaves the segment to the link ([the protocol](../docs/protocol.md#a-tap)).
