# N-desk-1: a marked goal was lost with the console's controller

Found by an independent test of the console. With its own controller dead for 38 s, the desk said "do not cut it again", and asked only that one until the footage had left the window.

## Cause

The page could call only its own host. Its cookie is for that host alone, and the consoles refuse calls from other pages.

## Fix and cost

The cut goes to each controller in turn, unchanged, so the origins take it for one. The page holds a pass that is good for cuts alone and ends with its session. A try ends when its controller has not answered a probe for 1.5 s, since a cut may rightly take many seconds.

| Option | |
|---|---|
| Only a link that carries the marks to another console | Kept as the last resort, for a browser that does not trust the others' certificate. Alone it is too slow: the start of a play leaves the default window after 14 s, and the operator must sign in again. The link only fills the desk in, since any site can make one. |
| A cookie for the whole domain | Not built. Edges share that domain. |
| Ask all controllers at once | Not built. Each would settle the cut by itself, and make twins with no fault. |
| **One after the other, with a pass** | Chosen. In one run each, the cut took under 1 s with the controller killed, and the step with it paused 5 s, including its return. |

A script that got into the page could now carry away the right to cut, until the session ends. With no majority, a controller that has not seen the session refuses its pass.

## Test

`TestAGoalOutlivesTheConsolesController`, `TestADeskPassIsGoodForCutsAloneAndEndsWithItsSession`
