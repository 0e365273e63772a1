# T9-7: a controller that missed one edge called its fans cut off

Found by a tester.

**Cause.** A controller doubted itself only when it heard no edge at all.

**Mend.** Controllers tell each other which edges they hear. One says `hall_unknown` if another hears all its edges and more, or if it misses an edge and also
a leader whose plans it can see. The command then asks the next. If each misses a different edge, each answers for itself, since otherwise none would.
The asker notes its own edges before it asks, so an edge that dies is not taken for one that only it misses.

**Tests.** `TestTheVerdictIsTrueInAFault`, `TestAControllerThatDoesNotHearANodeDoesNotSpeakForIt`.
