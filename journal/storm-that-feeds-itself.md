# A storm of dials that feeds itself

**The problem.** On [real servers](real-servers.md#2-the-hall-on-three-servers), the loss of one started a storm of dials that did not end when it was back.

To reproduce it: 1,350 seats at a sixteenth of the rates, with three edges on part of one core from 16 s on. An edge, a controller and an origin are killed at a goal, at 21 s, for 10 s.
About 1,200 paths must move, and as many again when the links return. A trace gave each dial's reason, and how far it came.

Other work kept the host full, and a dial cost an edge about 1.3 ms, twice the usual. **Each figure is one run, and one build's waits differ twofold.** The counts are steadier.

## The cause

1. An edge let 2,000 handshakes begin each second for each worker, whatever it could finish. These finished about 250. The rest stood in Go's run queue.
2. Plans, parts, batches and the second halves of those handshakes waited behind them, for seconds. The controllers logged the loss of an edge up to 77 times in a run, and moved links.
3. Each move, each missed plan and each silence is a reason for a phone to dial. Of 25,000 dials, 5,900 followed a move, 5,900 looked for plans and 4,600 followed a silence.
4. The queue grew to the 8 s after which a phone gives up. From then on, most key exchanges were for phones that were about to leave.

A phone added to that in two ways. After a reset it dialled all its paths and their standbys within 2 s, and gave up its first place in the queue for a later one.
And a standby that was wanted only at the sender could dial another edge, to be dropped at once and dialled again.

## What was changed

**The edge shares its cores** between ticks and key exchanges, in place of the set rate. One begins only on a core with no tick and no other, after all else that was ready.
While callers wait, a worker pauses for as long as its tick took. The oldest caller goes first, but the newest once the oldest has waited 3 s, since a browser gives up at 4.

**The phone backs off.** If a dial was queued for over 0.5 s, then for 10 s it waits about as long again before any standby, and twice as long before it hangs up. A queued redial keeps its place, and the other paths wait for it.

| The edges' cores | | Wait p99, s | Quality | Dials | Longest gap between plans, s | The storm |
|---|---|---|---|---|---|---|
| 0.9 | Before | 30 | 0.50 | 33,200 | 4.8 | Never ends |
| | The edge's change alone | 2.0 | 0.67 | 4,700 | 1.1 | Ends |
| | And the back-off | 2.6 | 0.62 | 6,100 | 0.6 | Ends in 7 s |
| 0.7 | Before | 30, 35 | 0.50 | 25,300, 30,900 | 7.1, 22 | Never ends |
| | The edge's change alone | 17, 11 | 0.50, 0.51 | 15,900, 11,700 | 0.5 | Ebbs in 9 s, and returns with each move |
| | And the back-off | 11 | 0.51 | 9,200 | 1.1 | The same, but smaller |

So here **the gain is the edge's, and the back-off's is within the noise**. At 0.7 the hall does not fit even before the kill.
It is the other way round when every connection is reset. That is 900 seats at full rate, whose edges have 70% of their time:

| | Wait p99, s | Quality | Dials | Welcomed, of 2,240 needed |
|---|---|---|---|---|
| Before | 7.5 | 0.56 | 5,800 | 2,900 |
| The edge's change, and the back-off for standbys | **20, 20** | 0.49, 0.51 | 12,900 | 4,100 |
| A queued redial keeps its place and its turn | 4.9 | 0.55 | 5,900 | 3,200 |
| Other paths' redials back off too | 3.8 | 0.60 | 3,100 | 2,400 |

Handshakes no longer take all of the time, so a phone that dials five times costs more than it did. Another client must follow [the protocol's rules](../docs/protocol.md) for dials.

## On new seeds

| | Before: wait p99, s | After |
|---|---|---|
| `make squeeze ONLY=storm`, seeds 31 and 33 | 30, 28 | 3.6, **6.7** |
| The same, seed 32 | Lost to a fault in our script | **8.5** |
| Edges at 70% | 0.45 | 0.27 |
| Edges at 60%, two seeds. The new build happened to get a tenth more time | 21, 2.7 | 3.4, 0.69 |
| Edges at 50%, two seeds. In the new build's second run the host withheld an eighth of the cores | 11, 10 | **16, 20** |
| Every connection reset | 1.7 | 1.4 |
| Every address changes. In the first new run the host withheld a tenth | 2.2 | 3.2, 2.3 |
| 900 thinned seats, each edge's port dropping what exceeds 3,500 packets a second, and a server killed | 22, with 47,300 dials to the end | 17, with 34,300 dials, and all play 27 s after the kill |

The bar of the `storm` case is 5 s at quality 0.55. It was set before these runs, and two of three missed it. On this host the old build missed the bars of `edges-70`, `edges-50` and `reset` too, so those rows only compare.
At 50% the lowest rung for all did not fit, and we cannot say that the new build is no worse there. The simulations of `lab/sim` all pass unchanged.

## What failed

- **One handshake for each pass of Go's run queue**, with nothing else. Plans stayed on time, but ticks took nearly all of the core. 65 handshakes a second ended, and in order of arrival none at all once the queue was 8 s long. The wait was 24 s.
- **Twenty for each pass**, to match Go's time slice of 10 ms. That slice is by the wall clock, so on a tenth of a core a tick got 1 ms for every 26 of the handshakes. Plans stopped for 17 to 39 s, and the wait was 32 to 38 s.
- **Three quarters of the time for handshakes.** After a reset all were connected within 5 s, and then had no video: 11 s against 4.9. With the kill it was 7.9 against 4.2.
- **Two thirds** gave 3.5 s against 3.8 after a reset, at quality 0.53 against 0.60, and 2.6 against 4.2 with the kill, beside a change in the phone. That is not clear enough to prefer it.
- **The simulation** collapses too, but its edges have no queue of handshakes, so it could not judge this.

## What is left

- **Nothing models a port.** Where one drops packets, the edges go on sending the rungs that their links allow. A phone repeats an unanswered SYN every 0.25 s, which roams need. That was 13,000 dials above.
- **A link's return is a small storm.** Its phones are called within 0.75 s, and the move is called off after 3 s. An edge that needs longer wastes those dials, and is tried again later. The call could follow the edge's queue.
- **A reset with short edges** costs at least one handshake for each phone, which was 1.8 s of all their time here. A second needs a cheaper handshake.
- **A change of every address** is bound by the time to notice the silence, and nothing here touches that.

## What a cut-off edge's kernel holds

[A link once got 1.27 times its rate](check-of-v0.6.0-edge.md#what-clients-sent-and-got) when its old sender's cut healed. An edge kept a silent path for 8 s, though its phone leaves after 2.
It now keeps one for only 2 s once it has no fresh plan, or a plan names another sender. In a drill with a cut of 4 s, the edge's 150 sockets held 5.8 MB when that healed. Now they hold nothing from 2.6 s into the cut.

Stock players' connections stay, since one that is waiting for a segment would not hear of the end. So does a path whose phone has stopped reading. We did not repeat the check that measured the wire.

### It brought out an old bug in the phone

In `any-wifi` with seed 93043, at 47949fa2, viewer 111 never followed its link's handover, and played rung 0 for the last 35 s. We first suspected the back-off, but that was 0 in the trace.

The phone had a standby at e1, which was cut off from 47.8 to 55.8 s. At 50.6 s e1 ended that connection, and its reset was lost. A phone writes nothing to a standby, so it never found out.
At 61.5 s its own edge named e1. It then waited for e1 to agree, over a connection that no longer existed.

The phone of v0.5.3 fails the same scripted test. But its edges ended a silent path after 8 s, so it took a longer cut. Now one of just over 2 s is enough.

**A path that waits for its standby to be the sender now dials it again, once it has sent no status for 10 s.** The same holds if its own edge has no plans.
On that evening the phone changes over 1.2 s after the handover, and the 15 segments two rungs under the fair one are gone. After a short cut, a phone may still stay a guest until about 12 s after the standby's last status.

We did not try two other mends. A ping on each standby would save the handshake, but changes what every client sends. A limit on every standby's life would have a whole hall dial throughout a partition.
