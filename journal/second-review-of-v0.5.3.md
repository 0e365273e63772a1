# A second review of changed tests, and of the claims that no fix is possible

An independent review of every test, test helper and judge that changed in fc54d850..00e8bd11, and of two older changes. It is from reading, except where it says "Run".
The runs were on busy, shared cores. `lab/drill/witness` did not change. Three tests must be restored, and had not been at 00e8bd11.

## To restore

| Test | Change | Verdict |
|---|---|---|
| `TestARemovedEdgeSendsPhonesOnAndNoVideo` | No longer restarts the removed edge with no controllers | **Eased.** Run: the old test passes 3 of 3 at fc54d850, and fails 2 of 6 at 0b741a69, where the removed edge sends video. The reason given is that it cannot be told from an added edge. But it had heard its dismissal and kept its disk, so it could remember. The replacement asks only for a shared budget, of two edges and stock players. Save the dismissal, or keep the case as an open bug. |
| The locator's "a late update" (cb4f2c6c) | Deleted when its mend was undone | **An open bug lost its test.** Run: the case fails, and puts the phone on the radio that it left. The undoing was reasonable, and 216fc1de had no rule for this either. But it needs a marked test and a known issue. N-roam-1 is only partly mended. |
| `TestWatchersKeepTheirPlacesWhenOthersRoamOntoTheirRadio` | Leaves out the rung rule, which the judge now applies to its hall | As strict as before, but **the exception is not needed.** Run at 0b741a69: the whole judge breaks 1 evening of 8, and 2 are allowed. That one (seed 2) is a rung, so the marked `TestNoGatheringStallsAWatcher` stops there, and no longer shows the stall of N-link-5. |

## Accepted, though they ask less or something else

| Test | Change | Verdict |
|---|---|---|
| `TestFootageThatACutWasSettledOnOutlastsAPause` | Unmarked. It wanted the footage. It now wants the angle, with 4 s stated as lacking | Asks less. It does show that the listed bug, the loss of a whole angle, is mended. The footage does not outlast the pause, so the name is untrue. |
| `TestARepeatOfAnyKindIsListedOnceAndStaysWithdrawn` | The first try's answer is now lost | Narrower. The old case is the same input as T36-2, whose second play must be listed. The manual says so. The case with a key did not need the change. |
| `intake`: cut-off and gap tests, `outages_choice_test.go`; `TestOnlyAPhoneThatItselfHangsUpSaysGoodbye` | Follow the new rules for goodbyes | Pauses, cuts, restarts and merging are still tried, now with a control. One guard has no successor: a goodbye to an edge that the phone had left used to excuse nothing. A new connection alone no longer clears a fan. |
| `TestACameraThatStaysLateForNineSeconds…` | Unmarked. Allows drift where it wanted an exact date | Looser by under 0.1 s, but has six cases, longer delays and the real sender. |
| `TestDriftHiccupsAndDropsBringNoDoubt` | Allows a short pending state | It now checks every parcel, and bounds that state. |
| `TestPicturesThatKeepWaitingForTheEncoderAreDoubted` | Two pictures wait, and not one | Follows a changed threshold. One waits normally at twice the feed's rate. |
| `TestASnapshotOfAWholeMachineLosesNoPlanThatHadNoWitness` | `Fails` became `MayFail`, with its words | Same body, on real clocks. Run: it showed the loss 2 times of 2. |
| `tools/test` | `internal/venue` runs with no race detector | That package starts no goroutine. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| N-check-7's marked test (657e0493) | 40 networks, and not 2 | Stricter. They include the first two. |
| The marked tests of N-check-7, N-meter-9 and F-B | Begin at a later seed, and search further | Right while they are marked. The seeds that now hold are no longer played, so each must begin at its old seed when its mark goes. |
| The judge, and its tests of edges and radios | Another edge's fault and rough rates excuse nothing | Stricter. Unlocated phones are excused as before, which is now N-check-20. |
| `lab/knownbug`, its port, and the marks | A mark may name the words of its failure | Stricter. |
| New marks | | None is on a test that passed at fc54d850. Run: those of N-link-11 and N-plan-17 fail there too. The other new tests were not run there. |
| Three tests of T9-9, and those of T33-1 and T39-5 | Unmarked | Same bodies. T39-5's hall now lists a real host, which it needs. |
| `TestTheLastSenderFinishes…` | Unmarked. Gets a plan and a loan each slot | Same bytes and time. The test plays the leader, so it does not show that the real one lends. |
| Tests of N-replays-1, -4 and -19, and T36-3 | Unmarked, and moved or given the saved state | Right. What is left of N-replays-1 stays marked. T36-3 checks the store's flag, and no longer readiness itself. |
| Tests of N-camera-1, -3 and -5; `TestOriginsEndWithTheCamerasDates…` | Unmarked, or want dates sooner | Right. What is left of -3 and -5 is marked. |
| Tests of T29-2, N-app-3, a draining link's playlist and the gateway's numbers | Numbers come from the origin | As strict. They want exact numbers. |
| T34-2's test | Unmarked, and marked again with its old body | Right. The mend was undone. |
| N-desk-8's test; `TestFingerprintsSayWhatAChangeTakes` | Removed; a move takes a reload | Right. Tests of real moves replace it. |
| Tests of N-fan-3, T29-3, the restored report, the desk's pass and listening addresses | More is asked | As strict, or stricter. |
| `audience`, `counter` | Ported to the ledger | Totals and tolerances are kept, and the split test lost an excuse. Events get longer to close, as the design needs. The removed test was of a deleted input. |
| `TestOneEdgeWithAnOldVenueFileSilencesNoListedEdge` | Removed with the vote | Its first half is now tried on real processes. Its second is the first row of this page. |
| All others | New names, signatures and added cases | No assertion is lost. |

