# K32: a gateway or an app that had walked in stopped for good when its ticket ended

Found by an audit of the manual. A ticket from open doors lasts 12 hours, and players then got 403 until the gateway was restarted.

**Cause.** It asked at the doors only when it started.

**Mend.** When such a ticket is refused, it asks again and replaces its viewer, as the fan page does. Players hear of the refusal only if that fails. It tries once in 30 s. A ticket that it was given is never replaced.

**Cost.** At open doors a revoked gateway comes back as a new fan, like a revoked page. A replay's segment that is half sent at that moment fails.

**Not mended.** The audit also lists that stock players wait out their own time-outs at a hung edge. Such an edge sends nothing, and no other has the player's connection, so only the player could act sooner. The gateway itself leaves a hung edge: ffmpeg got all 300 pictures of the next 10 s through it.

**Test.** `TestAnAppThatWalkedInPlaysOnWhenItsTicketEnds`.
