# N-link-16: with no plans, watchers of two overfull links lose places after an outage

**Found by** an engineer who played `TestAnOutageOfTheVideoFreesNoPlace` on other networks. Its case of two links failed on 9 of 12, so it had passed by luck.

**Causes.** The outage was only one trigger. The end of the plans alone did it too.

- A phone that runs dry counts as a whole place on each of its links. So any burst made the sum 1.6 times the link, and 2 s later a third of the watchers lost their places at once. A dip in the link's estimate did the same.
- Each needed a whole place to return, while a newcomer counted as half of one, and so passed it.
- One that did return ranked last.

**Fix** (`link/places.go`). A watcher who has lost its place keeps its rank, and no newcomer passes it on a wire. Viewers with other links lose their places a few each second, until the link keeps up.
While some place is new, seniority counts from 1.6 s before a piece plays, and not 0.8 s.

| Each row adds to the last. 16 evenings | With a stall of over 1 s, from 6 s after the outage | The watchers' seconds | Those with no outage |
|---|---|---|---|
| Before | 13 | 323 | 598 |
| No newcomer passes | 8 | 160 | 266 |
| It keeps its age | 7 | 67 | 248 |
| And that a plan had placed it | 2 | 32 | 256 |
| One place a second | 0 | 0 | 46 |

On 40 other evenings the old code failed on 38, for 1,249 s. The final code failed on 2 of 40 new ones, for 14 s.

**Also tried.**

- Two places a second left 9 evenings of 16. Taking places at once if even equal shares would not fit left 7, since the estimate dips.
- Counting each watcher at no less than an equal share, on a busy link, changed nothing that could be told from noise.
- The longer lead of 1.6 s cut the rushes in which a watcher stalls for 0.3 s from 17 of 40 to 2. But used always, it nearly quadrupled the last column, since the last watchers then pay for every burst. Used only beside new places, it leaves 5 to 8, where the old code had 11.

**Cost.** Short stalls in the first 6 s after an outage are over twice as many, since more fans are served while the link catches up.

**Open.** The last watchers can still stall for a second or two. And fans who have moved to another edge take their share there, whatever their rank, which is [N-link-10](T41-1-too-many-places-with-no-plans.md).

**Tests.** `TestWatchersOfTwoLinksPlayOnAfterMostOutagesOfTheVideo`, and the marked `TestNoOutageOfTheVideoCostsAWatcherOfTwoLinksItsPlace`
