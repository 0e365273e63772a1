# N-stock-report: a stock player that came just after a new event counted in the last one too

Left over from a test of the report, and shown with the edge's and the controller's cores. The last event gained a fan, a view and 2.7 s.

**Cause.** A controller dates a viewing's start back by all the time in its first tally. An edge counts what it has sent, and a player takes 6 s or more at once.

**Mend.** A viewing's first tally has no played time. The second has all of it.

**Cost.** Such a fan is in the report 2 s later, and is missing if the edge dies meanwhile and the player goes nowhere else. If no controller gets the first tally, the start is still dated back.

**Test.** `TestAPlayerThatComesJustAfterANewEventIsNotInTheLastReport`
