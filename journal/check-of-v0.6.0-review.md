# A review of the last changes before v0.6.0

Someone who had written none of Kestrel read the changes to the product and to its tests in 2bdf6a76..61ed14e7. The verdicts are from reading, except where a run is named. No drill or simulation was run.

## Found

| Find | State |
|---|---|
| 1fdea8ae charged an address for pages that were then refused. Past its burst on a full link, a crowd behind one router got none at all. Run: at 1.5 times its share it got 0 bytes a second, and owed 145 s after five minutes. | Mended in c75c4045. `TestAnAddressThatAsksForMoreThanItsShareStillGetsThatShare` failed before, and passes. |
| After 49f809ca no target ran `TestPlayersOnEdgesOutlastADropAndBlackouts`. | `make players` matches it again since 2cac05b2. It was not run here. |
| The new case `storm` of `make squeeze` ignores breaches of promise 5. Only its code says so. | The other cases are judged as before. |

## The product

| Change | Verdict |
|---|---|
| Cores for key exchanges | No leak or double release was found. One atomic swap releases a core, at the first write or at the close, and TLS reads nothing between the hello and that write. So a silent caller holds none. A tick never waits, and the last release always serves a waiter, also on one core. A caller that must repeat its hello has its exchange outside the count. |
| Silent paths end after 2 s | Only a phone's, and only with bytes undelivered. **It also applies with no controllers, and on a link that no other edge can send on.** A lossy phone that waits out TCP's retries then dials again, where it had 8 s. |
| A strained witness is spared reads | Every offer still goes to it at once, and a quorum is as large as before. A read that needs it takes 50 ms more. |
| An origin's waiters | Each ends once, under the lock. One that takes work as its context ends keeps that work. |
| A tired origin is spared calls | No footage is dropped: a call that lingers is merged or sent after its time limit. An origin that lacks the take is told again. Replays are confirmed as before. **But a tired origin copies a seq from its peer 6 s later, where it was at most 2 s,** and a replay's higher rungs come more slowly. So they have one copy for longer. |
| Replays that await approval | Edges get neither a description nor an announcement. Holds and blackouts still say that it has expired. |
| The log of actions | Bounded, and a repeat is listed once. What waits is only in memory and in the process's own log, and 4,096 failed sign-ins in an outage leave no place for later actions. |
| Held answers for stock players | Each ends with its request, or within 100 s. A withdrawn part ends empty with status 200, unless it is asked for signed. |
| The phone's back-off and a tap's wait | The browser's port agrees with Go, rule by rule. |
| Who gives way on a radio, changing muxers, the picture before its sound | No fault was seen. Their effects need runs. |

## Changed tests

No test that ran unmarked got a mark. All new marks are on new tests, and each id is in the known issues.

| Test | Verdict |
|---|---|
| `lab/drill/witness`: a plain tap is taped as live | Right: that is the call which `Watch` makes. It allows only whole hidden parts before a live tap's first picture, by a rule that was there. |
| `lab/drill/witness`: statuses are dated by subscriptions | As strict. A viewing's first subscription is never before its tap, and the new test plants a breach. |
| `lab/judge` and `record`: shards' epochs | Each shard is now checked, and the sum still is. The sum names the newest plan of any shard, so it alone asks less. Together they are stricter. |
| `TestATickLetsHandshakesBegin…` | Gone with its mechanism. Three tests cover the new one, one of them with 40 callers that fall silent on one core. None has a close in mid-exchange. |
| `TestAnAppRewindsAndHearsOfChanges` | It reloads the media playlist, since `?back=` now gives a multivariant one. The limits are the same. |
| `TestLivePicturesGoWhole…`, `decodedSegments` | They expect the new bytes exactly. |
| `TestTheGrantSurvivesALink`, `TestAGapOfAnyLengthLeaves…`, `TestATapOnWhatNoLinkHoldsStartsAtOnce` | Stricter. The first two were run, and passed. |
| `TestUpgradeFromTheLastRelease` | It starts from v0.5.3. The old test goes on as `TestUpgradeFromLinksToEdges`. |
| `make mobile` | The 32-bit app now plays against 64-bit nodes. The bad disks are left out only of that build, which did not run them. |

## Older changes

| Change | Verdict |
|---|---|
| fdb96af4 | As strict for its purpose, and it now tells the roam only once. It waits for both edges, where it read them at once. |
| e36f568b | Sound, and the same in the browser. It acts only on a stall of a segment or more in which the link had nothing newer. Its test was run, and passed. |
| `TestACrowdAtAnEdgeThatHearsNoOtherServer…` | **It did not become `…HearsNoPlans…`,** which was there beside it and is unchanged. 0d3cc0b4 replaced it and another marked test by `TestBothSidesOfAFullPartitionAreServedAndOnlyOneHasGrants`. That has the same crowds and the same cut, but **asks less**: each side keeps to the budget, and their sum need not. The README states this as a limit. The case of 60 fans a side (N-link-13) is not impossible: the old test's comment says that the sender could give up its higher rungs. So that one is a choice, and no mend. |

## The four rules that the checker of promises relaxed

| Rule | Verdict |
|---|---|
| A gateway's segment may go on with another take | Fair. It must be at a key frame, and an unknown frame or another camera's still fails. It also allows a change of rung there. |
| A second watcher's upload is listed until it is refused | Fair. Only the last list is judged, and it must have exactly one whole replay for each file. |
| A camera with no take gets 404 | Narrow: from a lift to the first part that any phone gets, and within 5 s of a fault of both origins. It is a real flaw for a stock player that starts then, and is still reported as a note. |
| A stock player gets the first sound if the feed lacks the one that it named | Fair. It is the rule for phones too, and the feed with two sounds is still checked. |

## Words

The added lines of code and of the manual name no path or tool of the machine on which they were written, and hold no history.
