# What the research on utility-fair allocation means for us

The plan must maximise the sum of log(bitrate) under each link's capacity and each path's ceiling, twice a second, for
9,000 and then 100,000 viewers. The figures here come from the papers' authors and from trials made before the project;
the solver's own entries have ours.

| Approach | What it offers | Why, or why not |
|---|---|---|
| Link prices (Kelly) | Decentralised, and any concave utility | With several paths the totals are unique but the splits are not, so prices flap unless damped (Lin and Shroff). Until they converge a link may be overbooked, which the first promise forbids. |
| A linear program | Exact, and easy to extend | HiGHS took 1.8 to 2.6 s at 9,000 viewers: four slots or more. |
| Maximum flow on the graph of viewers | Exact | Dinic's algorithm took 60 to 100 ms. Enough for the hall, not for the stadium. |
| **Raise everyone a rung at a time, with augmenting paths on the graph of links** | Feasible after every step | 4 to 10 ms, at 0.9999 of the optimum. |

**The result that decides it** is Megiddo's and Fujishige's. The rates that a flow network can deliver form a
polymatroid, and there the max-min fair point also maximises every symmetric concave utility. Ceilings on paths keep
this true. So "maximise the sum of logs" and "nobody more than a rung under the fair optimum" are one goal, and the
solver needs neither a logarithm nor a price: integers are enough.

**Where it stops being true.** Rungs are discrete, so the last rung that does not fit everyone goes to some equals and
not to others, and must rotate. Charging a weak phone for its airtime, or giving feeds their own quality curves, would
break the polymatroid. So the solver sits behind one function, from reports to a plan.

**What the theory leaves to us.**

- An optimum need not be spread. A plain maximum flow leaves four viewers in five on one link, with a cold spare path.
- An optimum need not be steady. FESTIVE and PANDA show that players who all climb together oscillate: drop at once,
  climb in small groups, and let those who hold a rung keep it.
- Phones' estimates of a shared link cause the herd, since each measures it while the others are idle. Capacity comes
  from the links. A phone's report may only lower its own ceiling, which also bounds what a liar gains.
- AVIS, the closest precedent, enforces its allocation with a shaper for each flow. We do not: in a fluid model of match
  night, pacing at the granted rate gave a wait of 21 s. A grant is an entitlement, not a speed limit.
- From Doorman: a lease carries its own fallback. Ours is the lowest rung, after four slots.
