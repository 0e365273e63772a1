# Four parts of a link, and one list of who is served

## The split

`Link` had 116 methods in 27 files, and any of them could read any field. A change to the ceiling or to the order of sending had no edge to stop at.

It is now four packages, each of which imports only those before it: `estimate`, `admission`, `schedule` and `ceiling`. `Link` keeps the paths, the statuses and the batches, with 55 methods.
The ceiling became a fourth part because it reads all the others, and is the one that a loop on slack would replace.

The split (fb5c7089) changed no result. The records of 27 simulated evenings were the same byte for byte, and so was a hash of every write and status on the 165 evenings of `lab/sim`'s tests of admission.
Stock players are not simulated. For them one sum is now rounded once, and not for each download.

**It cost lines:** 3,921 became 4,756, for interfaces, imports, and accessors in place of shared fields. It also showed a crash, in a restarted edge that had passes but no list of cameras yet.

## Judging admission

Each rule of admission had been added for one evening, which a test then pinned. `lab/sim/shortage_test.go` now draws 15 kinds of evening, on which links lack places, plans or their sender:

```sh
go test ./lab/sim -run ShortLinks -v -first-shortage 501 -shortages 20
```

Designs were chosen on some seeds, and each row below is from seeds that its design had not seen. Watchers had places before the trouble. Compare only within a pair.

| | Evenings | Watchers' seconds lost | Evenings with a stall over 1 s | Others' seconds played | Lines | Pinned tests that fail |
|---|---|---|---|---|---|---|
| Before | 336 | 9,170 | 137 | 43,015 | 1,233 | |
| One list and one budget for everything (94e6186a) | 336 | 9,729 | 130 | 45,243 | 936 | 10 simulated, 6 pure |
| Before | 360 | 9,169 | 161 | 47,144 | 1,233 | |
| One list, in which viewers of several links lose their places at once | 360 | 8,121 | 159 | 50,450 | About 1,165 | 1 |
| Before | 300 | 7,942 | 139 | 39,981 | 1,233 | |
| **One list, with the old rules for taking places back** (dfacde21) | 300 | 7,819 | 138 | 40,182 | 1,190 | None that passed before |

None of these evenings broke the shared budget, with any design.
On seven new random wired evenings and seven on Wi-Fi, the chosen design had the same long stalls as before, and waits and quality within 0.001.

## One list and one budget lost

The list ran with plans too, and gave the passes. Plans lent nothing, so every guest borrowed by claims. One figure held all that edges out of hearing might be using. Its sums look level, but:

- It broke the shared budget of promise 1 by 1.5%, with a crowd at the guests while the sender failed.
- When an edge died with no controllers, watchers lost 1,115 s where they had lost 352. The likely cause is that room is of two kinds. A pass is certainly in use, and must come out of the budget. A silent edge's claim may count fans who have already arrived, and may only hold back new places.
- Guests on an overfull wire stalled for good.
- It served viewers whom a full plan had waiting, probably since the list counts a little more room than the solver does.

It won where the sender was cut off (6 evenings with a stall, against 13), and on a radio with no plans (0 against 8). Neither gain was traced, and both are worth a second look.

## What each rule buys

Each was taken out of the list by itself, on 96 evenings with no plans. Sums differ by about 10% from noise alone.

| Without | Watchers' seconds lost |
|---|---|
| Nothing | 2,433 |
| Counting a viewer that runs dry as a whole place | 3,340 |
| Freezing a place's cost after a tap, or while the camera is off | 2,933 |
| Allowing for the part of the wire that an edge does not see | 2,593 |
| Settled places | 2,567 |
| The longer lead beside new places | 2,555 |
| 2 s of grace before a place is lost | 2,534 |
| Keeping all places while nobody runs dry | 2,415 |
| Taking places a few at a time | 2,298 |

**A wrong guess:** the last three seemed to buy nothing, and together their removal gained 17% on other seeds. That is the table's second design. But after an outage of the video on two overfull links, watchers then stalled on 6 evenings of 48, against 2.
With only the gradual loss back it was 23, with the grace too 8, and with all three 0. They work only together, and a sum over many kinds hid it.

One rule is new. A place that the link gave leaves half the reserve free even once it has settled. In that second design, a rush on two links then stalled a watcher on 7 evenings of 128, and not 17.

## Still open

- **Two links that a plan has filled can collapse** after a rush or an edge's death, with plans in force. On one evening each of 49 watchers lost a third of the time from then on, in stalls that were mostly short. Every design above has it, and it was not traced.
- With no plans, an edge's death or a lost path stalls some watcher of a full link for over a second, on nearly every evening.
- **Hostile phones at guests, on a wire that they fill,** made some honest fan wait 1.3 to 1.6 s in all with three of eight crowds of 52 to 66. `TestHostilePhonesAtGuestsDoNotMakeFansWait` has met such a crowd since tracks changed the messages' lengths, and fails with the old admission too.
  Giving the sender's fans a quarter more weight against phones that do not report left that evening exactly as it was, so the leader's share of a tight wire is not the cause.
