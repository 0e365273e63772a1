# F-O: fans who are told to wait made the others stall

## How it showed

On a quarter of the processor time that a hall needs, a third of the fans played, and they stalled. Their bitrate was back 6 to over 12 s after the cause had gone, where 5 s are promised, and the
controllers changed epoch 6 to 8 times. [The drills](../overload.md#with-parts).

## Cause

A trace of one link's slots in such a drill showed six.

| Cause | Fix |
|---|---|
| A phone that waits hung up unless each path heard something, and went on subscribing. One round of statuses took the link up to 1 s. | A status tells the phone to [rest](../../docs/sending.md#overload). |
| The link then read its plans too late, and with no plan it served everybody. | A fan who waits goes on waiting until a plan says otherwise, or the link recovers. |
| Places were cut only after eight bad slots in a row, and an empty queue between two long ticks began the count again. One link offered all its places for 25 s. | Bad slots add up, very long ticks count for more, and a cut has 4 s to show. |
| Places came back quickly only at under 2 ms late, which a busy machine seldom is. They also rose until fans stalled. | They follow the time that ticks take, in the last two slots. |
| A tick of 2 s made every phone dial again, and the handshakes kept the link down. | A status says that the link is overloaded, and phones then wait 8 s. The link begins one handshake a tick. |
| A link that had not read its plans told the standbys that they were overdue. And after a silence of all links, a standby raced the leader. | Such a link does not say so, and a standby gives the leader a slot. |

## Fix

The table above has each.

`kestrel-lab drill --no-delay --link-cores 0.28 --squeeze-from 12 --squeeze-to 40`, on a full house of 750 seats and 5 links, which take about 1.1 cores. Each row is one drill, on a machine that other work kept very busy.
Being told to wait counts as a stall. Times are to the nearest 2 s, and the grants were back at the full rates in about 4 s.

| Version | Fans playing, from 16 s into the squeeze | Stalls over 1 s in those last 12 s | All play again after | New epochs |
|---|---|---|---|---|
| Before | 190 to 260 | 370 | 6 to 8 s | 4 |
| Only the status | 300 to 430 | 315 | 6 s | 4 |
| All of this | 205 to 283 | 6 | 2 s | 0 |
| All of this, again | 222 to 257 | 11 | 2 s | 0 |
| With the statuses of fans who wait spread out | 202 to 230 | 53 | 2 s | 1 |

One thing was tried and left out. Resting the unused paths of fans who play changed little, since most splits use every path, and it needed a way out for a fan whose one link sends nothing.
Without the early word of an overload, one drill of three still fell into the storm of handshakes.
The statuses were spread out because in 4 simulations of 24 they filled one long tick, and the link cut its places again. With that, none of 80 did. The drills differ by more than it could show.

## Cost

Two flags in `Status`, in protocol 9. A path to an overloaded link that has died is dialled again after 8 s and not 2, and one that rests is found dead after 4.9 s and not 0.9.
A link that is overloaded and also cut from the leader is slow to call for another. A standby that has just been paused waits up to a slot longer to replace a dead leader.

The first seconds are not mended: a sudden loss of three quarters of the processor stalls nearly every fan once, and it takes about 15 s until those who play are left in peace.
On an eighth of the time they are not: [N-supply-3](n-supply-3-hardly-any-processor-time.md).

## Tests

`TestFansWhoWaitStallNobodyAndAllRecover` plays the hall in virtual time, where a link's work now has a cost (`lab/sim/processor.go`). Of the link: `TestAFanWhoWaitsCostsAnOverloadedLinkLittle`,
`TestAFanWhoWaitsIsNotLetInByAPlanThatIsLate`, `TestALinkThatTurnedFansAwayRecoversOnABusyMachine`, `TestALinkThatCouldNotReadItsPlansDoesNotBlameTheLeader` and
`TestAnOverloadedLinkBeginsOneHandshakeForEachTick`. Of the controller: `TestALeaderIsNotReplacedForTheLinksSilence`. The phone's are in `core/phone/rest_test.go`, with a dead link and a lying one.

## Attacked

An independent review found three bugs that these mends had brought: [a useless leader stayed](n-supply-4-overloaded-links-keep-a-useless-leader.md), [a busy link stayed at the lowest
rung](n-supply-5-busy-link-stays-at-the-lowest-rung.md), and [a stock player got no answer](n-supply-6-stock-player-neither-served-nor-refused.md).

A link says that it is overloaded after a single stop too. That puts off only the hang-up, and costs no stall if the link then hangs: `TestALinkThatHangsJustAfterAStopCostsNoStall`.
The two new lies had changed what the random liars' seeds draw. Those draw as they did again, and a second test adds one of the new lies to each.

With those mends, a drill like the ones above had 32 long stalls in the last 12 s and no new epoch, and all played 2 s after it. The simulated hall failed 4 of 80 runs on 40 network seeds, all
on the smaller share of a core, and as many without the mends. In two, 53 of 60 fans waited. In one a fan lost its place a second too late, and in one the epoch changed.
