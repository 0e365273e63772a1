# T12-1: an empty list of feeds passed for current

Found by a tester. An edge called its list stale only once it had heard an origin and then lost it. One that restarted with no origin in reach gave an empty list as current.
Clients prefer a current list, so in an outage of both origins it beat the true ones in 60 asks of 60, and the gateway answered 404 for a confirmed replay.

A list is now stale until an origin has been heard. `TestAnEdgeThatHasYetToHearAnOriginSaysThatItsListIsStale`
