# T52-3: when one link's edge died, watchers of another link lost their places

Found by an independent tester, on real processes, with two links that have more fans than places. One to three watchers who reach only the healthy link went dark for 17 to 101 s. v0.5.2 has it too.

## Cause

While a link had no grants, its senior fans were planned on their other link, and ousted that one's last comers. When it had grants again, those fans had yet to dial its new sender. Its room went to fans who had been waiting, so they could never move back.

## Fix

While links change hands, viewers who reach none of them are senior to those who do. A watcher who is left with no place has one kept on the link whose new sender it has yet to reach. Both last for at most 10 s (`solver/handover.go`).

## Cost

In an overfull hall, the dead edge's own fans wait until their link has grants again, however long they have been watching.

## Test

`TestWatchersKeepTheirPlacesWhileAnotherLinkChangesHands`. It fails without either half of the fix. The tester's script, which had failed 2 runs of 3, then passed 3 of 3.
