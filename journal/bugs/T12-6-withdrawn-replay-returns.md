# T12-6: a withdrawn replay came back to an open page

Found by a tester. An edge that was down and one that heard no origin counted as equally stale, so the dead one's old list was merged in again.

A link that answers is now preferred. If its list is stale and empty, as after a restart, the dead one's still counts.

`TestALinkThatHearsNoOriginIsPreferredToOneThatIsDown`

**T17-2.** A tester then found that a silent edge's list was dated by when its question timed out, and so displaced a newer one. It is now dated by when that was asked. `TestASilentEdgesListIsAsOldAsItsLastAnswer`
