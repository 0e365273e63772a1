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
