# All links on one edge

With origins at 70% of the processor time that they needed, the leader once put all six links on one edge for 10 s. Short origins make every edge look slow, each at its own moment and by its own sign: late video, narrow links, or phones that leave.
The excuse for a common fault needs most edges to show the same sign at once, and did not cover narrow links at all.

Now at most one live edge at a time is emptied for looking slow. An edge that is dead, hears no origin or has been left by its phones is emptied as before.

The first try let the next edge be emptied once the last was fit again. That one was still empty, and nobody's backup, so on one seed of the first ten all links met on the third edge. The turn now lasts until it has links again, or for 9 s if it is given none.

`TestEdgesThatLookSlowByTurnsNeverLeaveAllLinksToOne` fails on its first seed without the rule. The drill was not run again.
