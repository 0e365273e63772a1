# The solver rebuilds every plan from the lowest rung up

**The problem.** A plan must be fair at once after any change, and yet almost the same as the last one. The obvious
warm start, repairing the last plan, needs eviction: a viewer under its fair rung must find someone, perhaps many links
away, who holds a rung too many.

**Options.** Only the last was built. The first two were dropped on paper.

| Option | Why not, or why |
|---|---|
| Repair the last plan, and evict | Two algorithms, warm and cold, and a search for victims besides the search for room. |
| Start everyone high and shed from the top | Half of a full house would climb and be dropped again in every slot, and each such try bends other viewers' splits. |
| **Fill rung by rung from nothing; last plan's holders first, asking for their old split** | One algorithm. A higher rung only gets what the lower ones left, so nobody is evicted. An unchanged viewer's old split fits without a search. The price is a few passes over all viewers in every slot. |

**Why it is fair.** When a search from a viewer finds no room, the links that it reached are closed. They are on the
full side of the smallest cut, so whoever cannot do without them has a fair rate under this rung. That also gives
`Grant.Base`, and makes every later refusal there cost a few additions. A trial before the project searched once for
each viewer and took 1.1 to 1.7 s at 100,000. The first version here (c265485) took 137 ms.

**How it is checked.** The twin (`twin_test.go`) tries every set of links as a cut, and shares no idea with the search.
The tests hold 3,000 random venues from cold, and 1,000 through three changes each, to it: nobody is under its fair
rung, from cold or 4 s after a change. Quality there is 0.992 of the bound, which counts fractions of rungs. With the
strained effort, the rotation, the damping of readings or the pace of climbing taken out, a test fails each time.

**A wrong answer that thousands of venues missed.** Arcs are taken to be open until a move along one falls short. A
failed search could therefore close a link behind an arc that nobody could use. I had reasoned that such a link has no
room anyway. But a link that the fair rates fill *exactly* is short of nothing, and its viewers were marked as holding
an odd rung, which they could then be refused. One run over 90,000 more venues found it in 26 of them. A failed search
now checks its arcs before it closes anything (8ac3d5d); the same run is clean, and three of its seeds are a test.

**A late solve.** Every raise is whole or undone, so the plan is feasible throughout. Once `Solver.Late` says so, the
searches stop and viewers take only the room on their own links. The passes still run, so it does not bound the time
to zero. The next solve makes up the difference, which a test shows.

The figures are in [solver-scale.md](solver-scale.md).
