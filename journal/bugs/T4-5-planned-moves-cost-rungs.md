# A move with no fault cost seated fans their rung, or their place

Found by a tester (T4-5, T4-10). A link had no grants for one slot. Its fans fell to the lowest rung, and in a full hall those who waited took watchers' places.
[Planned moves now have no such slot](../handovers.md). After a kill in such a hall, a watcher can still lose its place: one of 78 did.
