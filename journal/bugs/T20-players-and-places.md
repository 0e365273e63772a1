# Three failures of the check of v0.5.0, and T20-3 to T20-5

## NearLive: a stock player had no video for 5.2 s

We suspected the supply, since an origin and a link were paused. The player's requests, in the same night played again, showed the link's scheduler instead.
After the restart it fetched three segments at once, so the link took it to have 6 s in hand. Then the paused link's phones filled this one, and a full link serves just in time.

| | The segment asked for at 80 s came after | Longest gap from 76 s |
|---|---|---|
| Due 1 s before the buffer is empty | 3.4 s | 4.5 s, and 5.2 s in the check |
| **A camera's segment is also due within 1.8 s** | 1.5 s | 3.1 s |

The player would not have stalled, but was left with 1 s for the next failure. With 2 s it would still lose a reload's time on each segment. We reckoned that 1 s would make phones late where stock players are over half of a link.
Replays keep the old rule. `TestAFullLinkFeedsALivePlayerAsFastAsItPlays`

## P164: a new place waited behind a stadium's

An edge reads another's changes in order. Answers are now a quarter as long, and each that is not the last also has the newest 1,024. Tables agree in any order, so that needs nothing else.
In the tester's run, with 100,000 places, a new one took 0.10 s after the crowd's and not 2.9, and 0.15 s after a restart and not 1.5. The whole table still takes seconds.
`TestANewPlaceDoesNotWaitBehindAStadiumsOlderOnes`

## P195: the check was wrong

We repeated the undo 12 times. It was refused every time, with both witnesses named. The check's test that plans go on failed in five of those, and at 47 of 100 moments in a calm hall:
it wants the part on screen to have been asked for within 3 s. The leader's records of the first run have a plan in every slot.

## Found by a tester

| Id | Fault | Mend |
|---|---|---|
| T20-3 | The gateway answered 404 for any feed that a list lacked, even that of an edge which had heard no origin | It then asks for the feed itself, and passes on a 503. `TestTheGatewayDeniesOnlyAFeedThatAnEdgeIsSureOf` |
| T20-4 | Two stock players of one ticket, on two feeds, ended each other's viewing with every request | A viewing ends when its own feed is no longer asked for. `TestTwoScreensOnOneTicketAreTwoViewings` |
| T20-5 | A player of one rung has no name, and so no age. It was a new view at each edge | For 6 s after a planned handover it is taken to go on. `TestAPlayerOfOneRungIsNoNewViewAtAHandover` |

**T20-5 after a failure.** No edge can tell that a nameless player was watching at one that has died. The controller can: the ticket has a nameless player's viewing of the same feed and link, heard within a minute, whose end was never told.
So a batch now ends with a list of its nameless tallies, which takes no bytes if there are none. ffmpeg on one rung, through two kills, counted 3 viewings and now counts 1. `TestAPlayerOfOneRungKeepsItsViewingWhenItsEdgeIsKilled`
A second run, on busy cores, counted 3 again. An edge ends the viewing of a player that asks for nothing for 3 s, so each stall made a new one: 2 to 5 in six starved runs. A camera's viewing now goes on from one that has ended too.
The price is that a fan who stops such a player and starts the same camera within a minute counts once.
A tester then found (T29-4) that a wait of just over 3 s still began a viewing within one tally. `TestANamelessPlayerThatIsALittleLateKeepsItsViewing`
Taking every nameless player to go on for some seconds after a failure was not built: it would hide new viewings, and the player may come before the plan does. As for named players, only a ticket's first viewing at the new edge is joined to the old one. A second screen's is no new view, but is a viewing.

**T20-3 beside an edge that hangs.** The gateway waited for every edge before it denied a feed: 15.0 s. It now waits 1.5 s after the first answer, or 4.5 s if that is a stale yes, since a denial takes up to three requests. A quick liar could then hide a feed from a slow honest edge,
so while one is unheard a 404 takes two edges' word, and one alone gets a 503. `TestAnEdgeThatHangsDoesNotHoldUpAnAnswer`
