# W12: "Live" while seconds behind

Found by the review of v0.4.0.

**Cause.** A change of camera goes on from the instant on the screen, so it loses the time in which the picture stood still. A tap that
comes before the last one's first picture loses the whole interval. The phone wins back a tenth of a second each second, from the next
key frame on, and lets a cued viewing lag by 8 s before it skips. "Live" was only the fan's wish, and the button did nothing while that held.

Milliseconds lost, read from the pixels of two cameras that film one clock, with a round trip of 40 ms. The rows ran in turn, once, with
a tap on Live between them.

| Changes | Apart, ms | Before | After |
|---|---|---|---|
| 10 | 300 | 1,346 | 1,007 |
| 10 | 600 | 2,592 | 1,123 |
| 30 | 150 | 6,973 | 1,170 |
| 100 | 30 | −5, since the phone skipped at last | 1,376 |

**Mend.** The cue carries its distance from the camera, so that is known even before a link answers. A change skips what would take the
viewing past 3.5 s, at the default delay, and never more than has been lost. "Live" is a moving picture within 4 s. Both follow `live_delay_s`.
The button skips to the venue's delay, or taps afresh if the picture is not live.

**Options, reasoned and not built.** Letting the instant run on through every change loses nothing, but breaks the promise of the same instant
for the single change, which is the usual one. A lower bound in the phone would give up a cued viewing's key frame on a slow path.

**The rest.**

- A skip is told by comparing the pictures shown with the time that passed. Foretelling it from the window would be wrong for a young camera,
  whose window does not yet move. It also tells of holes in a replay.
- A tap on the camera that is on the screen was a fresh tap. It now keeps the place.
- Only a link can tell a damaged ticket. A scanned one replaces the kept one once a link has taken it, and otherwise the page goes back to the kept one.

**Tests.** `TestQuickChangesOfCameraStayLive`, `TestAnInstantThatIsGoneIsSaidToBeSkipped`, `TestADamagedTicketLeavesTheKeptOne`, and in
Chromium `TestThePageSaysWhereInTimeItIs`.
