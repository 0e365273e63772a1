# T20-1, T20-2 and T20-6: the report counted slow motion as a wait, and lost a replay's end

All were found by a tester.

**T20-1.** [T18-1's mend](T18-slow-motion-and-fades.md) needed the last viewing to have a picture. The page reaches a quarter speed by two presses, and the first one's viewing has none yet, so up to 12 s counted as a wait.
What the player has in hand now counts at the last rung played, whichever viewing that was. `TestSlowingDownTwiceIsNoWait`

**T20-2.** Tallies went only with reports, and a phone on the lowest rung stops those when it has a replay's last part, 7.5 s before that plays. It now sends its tallies alone.
One more report at the viewing's end was built too, and not committed: it loses those seconds if the fan closes the page first. `TestTheEndOfAReplayOnTheLowestRungIsTallied`

**T20-6.** The page told the phone of no change of speed once it had a replay's last part, so slow motion there was missing from the minutes. A seek to the end of a viewing that has ended now only moves the time of that end.
`TestSlowMotionAtAReplaysEndIsTallied`

The next tester found two faults in that mend (T23-1, T23-2). Such a seek took no number, so later parts carried one less than `Watch` had returned. And the page missed every replay whose last segment is short.

**T23-8.** A ticket's second stock screen revived a viewing whose end had been told, and so was no longer counted as watching. It now begins another, which is no new view. `TestAScreenThatReturnsRevivesNoViewingThatHasEnded`
