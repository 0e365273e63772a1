# T7-10: on one overfull wire in four, everybody stalled

Found by a tester. What was left after the last place lifted one fan by a rung. The link took that fan for room, and served all who should have waited. It now counts as full unless
what its viewers could give up makes a whole place.

Test: `TestAnOddRungThatIsLessThanAPlaceLeavesALinkFull`.
