# Where the documents of v0.5.2 disagreed

An independent reading of the brief and the manual found 25 contradictions. Where the product was wrong, it was to be mended and the stronger wording kept. This check of them is from reading.

## With the brief or the customer's rules

| | The disagreement | Now |
|---|---|---|
| 1 | No link is over its capacity "in any slot", but a plan may be for 1.5 s, and bytes by a quarter | The brief stands. It bounds grants by the declared capacity, and a link shrinks the grants in force as it declares less. The judge goes by when each was in force. [The bytes](limits-of-the-defences.md#promises-1-and-4) have no grant, and N-link-1 is open. |
| 2 | Pieces are "never duplicated", but bytes may cross two links | The brief stands, as a promise about played segments. It also asks that pieces on a dying link be moved, and bytes that are under way cannot be called back. |
| 3 | Any minority may be lost, but one restore beside one absence lost plans | Mended for disks. Open for a machine that is restored with its memory (N-controllers-8), which with the absent one is a majority. |
| 4 | Nobody is left without a plan, but a stock player gets 403 | The brief stands. On `index.m3u8` the edge falls to the lowest rung for the player. An address that names a higher rung can get neither that rung, by promise 4, nor another's bytes, by promise 2. |
| 5 | Promise 5 is stated, and broken | Open. The wording stays, and the known issues have the cases. |
| 6 | netem on up to 1,000 machines, but no delay or edges on many | Open. It is a feature of the drill, and needs a cluster to try. |
| 7 | A fault never costs a right answer | T30-3 is mended. An edge that reaches no controller still admits a ticket that was revoked since, as promise 4 makes it. Open: a controller that is cut off accepts a sign-in that was ended since ([N-desk-14](bugs/n-desk-14-sign-out-beyond-a-partition.md)), and N-replays-2. |
| 8 | Reports, drains and revocations had no backup, and replays expired early | Mended. |
| 9 | Replays did not play after a change in the number of rungs | Mended. |

## With each other

| | Of | Now |
|---|---|---|
| 10, 11 | Repeated cuts, and withdrawals "for good" | The product was mended, but for N-replays-2. |
| 12 | A planned move costs no stall | The wording stays. T29-2 is mended, and H19 is open with a short delay. |
| 13, 14 | What a change of the ladder, etcd or the feeds takes | The venue file and the manual agree. |
| 15 | What a lying edge can do to angles and dates | The threat model says what holds beside an honest edge, and what without one. |
| 16 | Whose id `ticket --for` takes | An edge's, in the help too. |
| 17 | Jumps in time stamps do no harm | The wording stays. T19-1 and N-camera-2 are open. |
| 18 | The rate of a camera with no time stamps | It is `source_fps`, or measured. T28-3 is open. |
| 19 | The time to a picture after a power cut | Each figure says when its clock starts. |
| 20 | An edge's memory | The venue file now points at the one figure for sizing. |
| 21 to 25 | The floor of `tickets_per_minute`, what origins send, a bitrate that was no rung, ranges of quality, and two upgrade steps | The documents were corrected. |
