# A link that lies: signed plan IDs, and reports held against the other links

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
then turn to the next standby. It now takes two. The cost is that one honest link that is cut from the leader alone gets
no plans, which was already so in a larger venue.

## Reports

Phones do not sign their reports, so when two links report one viewer differently the controller has no proof.

| Option | Why, or why not |
|---|---|
| The newest report wins | This was the fault. |
| Merge the two, taking the better of each field | The liar adds a fine path to itself, and the whole grant moves there. |
| The first link keeps the viewer | Viewers' numbers are easy to guess, so a liar can claim them all before they watch. Made-up viewers still fill other links. |
| Links show each viewer's ticket | It is the only exact answer for a viewer that never met the liar. But each controller would check a signature for each viewer, which at 56 µs is 5.6 s for 100,000 whenever it starts. Not built. |
| **Every link lists its connected viewers. The first link keeps a viewer unless third links bear a rival out.** | Made-up viewers can book only the liar's own link. It also ends a phone's trick of naming links that it does not reach. |

What it costs:

- A phone that changes the link it reports through, while the old one is well, is heard 1.5 s after its last report
  instead of 0.5 s. There is no delay when the old link's connection has closed, or it drains.
- A stock player that moves between two healthy links has no witness, so the new link is heard once the old report has expired.
- Gathering the reports of 100,000 viewers on 666 links for a solve took 11.3 to 11.8 ms, against 4.5 to 4.8 ms before
  (three runs each, in turn, on a busy machine). That is time in every slot. Each batch is also longer by its list of viewers.

A liar can still claim a viewer first, if no third link knows that viewer or the liar names the third link too. The two
stories are then mirror images, and only tickets could tell them apart.

## Tests

`TestAFalseEpochStopsNeitherFoundingNorReturn` and `TestForgedReportsTakeNoGrants` run a liar against real controllers,
and `internal/controller/intake` has each rule alone. The simulation has no liar: its store is never lost, so it cannot
reach founding or return. It runs the new intake with honest links, and held in 2,000 of 2,000 seeds.
