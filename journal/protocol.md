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

## The exact rules

[The manual](../docs/protocol.md) says what to rely on. These are the cases behind it, as of v0.6.0.

To ask for that statement, name the feed in a subscription of viewing 0 with no wishes. Wait a random time of up to 3 s, and ask each edge in turn, over one path only. If none has it, pause for about 4 s, and twice as long each time, up to a minute.
Never leave a working edge that has the camera for one that has sent no `Cameras`, or says that it is cut off, whether it lists the camera or not. Keep the second connection to the sender, and return once it no longer says so: it says it only to phones for which it has set a place aside.

After an edge fails, a phone with video to spare first waits a random time of up to 1.5 s, so that fans with none connect first.

If a status names an unknown edge, or a sender that has not answered for 6 s, read `/v1/venue` again. Read it too a few seconds after the link regains a backup, and about every five minutes. An old address is signed too, so try each that you have for an edge.

| A live viewing that is | |
|---|---|
| Starting | Decodes from the key frame, and shows from the part that is due. It waits 55 ms from the first answer for those parts, and no longer than 76 ms from the tap at the default delay, and then shows the last that it has. On a feed under 0.6 s it jumps the rest, if that comes within 1 s. The list of cameras says when their key frames are due, so pick the first rung for all of those bytes. |
| Behind | Plays up to a tenth faster, while it has enough in hand. If it stays over 1 s behind, it leaves out the ends of segments. |
| Ahead, as at a camera's first picture | Gathers up to 0.8 s, and then plays up to a tenth slower. |
| Stalled | Stays that much further back, by 1 s at most, until it has had no stall for 20 s. |

It skips ahead if it falls over a segment behind where a new viewing would start, or the origins have lost its segment. It follows a short name to a new take.

### Which rung, and which path

- Never take more than the grant. With no fresh grant, take rung 0. Change rung only between segments.
- Stay under the edges' ceilings, unless that is more than one rung below the fair one. [`abr`](../internal/core/phone/abr/abr.go) forecasts the buffer for each rung.
- Deal parts to paths by the grant's split, and prefer whole parts.
- If a part is about to be late, ask a second path too, but only one whose edge reports enough slack and is not overloaded.
- Avoid a path whose edge has no plan or is draining. Stop using one that is silent or sends wrong bytes.
- Say goodbye with an idle report, and again on each later connection. A phone that hangs up on a path that it has not just reported up [counts as cut off](../docs/api.md#fans-who-are-cut-off-or-gone).
- If all its edges are overloaded and lower its rung, a phone uses only that path, and reports half as often.
- If an overloaded edge has no place for the fan, send it reports but no subscription.

### Silence

How long an edge may write nothing to a watching phone follows from its last status ([`Status.Silence`](../internal/core/proto/timing.go)). It is never under 0.5 s.

| The path | At most | Or until a part that it owes plays within |
|---|---|---|
| Has the whole grant or there is none | 0.5 s | |
| Has most of the grant | 1.2 s | 0.3 s less than the slack or the delay, but at least 1.1 s. Any time, if the slack is under an eighth of the delay |
| Any other | 2.2 s | The same |
| Leads to an overloaded edge | 1.2 s with most of the grant, or else 4 s | 0.1 s |
| The same, with no place for the fan or under 0.1 s of slack at the lowest rung | 4 s | |

A phone shows `~JWT.PROOF`, which is valid at one edge. A stock player shows `JWT.KEY`, valid at all, or `JWT.PROOF`. One that is redirected shows a proof or a voucher for the next edge alone. On a shared link a mark, signed by `KEY`, goes before the `~`. A player with neither key nor mark counts as a second viewer once it is redirected, unless its JWT has `"kestrel_stock": true`.
