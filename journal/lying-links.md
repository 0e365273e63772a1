# A link that lies: signed plan IDs, and tickets as proof for reports

**The problem.** An independent attack on `a857d0a` sent one batch with the epoch 2^40 from a link's certificate. The
leader climbed above it, which put the real epoch over the cap that was meant to stop nonsense. After a later
`kestrel found` the honest links' epoch was ignored as nonsense, and they refused every plan. Reading every field of
`Join` and `Batch` showed more that one link could do: name a plan that no log holds, so that controllers never came
back; depose leaders without end; send `Idle` for any viewer; and add viewers without bound, on any link.

## Epochs and plans

The links' word has two honest uses: a new cluster must start above their epochs, and a replica must not resume from a
log that lacks their plan. In both, a single link may be the only one that knows.

| Option | Why, or why not |
|---|---|
| A cap on the epoch, or on one step of it | This was the fault. A liar can climb to any cap in steps. |
| Believe what two links, or most, say | It ignores the one honest link that knows the newest plan, and that weakens promise 3. |
| Forget a link's word when it goes | It does nothing against a liar that stays. |
| A MAC on the plan's ID | Every controller would hold the spare roots' secret too, so one replacement of the roots would not shut out a controller's thief. |
| A signature by each controller's own key | The certificate would have to travel with it, and is replaced at every `init`. |
| **An Ed25519 signature by a key that all controllers share** | A link can only repeat what is true. The key is derived from the controllers' root, so it needs no new file in the authority, and it is replaced with the roots. |

Signing took 23 µs and checking 56 µs, on a busy 32-core machine. The leader signs once a slot. A controller checks a
signature only if its ID is newer than any it knows, so about once a slot however many links there are. A fence is
signed as slot 0 of its epoch. It raises the next epoch but is no plan, since an epoch may be claimed and never planned in.

The cap is gone. A signed word is kept after its link has gone, since it is the controller's word and not the link's.

A link's `Starved` is one vote, but in a venue of under ten links one vote could start an election, and the liar could
then turn to the next standby. Asking for two votes was a mistake: in a venue of two or three links, an honest link that
was cut from the leader alone then got no plans for good. One vote counts again, but a controller that has acted on one
waits 15 s before the next time, and doubles that each time. A liar gets 10 elections from each controller in four hours.

## Reports

Phones do not sign their reports, so when two links report one viewer differently the controller has no proof.

| Option | Why, or why not |
|---|---|
| The newest report wins | This was the fault. |
| Merge the two, taking the better of each field, with no proof | Any liar adds a fine path to itself, and the whole grant moves there. |
| The first link keeps the viewer | Viewers' numbers are easy to guess, so a liar can claim them all before they watch. Made-up viewers still fill other links. |
| Every link lists its connected viewers, and the first link keeps a viewer unless third links bear a rival out | Built first, and wrong. A thief that names the same third links is the mirror image of the true link. A second attack showed it taking fans who were watching, at every drain or restart, and blacking them out. Gathering 100,000 reports also went from 4.6 to 11.5 ms a slot. |
| Phones sign their reports | The only answer to a thief that has seen the ticket, but tickets would have to name a key of the phone's, and stock players cannot do it. |
| Links show each ticket, and controllers check them all | At 56 µs each, 5.6 s for 100,000 whenever a controller starts. |
| **Links show each ticket, and controllers check one only when two links differ** | Honest links hold the same ticket, so they prove themselves to each other by comparison. Any key that signs tickets will do. |

A report that concerns only the link that sends it needs no proof. The proof is needed to take a viewer from another link,
and to book another link. Tickets travel once on each connection, so the list of viewers has left the batch.

On a busy 32-core machine, gathering 100,000 reports from 666 links takes 4.0 to 4.2 ms again. Taking their batches in
takes 7.0 to 13.1 ms a slot in all (`BenchmarkSlot` in `intake`, three runs). A controller keeps a copy of a ticket for each path.

