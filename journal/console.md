# The console: any replica answers, and the page asks every slot

**The problem.** The console must work on any controller, most of all while the leader is dying, and stay quick with 666 links.

**Who answers.** The first draft asked every controller for its view, and passed a search for a viewer on to the leader.
It was dropped before it ran: links send their batch to all controllers and every replica holds the plan, so a standby
can answer alone. That removed two calls between controllers, and the wait for a paused leader. One survey serves all
who ask within 250 ms, so more operators make no more work.

Replicas' word on each other is up to a second old, so just after a takeover the new leader has not yet said that it
leads. The console believes the store's epoch then, or it would flash "no leader" at every failover. With the leader
killed from the page, the new one was shown 0.7 s later.

**Polling, not a stream.** A whole status twice a second needs no reconnection and no deltas, and is the same call that
`kestrel status` and `curl` make.

**Drawing.** A tile for each link is made once, and only the transforms of its three bars change. With 666 links, all
changing, Chromium's main thread was busy for 56 ms a refresh, without a GPU and on a busy machine. That is a ninth of a
slot, so we did not try a canvas, which would have cost the keyboard and screen readers.

**A wrong guess.** We showed each link's last slot. On the running hall the total then swung by half from slot to slot,
because a link sends a live segment in a burst when it is published. It looked like a fault. The page now shows the mean
of four slots, one segment's time; the API still gives the last slot.
