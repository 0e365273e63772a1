# N-check-19: the judge is narrower than promise 5

**This is open, and nothing has been tried.** Found by an independent audit of the tests.

- A fault of any edge makes every viewer unsteady (`Verdict.concerns`). The slots' records name each link's senders, so it could excuse only the viewers of links on which that edge sent within 10 s.
- An unfair rung is no breach on Wi-Fi with rough or no rates (`Verdict.informed`). `two_under_needlessly` does count them: 22 in [twenty gatherings](n-link-5-gathering.md).

Either mend will probably fail pinned evenings, each of which then needs tracing.

`TestBugAFaultOfAnotherEdgeExcusesNoStall` and `TestBugRoughRatesExcuseNoUnfairRung` are expected to fail.

## Where promise 5 stands

| | State |
|---|---|
| Ordinary wired evenings | An independent sweep broke 3 of 200, each by a fan at rung 0 where 2 or 3 was fair. Those seeds were not kept. About 60 new ones all held at v0.5.2, at half a minute of one core each. [N-check-7](n-check-7-slow-wire-in-an-ordinary-hall.md) has the same sign, and `long-faults` shows it in a quarter of its seeds, so start there. |
| `long-faults` on real processes | Not drilled again. |
| `restless`, `NearLive` | Not traced. |
| Fans with one link stall 1.8 to 2.7 s when their edge is cut off from the other servers | Not traced. |
| Random Wi-Fi | Not sorted by cause. |
