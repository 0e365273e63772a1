# A judge that trusts no node

Every figure and every verdict comes from `lab/judge`, which reads only the scenario and what each process
wrote down. If it were wrong, so would be everything else here.

- **It does not use the solver.** It has a maximum flow of its own, on the true rates that no node knows. A slow twin,
  which tries every set of viewers, checks it on 500 small halls.
- **The twin disagreed at first, and was the one at fault.** It let a viewer ask for rate beyond the highest rung that
  its paths could carry, which took a rung from a neighbour and gave nobody a better picture. The optimum caps each
  viewer's demand at such a rung.
- **Each check can fail.** The tests start from a flawless run, spoil one record, and require that this promise and no
  other is reported broken.
- **It agrees with a second judge** with code of its own, to the six digits printed, on every measure of every run
  compared. Its author had read that judge, so they could share a misreading of the rules, but not a slip.

A full-size match night, 760,000 segments, is judged in 4.7 s.

A number says that something is wrong, not what. So `kestrel-lab check --slowest N` tells the story of single viewings, and
`--losses` splits the whole gap to the optimum by cause and by time. The first found the flaw in
[drill-baseline.md](drill-baseline.md).

## Parts

Viewers are moving from whole segments to parts of 200 ms, and for a while both kinds write records. Two sets of rules would
drift apart, so the judge reads a whole segment as ten parts that came together, and has one set. That made one rule stricter for
whole segments too: stalls with less than 2 s of picture between them add up. Without it, a phone that froze for 0.9 s before
every part would never have a long stall.

No viewer wrote parts yet, so the check against the second judge used simulated runs rewritten into parts, with catching up, stalls
inside segments, unfinished segments and skips drawn at random.

| Runs | How many | Measures that differ | Verdicts that differ |
|---|---|---|---|
| Whole segments, simulated, and one drill | 19 | 0 | 0 |
| Rewritten into parts | 14 | 0 | 0 |
| In parts, and then spoiled in one place by a random amount | 550 | 0 | 0 |

Of the spoiled runs, 342 broke something. In 8 the two judges failed the run for different lists of rules. In all 8 two origins'
records contradicted each other, which both reported, and the judges went on to believe different ones.

"At most 10 s before it plays, stalls aside" can be read in two ways. This judge excuses all that the viewing has waited so far. The
second excuses the time since the tap less 2 s for each segment, which is less after catching up. They agreed on every run.

Match night in parts is judged in 15 s on two cores, against 11 s in whole segments. Decoding 390 MB of JSON takes 10 s of that, on one
core, since a simulated crowd writes one file. That is little beside the minutes that it takes to simulate, so it was left.
