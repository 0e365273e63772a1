# Dialling belongs to the phone's core

The Go and the TypeScript phones are tested against each other, step by step. The code around them, which holds the sockets, was not,
and each had its own rules for redialling. The simulation of elections had a third set. So no simulation could say how a real
phone comes back after a link fails.

Now the core's output says "dial" and "hang up", and the code around it reports what came of each dial.

## Where the two differed

| | Go | Browser | Now, and why |
|---|---|---|---|
| Pause between dials | 50 to 200 ms | 100 ms to 2 s | Go's. A stall must end within a second of a link's return. |
| The pauses start afresh | After a connection of 3 s | At the first frame | Go's. A link may welcome and then fail. |
| After a refused ticket | 3 s | As after any failure | Go's. Each try costs the link a handshake. |
| After a dial with no answer | No pause | A pause | Go's ([why](rescue.md#coming-back-after-a-cut)). |
| Limit on connecting | 0.4 s for TCP, 8 s to the WebSocket | 4 s for all, the first frame included | Go's, but a browser cannot see TCP's handshake, and keeps 4 s to the WebSocket. |
| Limit on greeting | 8 s, to any frame | Part of the 4 s, to any frame | 8 s, to a `Welcome`. In both, a link that sent something else was never dialled again. |
| A frame that goes wrong halfway | Its earlier messages count | None counts | Go's, which needs no copy. |
| A link named twice in a move | Counts once | Two paths | Go's. |
| A fifth link | Not dialled | Dialled, and ignored | Go's. |

The Go client changed in two small ways. A link whose address changes is dialled after a pause, where it was dialled at once. And a
dial that times out has the error "no good answer in time".

Three things stay outside the core. Only the Go client can ask the kernel whether a quiet socket has unread bytes, and can bound
a frame before it is read. Only the browser has to search for its links, since it cannot read the signal.

The pauses are random, and both languages must draw the same numbers. `math/rand`'s generators need 64-bit products, which JavaScript
has only as `BigInt`, so the core has a 32-bit generator of four lines.

## That nothing else changed

The shared test vectors had to change, since their links now answer dials. So the new inputs were played to the old TypeScript phone.
Over 60 evenings and 1,540 segments it sent the same messages, but for `Hello`, and handed over the same segments at the same times.
Dials, hang-ups and wake-up times were left out of that comparison.

The rung was then moved into one function, `chooseRung`, from six places in three files. The vectors stayed the same, byte for byte.

One `rehearsal` of each version, side by side on a busy machine, with no network delay:

| | Wait p50 | Wait p99 | Quality | Waste | Longest stall |
|---|---|---|---|---|---|
| Before | 0.042 s | 0.102 s | 0.910 | 0.25% | 0 |
| After | 0.042 s | 0.102 s | 0.911 | 0.30% | 0 |

Three earlier runs of the old version wasted 0.17 to 0.21%, so one pair cannot tell whether that has changed.

## The rules for dialling

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

| The phone gives up on | After | It dials again after |
|---|---|---|
| TCP's handshake | 0.25 s, every fourth time 0.95 s, and every twelfth 1.95 s | No pause |
| The `Welcome`, once TCP's handshake is done | 8 s from the dial | No pause |
| The `Welcome`, in a browser, which cannot see TCP's handshake | 4 s from the dial | No pause |
| A silent connection, while watching | 2 s, or 8 s if the link has said that it is overloaded | No pause |
| A connection that fails | At once | 0.15 s |
| A connection that the link closes with status 1008 | At once | 3 s |

Each pause is drawn from a half to one and a half times its length, so that a link's phones do not all return at once.

A phone that reaches more than four links, and cannot carry the top rung, connects to up to four more, and reports the best four. It gives up no path for that. One with no signal is first timed
over 28 KB of the lowest rung, and the result stands in for its signal.

### Choosing an edge

On a shared link the phone dials any edge that `/v1/venue` lists. That edge knows the link from the phone's address, and names it in the `Welcome` and in each placement.
The link changes when the phone roams, and the connection stays. Reports and grants go by the edge's last word. Two connections that one edge puts on the same link count as one path.

Only the sender has grants. Any other edge finishes begun segments and serves the lowest rung. To change edge, the phone opens a **standby**, whose greeting has no subscription.
It keeps its old connection until it changes over.

| When | The standby goes to | The phone changes over |
|---|---|---|
| Another edge is the sender, or is about to be | That edge | Once that edge says so too |
| Its edge closes the connection, sends wrong bytes, or is silent for 0.9 s and two round trips | The backup, and then each edge in turn | At the `Welcome`. After wrong bytes it stays away for 10 s |
| A part is overdue, its edge has been silent for two round trips, and no other path is good | The backup | After 0.2 s more of silence, and only once in 10 s |
| Its edge's last plan is 2 s old | Each edge in turn, and then one every 10 s | If that edge is the sender, or has video while its own has none |

If a placement names an edge that the phone does not know, it reads `/v1/venue` again.
