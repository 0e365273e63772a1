# N-phone-80: phones were slow to find the edge that worked

Found by independent records of phones under faults.

## Two paused edges

Fans with one link stalled for 8 s and 11.6 s. A paused edge's kernel accepts a connection, and the phone then gives the handshake 8 s, since a busy edge is only made slower by new dials. A path has one standby, so it waited out each paused edge in turn.
The phone's tests had a paused edge accept nothing, and so passed. With that put right they gave 6.6 s and 11.6 s.

Now a fan with no working path, whose standby has had no answer for 0.5 s, gives up the dead connection. The dial goes on in its place, and the standby tries the next edge. Those tests then have no stall.

**Cost.** If a backup takes over 0.5 s to answer, such a phone also dials a third edge, at most once in 8 s. With three edges paused of four or more, a fan can still wait 8 s.

## Far phones

With a round trip of 400 ms, a quarter of phones stalled for 1 to 3 s when an edge was killed. A dial has 250 ms unless it is patient, only one of a path's two is patient at a time, and the redials of the dead edge took that turn.
A dial now has a quarter more than the path's last round trip, up to 950 ms.

**Cost.** A far path finds a network that has returned a little later.

## Tests

`TestAPhoneFindsTheOneEdgeThatIsNotPaused`, `TestAFarPhoneLetsItsFirstDialToTheBackupEnd`.