## N-link-1: bytes beyond a partition

**Accepted for a complete partition. Rejected as a reason to close all of N-link-1.** Promises 4 and 5 do rule out a bound that holds on every evening.
The proof needs less than it assumes. Let F be watching before the cut, and let A be the cut with nobody dead. Promise 4 then makes E serve F, and promise 5 makes S serve G.
So it does not help to refuse newcomers, or to ask for a majority of the edges.

It does not cover these:

- **Its own marked test, which is not evening X.** There each crowd needs 0.48 C at the lowest rung, and not 0.9 C. The excess comes from higher rungs and bursts, and promise 5 leaves a rung to spare. Nothing shows that this test cannot pass. The test that is called evening A has 0.6 C.
- **A cut of the servers' network alone.** Both edges reach the same link, so they may reach each other over the fans' network. The proof assumes that they cannot.
- **Evenings on which an honest phone reaches both sides,** and could carry word.
- **A sender that loses its disk.** The phones with its passes came from it, so they can reach it and could tell it. Assumption 3 does not hold for them.
- **A one-way cut,** as the page says.
- **Stock players,** as far as it rests on promise 5. They do not get that, and an edge can tell them from phones.

## The limits of the defences

| Claim | Verdict |
|---|---|
| Open doors; a missed revocation; a compromised edge fills wires, or plays a withdrawn replay to a phone with no honest edge | Accepted. |
| A stranger behind one router, or among IPv6 newcomers | Accepted for phones that have never connected. |
| One ticket runs a screen on each link | Accepted for the first seconds, and for edges that hear no other node. Rejected otherwise: a leader, or an edge that sends on several links, could see it. |
| Liars sway a link | Accepted for some number. Nothing shows that it must be two, five or a twelfth. |
| Tickets are in HLS addresses | Accepted that some secret must be. It need not be the whole ticket. |
| A compromised edge draws links to itself, and falsifies reports | Not shown for the links, which controllers place. Accepted for what only edges measure. |
| It poses as browsers' fans | Accepted while edges serve the page. |
| It shows old footage as live | Not shown. The argument is about cached replays, and live video needs an origin anyway. |
| Open pages trust replaced keys | Rejected. A lasting authority key could sign new keys, and any honest edge could pass them on. That is "not built". |
| A plan exceeds a lowered capacity; a higher rung outlasts the last plan | Accepted in kind. The figures come from the design. |

## N-controllers-8

| Claim | Verdict |
|---|---|
| A machine is restored with its memory, and no witness that answers had the plans | Rejected as a proof. "Only refusing to make such plans avoids it" is at odds with the same page's untried comparison of clocks. It is a fair trade: two replicas of three are lost, which is beyond promise 3, and plans are solved again. It stays open. |
| The same loses a drain, with under four machines | The count is right, but "no server could fail" is too strong. If a write needed all three, only new drains and revocations would stop while one is down. That is a trade too, and this data cannot be recomputed. |
| Every disk is restored to one moment | Accepted. |
| A store of v0.3.0 is damaged | Accepted for one store alone. Nothing shows that three could not be compared. |
| An outside etcd lets an old disk vote | Accepted. |
