# One proof of what is current

**This design lost.** Commit `398c5ccc` holds it.

**The problem.** A phone decides which take is current by six mechanisms: statements, dissents, expiries, the latest statement, the links' lists of cameras,
and challenges. A review proposed one signed programme, and one attestation that is renewed in the background so that a tap never waits.

**What was built** is the phone's half, in Go alone. The origins' attestation already is a signed list of all cameras' takes under the phone's nonce, so it served as the
programme. The phone asked for it every 2 s, watching or not, and began a camera only if that list named it. The latest statement, the reckoning of the origins' time, and
the links' lists went. Statements, dissents and expiries stayed, since they say which seqs are held and what has been removed, and not what is current.

| | As it is | One proof |
|---|---|---|
| Lines of `core/phone` | | 141 fewer, of 3,700 |
| Wait of the slowest 1%, 360 fans at 60 ms and 2% loss, s | 0.41 | 0.48 |
| The same, 720 fans at 30 ms and 0.5% | 0.184 | 0.207 |
| The same, sagging wires | 0.36 | 0.27 |
| A steady phone's writes, a second | 3 at most | 3.5 |
| Fast taps beside a dead link ([N-check-14](bugs/n-check-14-fast-taps.md)) | Up to 0.5 s | Within 0.3 s |
| The phone's tests that fail | 0 | 12 |

Each wait is one simulated run. A tenth of those halls' phones are cold, and each of those waits a round trip and a batch of challenges longer. In the first two, that is the slowest 1%.

Some of the twelve pin only a count of messages. These are what a fan sees:

- A camera whose origin's time is behind another's stalled for 6.8 s. Only the latest statement puts that time forward, so that mechanism cannot go.
- A replay that had expired played on, and a change of take cost a stall. Both could be mended, by rules like those that were taken out.

By reasoning, and not by a test: a proof that is up to 2 s old lets a compromised edge start a tap on a take that has just lost the name.
That is why an answer was not kept from tap to tap for N-check-14 either.

**Why it cannot win.** Today nothing is asked while links agree, which is nearly always. A background proof costs every phone a message and a signature each 2 s, idle ones too,
and [messages are what costs air](cost-of-messages-on-air.md). Putting the challenge in the greeting would spare cold phones the round trip, but not the batch or the air.

The phone's protocol needed no change to gain fields: readers pass over kinds and last fields that they do not know.
