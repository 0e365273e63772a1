# H1: a 2 s stop of the origins blacked out the hall

## How it showed

With origins whose wires had three times the usual load, fans had no picture 15 to 27 s after a stop of 2 s.

## Cause

Every link found its parent late, asked both origins, and cancelled nothing. TCP gave the 16 connections that feed the tree no more of the wires than the other 104, so
the parents stayed late for good. Links at the top also changed origins every 200 ms, and each change had parts sent twice. A link dropped a segment that only the links below it wanted.

## Fix

- An origin sends the tree's parts at once, and detours in turns of two, each ended by the link's receipt (`core/relay/turns.go`). `TCP_NOTSENT_LOWAT` keeps the queue in the process.
- A link stays subscribed to a late parent, and goes back when that brings a part first.
- It cancels what it no longer needs, and skipped live segments. It stays longer with each origin when both are late. The links below a dead one share the two origins.
- A link that hears the origins again catches up at the lowest rung, for up to 4 s.

The other design had the origins say that they are behind, and links then stay with their parents. That needs an exception for a dead parent, and two slow or stolen links can make an origin say it.
With turns nobody has to be believed, and a link with a dead parent goes first. Letting such a link skip the turns was tried, and the hall recovered later.

## Cost

The protocol has `Cancel`, `AskReceipt` and `Receipt`, and `Fetch` says whether the link is an orphan. Detours carry at most 256 kB a round trip from each origin. While the origins are behind, they
take a fifth to a half of the wire, and about half of those bytes come too late to be of use. For 8 s after both origins were late, one that freezes is waited for up to 3 s.

## The drill

`make supply`, with 240 fans at a fifth of the rates on five cores, once each. These are the seconds from the end of a fault until all fans play.

| The first link is | Stop of 2 s | Sag of 2 s | Stop of 10 s | Sag of 10 s |
|---|---|---|---|---|
| well | 0.7 | 0 | 1.7 | 0.7 |
| dead | 0.8 | 0 | 1.3 | 0.3 |
| slow to send | 0.7 | 0 | 1.4 | 0.2 |
| slow to receive | 0.7 | 0.6 | 1.4 | 0.6 |
| cut from the origins | 0.8 | 0 | **5.1** | 0.2 |

The last run missed the limit of 5 s for two fans, and its machine was full for 10 s. It took 4.9 s once a deaf link that is held up no longer seemed to hear,
and 4.1 s after the review below. The origins' load came back to within 13% each time. Before links caught up at the lowest rung, a stop of 10 s
took 5.7 s with the relay dead and 6.0 s with it slow, for 300 fans on full cores.

## Attacked

An independent review held the test of 60 links to 5 s in every case (it had allowed 6 s with a slow relay), added a relay that is cut from the origins, and traced the drill's late fans. It found three faults:

- A relay that is cut off refuses segments, and the links below it did not count as orphans. After a sag of 10 s they lacked the lowest rung for over 5 s. A parent that refuses now counts as gone.
- An orphan's lowest rung waited for 3 s behind other orphans' highest. It now goes first.
- The drill's late fans were those who reach the cut link itself. Their other links, while catching up, told them that they had no plan, so the phones liked those no better, and
  waited until the catching up was over. Such a link now lowers phones by its ceiling alone.

With the first two mended, the drill's four faults took 0.9, 0, 4.8 and 0.1 s with the relay cut, and 0.7, 0, 1.9 and 0.7 s with it slow. With all three they took 1.0, 0, 4.1 and 0.5 s with it cut: every fan had a picture after 2.7 s, and one
then stalled again for 0.7 s. Each ran once, and the last two on a machine that was full for some seconds.

`TestLinksRecoverAfterTheOriginsHaveFallenBehind`, in virtual time, fails with the relay as it was: 95% of parts stay late. With six cameras at the full ladder, in virtual time, no part was late with one, two or eight of the top links dead. With
8 ms more for each receipt, eight were too many, and a fifth of the parts were late, though none of the lowest rung.

## Tests

`TestFansRecoverAfterTheOriginsStoodStillForTwoSeconds` has real processes. In virtual time, with the real queues and turns on narrow wires: `TestLinksRecoverAfterTheOriginsHaveFallenBehind`,
`TestSixtyLinksRecoverFromAnyFaultOfTheOrigins`, `TestOriginsThatAreSlowForLongAreLeftAgainByEveryLink`, `TestAFetchThatNobodyWaitsForIsCancelled` and `TestALinkThatHearsNoOriginSaysSoAndServesWhatItHolds`. `make supply` is the drill of 60 links.
