# N-players-16: hls.js on an edge ended at a blackout, or in a long drop

**Found by** [a check of v0.6.0](../check-of-v0.6.0-near.md#what-broke): seven blackouts of eight, and both drops of 13 s with captions.

## Causes

We logged every answer that hls.js 1.7 got from three edges, with a second sound and captions, and read its error handling.

- **Reloads.** It gives up a reload for a part after 1.6 s, and an edge held that for 6 s. For a sound or captions, one time-out moves it to the next edge. In a blackout that edge has no playlist to stand, and answers 503. It had used up all three edges 1.6 s after the blackout began.
- **Parts.** A part can be withdrawn between its listing and its request. That met the player in 4 of 24 blackouts. A 404 is never tried again.

## Mend

A reload for a part gets the playlist that there is after 1.2 s, as on the gateway. hls.js then polls. Only an edge that hears neither an origin nor a controller still fails it, so that the player moves on. A reload for a whole segment is held as the standard says.

| A withdrawn part is answered with | hls.js |
|---|---|
| 404 | Leaves the edge, and ends |
| 503 | Would end after six tries, by its code. Not built |
| 204 | With one sound it plays on, but asks again 50 times a second all through the blackout. With several it leaves the edge, and ends |
| **200, and no body until playlists have ceased to name the take** | Waits, and drops the request when it seeks to the new take |

A wrong turn: the 1.2 s first counted from the feed's last change. A camera that is blacked out goes on filming, so that time never came.

With both mends it played on after all 22 blackouts of 2 to 14 s, half of them with several tracks, and after seven of eight stops of both origins for 16 s.
Its picture was back 2 to 5 s after the lift.

A later check found that a new player, which had been told 503, got 404 between the lift and the first picture. It now waits up to 6 s, as after a withdrawal (`TestAPlayerThatTriesAgainJustAfterALiftWaitsForTheCamera`).

## What is left

- In the eighth, it had been moved to a spare, which had listed a segment of sound and not yet fetched it when both origins stopped. That 404 is true, and ended it.
- A part's answer ends after 100 s, since hls.js gives up at 120. By the third row, a player with several sounds that was caught by such a part then ends. That was not run.

**Tests.** `TestAReloadForAPartFailsOnlyAtAnEdgeThatIsCutOff`, `TestAPartThatIsWithdrawnOnceListedEndsEmptyWhenThePlaylistHasMovedOn`, and in `make players` `TestPlayersOnEdgesOutlastADropAndBlackouts`.
