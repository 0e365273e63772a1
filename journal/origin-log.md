# The origins' log

Five faults had one cause: two origins are no quorum, and nothing else remembered for them.

| Fault | Shown by |
|---|---|
| [N-replays-2](bugs/n-replays-2-forgotten-withdrawal.md): a withdrawn replay plays again | `TestAConfirmedWithdrawalHoldsAtAnOriginThatMissedIt` |
| [N-replays-1](bugs/n-replays-1-short-name.md): a short name deletes the wrong replay | `TestAShortNameDeletesNothingWhileOnlyTheControllersKnowItsOtherReplay` |
| [N-replays-13](bugs/n-replays-13-cutoff-by-clock.md): a camera's withdrawal goes by clocks | `TestTheLaterOfTwoWithdrawalsThatWereMadeApartCoversATakeBetweenThem` |
| A first data folder that is copied again passes for new | `TestAnOriginsFirstDataFolderThatIsCopiedAgainCountsAsLost` |
| A repeated request starts two events | `TestARequestForAnEventStartsOneHoweverOftenItIsSent` |

The entry on N-replays-2 argued that no mend exists, since controllers that share the edges' servers are down with them. That overlooked the
word "confirmed". If a withdrawal is called so only once two servers of three have it, and an origin asks two before it offers anything, one of them knows.
The earlier trial, which waited for the peer, failed only because it had nobody else to ask.

## Where to keep it

None but the last of these was built.

| Option | Why not |
|---|---|
| The controllers' store, through the register | After a power cut with one server off, the store waits for an operator. A lone origin would then offer no replay, in the very case that the mend is for. |
| The witnesses | Their quorums can do without one of four, and the fourth is the encoder's machine, which is off between events. |
| A majority of the edges, which keep withdrawals already | Their number changes by a reload, from 1 to 60, and an edge is the node that we trust least. |
| **A file of its own on each controller** | Chosen. |

Withdrawals only grow, so they need no consensus: a majority's write and a majority's read are enough, and copies join by union. Controllers dial the origins, as they did already,
so no port or role is new. An origin holds each call for up to 0.5 s, so that a withdrawal reaches them in one round trip.

A controller with an empty disk must not count. But at an upgrade every controller has none, and one server may be down. A first idea was "empty ones count if all that answer are empty",
which fails for a controller that was off since before the upgrade. The rule that holds is exact: a controller counts unless some node knows that it has been filled before. One that never was has confirmed nothing.

**What is left.** Server 2 is off. A withdrawal is confirmed on servers 0 and 1. Both stop, server 1 is restored whole to before it, and servers 1 and 2 start. They hold the same bytes as if there had been no withdrawal, and must play.
So it is if every copy is lost. `TestABackupFromBeforeAWithdrawalPlaysItsReplayIfEveryOtherCopyIsLost`

**Cost.** An origin that restarts with no peer and no majority offers none of its saved replays. With its peer and no majority, they come 3 s late. Each controller calls each origin twice a second.

## Short names

A replay that is not settled has its claim in the log, with enough of its key to tell a twin from a rival. Its maker is answered after a majority has that.

The plan was that this would delete the edges' notices of rivals. It cannot: a cut that was made with no majority is in no log, fans may have been shown it, and today that name is refused. Both now feed one list.
Nor did twins go. They come from cutting without a quorum, which must stay.

Holding the replay whenever an origin is away needs no log at all, and was the third option of N-replays-1. It would have made the commonest withdrawal with a server down a weak one, since edges are told that a held replay has expired, and its files stay.
So it holds only when there is no majority either. The earlier trial of holding failed because a hold reached no twin. It now comes with the withdrawal of a take of that name which nobody has made, and the rules on twins do the rest.

The first build deleted a replay in its own test. The caller goes on trying an origin that is down, and that origin came back, knew nothing of the take, and took the full name for an operator's own. Such a call now says that it came from a short name, and removes nothing that is unknown or has a rival there.

## Cameras

A cutoff was numbered from the clock, and a take carried the highest that it knew. Numbering each one above the last that is known is not enough: two that are made apart get one number, and a take that began between them escapes the second.
Naming all that a take knew would be exact, but `after` is one number, of which encoders keep the highest. A digest in its low bits would have origins that are apart refuse each other's takes for ever.

So a take carries **how many** cutoffs it knew. The set only grows, so a higher count shows one that it did not know. The caller names the cutoff, so that one withdrawal counts once at both origins, and a late repeat spares the camera's next take.
An encoder that echoes only its stamp finds the count in that stamp's low byte. That replaced the lead of 30 s, and the rule on which stamps a new take may keep.

Until an origin has heard of a cutoff that was never confirmed, its count can be too low to cover a take that knew of that one. The take then goes when the origins meet.
A clock is still read for one thing: whether a cutoff from before an origin's start is over an hour old, so that a camera need not wait for its backlog after every power cut.
Within that hour it does wait: an origin that has just started refuses a new take until it has run for as long as the take's first picture is old.

## First disks

Founding by a call that reaches every node needs a new command, and founding with no marks loses something: controllers that have all lost their disks could not tell that from a new venue, and would raise no alert.
So the marks stay, and count only once. The log has an entry for each node that has had a complete disk. An origin believes its mark only after it has read the log, and a controller drops its own if an origin has that entry.
A controller does not wait for origins that are down, since nodes may start in any order. If the origins are down too, a copied mark can still cost the alert.

## Events

No store was needed. A request names the event that it ends, and one that does not is a repeat if it has the present event's title within 5 minutes. An origin gives tries that overlap the same start.
Two tries at origins that are apart, with no edge between them, still get two starts. They merge into one number, and the later start holds.

## The simulation

`lab/sim/origins` has a mode with three keepers that stop, fill up and lose their disks, and 11 mutants for it. 1,000 seeds pass. The first run failed in 6 of 100, all since the judge did not know that a replay could be held without a twin.

On real processes, v0.5.3 played the withdrawn replay, counted events 1 and 2 for one request, and listed nothing from a recopied folder. On a venue that was upgraded from it with one origin down, the same steps gave 404, event 1 twice, and 503.

## A withdrawal on one disk, and its twin on the other

At an upgrade, an origin cleared any cut that it knew when it had read its disk, as one that the last release had offered. But a peer could list its own twin of a withdrawn cut before then, and a clearance is for good.
`TestTheTwinsAndWithdrawalsOfTheLastReleaseOpenWhole` hung in 5 of 36 runs side by side. Only a cut from the same disk is cleared now, and it passed 60 of 60.
