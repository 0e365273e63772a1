# N-trust-2 to -8: gaps of the threat model that had no test

**Found by** an audit of the manual and the journal. Each now has a marked test, which [the known issues](../../docs/known-issues.md#security) list. All are open, and no mend was tried.
[The limits of the defences](../limits-of-the-defences.md) has the arguments, and [a review](../second-review-of-v0.5.3.md#the-limits-of-the-defences) says which of them hold.

| | Cause | A mend would take |
|---|---|---|
| N-trust-2 | The authority has one key for cameras. | [Mended](../cameras-keys.md). |
| N-trust-3 | A stock player seals nothing, so the first edge to report for it keeps it. The test shows only this of what such an edge can do. | Plans that list one viewer once for each edge. |
| N-trust-4 | A statement covers neither a replay's lead nor its capture times. | A new signed format, in every client. |
| N-trust-5 | Only controllers tell of revocations. | None beyond a whole partition, given promise 4. Other edges could tell one that has lost only the controllers. |
| N-trust-6 | A link always sends the lowest rung, since it may be a phone's last. | The leader would add up what links send to a viewer. A wrong sum would stall an honest fan. |
| N-trust-7 | Before a handshake, only the address tells callers apart. | None for a phone that has never connected. |
| N-trust-8 | A stock player can be given only an address. | Tickets that are exchanged at first use, which would end saved addresses. A `--for` ticket is already good at one edge only. |