### When both links hold the ticket

At first the link that had the viewer kept it while it went on reporting. A review showed that a stolen link with the real
ticket, from a spare path or a former one, need only speak first: it then kept the fan, with no video if it liked, for as long
as it talked. Our test had hidden this, since its early liar had been given a made-up ticket. The two links are mirror images,
so any rule that picks one can pick the thief.

Now the controller keeps each link's newest report and plans with their merger, in which neither can take anything away. The
objection in the table still holds, for a thief with the ticket: it can draw the fan's share to itself, and now also when it
speaks second, which the old rule stopped. We took that because a link gives a granted fan the lowest rung whatever its share,
and idle capacity besides, so the worst case is a low rung and no longer a black screen. Only reports signed by phones would close it,
and [seals](sealed-reports.md) later did, for tickets that have a secret.

The hope of less code was wrong: it is some 100 lines more. One time limit had to stay, since a true report that misses a batch must still count,
and one left behind must stop counting. A phone that turns to another link is now heard with its first report, not after 1.5 s.
What it takes back, such as a failed path, still takes up to 1.5 s. The first merger listed paths in the order of the reports,
and a liar could fill the solver's four places by calling failed paths good, so the reports now take turns.

With honest links nothing changed beyond the spread of seeds. These are simulations of 270 seats on 9 links, seeds 1 to 3.

| Evening | Figure | First link keeps | Merged |
|---|---|---|---|
| `dying-links` | `wait_p99_s` | 0.177 to 0.209 | the same |
| `dying-links` | `quality` | 0.9596 to 0.9599 | 0.9592 to 0.9600 |
| `walking` | `wait_p99_s` | 0.186 to 0.218 | the same |
| `walking` | `quality` | 0.9505 | 0.9504 to 0.9507 |

In three alternating runs of `BenchmarkSlot` on two cores of a busy machine, taking batches in went from 7.6–14.6 ms to
8.1–13.4 ms, and gathering from 8.9–11.7 ms to 10.3–13.1 ms. Its viewers report through one link each, so it times no merging.

### Stock players

A stock player that moved had no grant for 8 s, mostly because its old link went on reporting for it for 6 s. A link now
stops 3 s after the player's last request.

## Tests

`TestAFalseEpochStopsNeitherFoundingNorReturn` and `TestForgedReportsTakeNoGrants` run a liar against real controllers,
and `internal/core/controller/intake` has each rule alone, with the second attack in
`TestALinkWithoutTheTicketNeverHoldsAViewerWhoReports`. The simulation has no liar: its store is never lost, so it cannot
reach founding or return. It runs the intake with honest links.

## What a controller believes

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

| It sends | The controller |
|---|---|
| the newest plan or epoch that it knows | believes it only with the signature that a controller sent with it. What is signed is true whoever repeats it, so one link is enough. |
| its capacity, clock and other figures | uses them for that link alone. |
| that it gets no plans | counts one vote. A controller that has claimed on one link's vote alone waits 15 s before it does so again, and twice as long each time until it restarts. |
| each viewer that comes or goes | keeps it in that link's roster. |
| what its path to a viewer carries, when that has moved by over a sixteenth, and all of them on a new connection | keeps it in the roster, and plans with it for that path alone. A path that has not been measured counts as its signal or, with none, as 20 Mbit/s. |
| a sealed report | checks the seal, and plans with the viewer's newest alone, whichever link brought it. A path counts as down until its link has the viewer in its roster. |
| a report with no seal, as for a stock player | counts it for that link alone, and takes the viewer's other paths to be down. It ignores the report while a sealed one is under 3 s old, or another link's is under 1.125 s old and that link is not draining, unsupplied or gone. |
| many viewers | keeps reports and a roster for four times as many as the link's `kbps` can serve at the lowest rung, or 4,096 if that is more. |
| many messages or connections | reads 10 messages a second, from the link's newest connection only. |
