# The report as a function of facts

**The problem.** A count added to its sums as tallies came. To merge two, or to learn of an event late, it had to replay and undo that history, and some things could not be undone.
An audit of the manual listed what was left (K23): peaks were not added across a split, fans counted in the old event or in both, and an origin's slow clock gave the first event earlier viewing. `fc54d850` has that design.

## Options

Only the last was built. The others' figures are estimates.

| Design | Why not |
|---|---|
| Keep a row for each viewing and period, all night | 1 GB an hour for 100,000 fans. |
| Fold all rows before one time, and take the sums of whoever has folded furthest | A side that was cut off for longer than the others can wait loses its fans altogether. The old design lost none. |
| Keep the sums, and add only spans of presence for the peaks | It leaves the undoing at an event's start. |
| **Marks of running totals, folded viewing by viewing** | Chosen. A viewing that comes late is still counted, and only the peak of its time can be too low. |

A mark says that a viewing had reached some totals by some time. One is kept for each period, or for each minute in which the viewing does only one thing. An event is only a time at which marks are divided, so it does not matter when a controller hears of it.
That time is the event's age by the origin's own clock, which the answer's `Date` gives. Reading a report folds a copy, with the same code that folds for good.

What went: `Absorb`, `Follow`, `Overrun`, `giveBack`, late tallies, the count of tallies heard alone, and the edge's word on the event. What stayed: rounds, by which two controllers decide whose folded sums to keep.

**The file format only gained fields.** An earlier release's count is a ledger with everything folded.

**A wrong first version** started a ticket's allowance at the other controller's first mark, which could be later than this one's. The test of random splits lost time on 5 seeds of 20. It now passes on 150, and no longer excuses a majority that missed the new event.

## Cost

For 100,000 fans with 10 s of marks, one run on three busy cores: 0.07 cores to take tallies, 0.75 s to read a report, 0.75 s to encode 17 MB, and 1.8 s for an exchange. The old design's figures, from a quieter machine, were 0.04, none, 0.23 s for 15 MB, and 0.58 s.
For 9,000 fans who tap every 16 s, the 161,000 unfolded marks are 11 MB, and take 0.33 s to read and 0.8 s to exchange. With a controller away there are 414,000, at 1.2 and 2 s.
A stadium that busy was not measured, and would take over a core. Brief reports and saves rest for 50 times as long as they take, up to 7.5 and 15 s.

## The exact limits

- While an edge hears no controller, [it keeps the viewings that end](report-gaps.md), and repeats them with their ages.
- While a controller is away the others keep up to 400,000 marks, for up to three hours. What it brings from before those counts in full, but not in the peaks. If it brings an event that began before them, their viewing stays in the old one.
- A phone that vanishes without a word leaves out its last second, on average.
- One ticket counts for at most two screens and one viewing in 2 s, after a burst of 120. Across a split, its last 32 players and 512 viewings are kept. An event counts at most 500,000 tickets.
- A stock player that changes edges keeps its viewing. One that runs on into a new event counts there too, but among the waits only if it stalls.
- A stock player on a single rung has no name. One that starts again within a minute sends the same requests as one that retries, so either must be counted wrongly. It counts as one view.
