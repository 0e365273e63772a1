# What phone and link say to each other

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**A tap first took two round trips**, and now takes one ([round-trips.md](round-trips.md)). The phone said `Watch`, heard the feed's newest segments, and then asked.
We thought that to ask at once it would need every feed's newest segment and sizes pushed to it all the time, or the links would
have to agree on "newest" among themselves. The first round trip also showed which links were alive and how busy
they were. It cost 0.7 ms at the median in the emulation, and one round trip on a real network.

**The cut follows from the length**: at most 32 equal pieces. A set of pieces is then one 32-bit number, and the
phone can split its requests before it has the manifest. The link sends runs of bytes, not whole pieces, so the size
of a piece does not set how long a path is blocked.

**Reports go over one path, not all.** That is 18,000 messages a second and not 45,000. The same path brings the
grant; if it falls silent, the next link to get a report answers with the grant at once.

**News rides on ticks.** Half of the house watches one camera, so telling them all of a segment at once made the
whole machine stall for 50 ms every 2 s. Each phone has its own tick, and hears sooner only if its buffer is short.

**A grant's age needs no common clock**; [the protocol](../docs/protocol.md) says how. A time to live would have been
simpler, and wrong: a grant that waited a second in a socket would still have looked new.

**The encoding is our own**, about 150 lines, in which each message lists its fields once for both directions.
Protocol Buffers would have added a generator for two languages, and a copy of every chunk. We did not measure it.

**A fan keeps a place in the plan for 4 s after a replay ends.** Most tap again by then, and start on a grant. It
idles capacity: in those seconds the house is about 19% under the optimum, which is 1% of match night's quality.
