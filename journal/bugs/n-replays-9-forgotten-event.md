# N-replays-9: a passing read error made the origins forget the event

Found by an independent test of disks. Both were ready in event 0, and fans were offered last week's replay.

**Cause.** The event was read once, and an error only logged.

**Mend.** It is read until it is known, and its files count as unread meanwhile. Our first mend read nothing else until then, and a tester showed that one bad sector shut the whole disk (T36-1). While only the event is unreadable, and no node knows it, fans are offered earlier replays and the origin is unready.

`TestTheEventOutlastsAPassingReadError`, `TestABadSectorUnderTheEventCostsNoReplay`
