# T41-1: with no plans, an overfull link gave out too many places (also T41-2)

Found by an independent test of [the mends to places](n-link-7-places-with-no-plans.md). With 40 fans on 17 places, a camera went off for 8 s, and all 14 watchers stalled for about 30 s after its return (2 runs of 2). When 40 newcomers joined 10 watchers on 23 places within a second, each watcher lost 0.6 to 1.8 s, and once one lost 12 s (3 of 3).

## Cause

`link/places.go` made four guesses, each in favour of admitting. The simulation showed the last two.

- A viewer was charged for what it was sent. That falls to 0 in an outage, and stays under a place in the jam that follows.
- A newcomer was served until the slot ended, and then counted as a quarter until its first report.
- A phone that roamed took its place along to the next radio, and one that said that it was playing was never turned away.
- A phone that a link had admitted did not say that it was playing. So when its edge died, those who waited took its place.

## Fix

One invariant: a viewer is served only while the link has room for it beside all who had their places before it.

- A place counts whole until the phone has told how many links it has. It then counts less only by what its viewer could have had and has left. That is not measured while its camera is off, after a tap, or while it is about to run dry.
- The link decides before it sends a newcomer anything.
- Of the pieces that are about to play, the oldest place's goes first. So a wrong count costs only the last to come.
- A phone that plays with no plan says so. One that has moved ranks as if it had come 5 s earlier, but after those whom a plan placed. At first it could pass those too, and on real processes a rush that came by other edges then stalled them.
- A phone that tries another edge and returns is as senior as it was. One that waited at another edge yields for 32 s to those who played there. An independent test (T47-4) had those come too late, after a restart or a cut.
- A place is taken back after 2 s without room in which somebody runs dry, even one that a plan gave. Without its splits, two links that a plan has filled can collapse: phones ask both for a third of the parts, and all 56 fans lost a quarter of the time.
- A phone with no plan no longer waits for a grant before each segment. That had halved the time in which a full link must bring the key frames.
- A link tells a phone that it refuses that the path carries nothing, so the phone deals to its other links.

| Simulated: watchers' stalls of over 0.3 s | Before | After |
|---|---|---|
| A rush on two links | 356 | 0 |
| 20 fans roam onto a radio of 20 | 59 | 0 |

A first try let only the last fifth of the places give way, all alike. It spread one missing place's stalls over five fans.

A second went by the sum alone, and counted every newcomer whole. On links that were three quarters full, a goal then left 15 fans of 170 dark for up to 14 s, since filling buffers looked like need. A rush left 31 dark after 12 s.

## Cost

With no plans, a fan who loses a place needs a whole one to return, though it may then take a third.

## Open (N-link-10)

With no controllers, the phones of a dead edge scatter over the other two. Those divide the link by the number of their phones, and know nothing of each other's order.
If the fans' other link is overfull too, 4 and 7 of 48 watchers stalled or waited, in two evenings. Before, nearly all stalled for the rest of the evening.
Counting a guest's phones in its claims only for what they take ended a swing between the edges, but not this.

[T51-3](T51-3-places-of-a-silent-edge.md), the case of one link, has a mend. With two links it changes little: watchers stalled or waited on all of 32 simulated evenings, for 4,471 s in all before it and 4,297 s after.
The commit "link: try keeping lost places from newcomers, at every edge" also gave no new place while a watcher waited at any edge. That left 31 evenings and 2,798 s. It was taken out, since one weak phone that never fits would shut out all newcomers.
In a trace, the dead edge's link carried two thirds of its rate for 2 s. Phones then asked both links for the same parts, so each counted as a whole place on both, and a third of the watchers no longer fitted.

[N-link-16's mend](n-link-16-two-links-after-an-outage.md) halved the watchers' seconds on 40 evenings whose plans had ended earlier, from 4,541 to about 2,200. Some watcher still stalls on each, since edges know nothing of each other's order.

## Tests

`lab/sim/seniority_test.go`. It also has the death of an edge on an overfull link with plans, in which no watcher lost its place.
