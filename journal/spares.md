# Spares are held, and not swapped

**The problem.** A plan splits a viewer over four paths at most. A phone that reached more links tried them one at a time, and gave up its weakest path for each. A wrong guess then
cost the fan a path that it needed, and each cure for that left strong spares to be found too late
([N-phone-63](bugs/n-phone-63-first-trial.md), [N-check-13](bugs/n-check-13-fifth-weak-path.md), [N-phone-69](bugs/n-phone-69-spare-slow-to-greet.md)). Commit `6dd2feed` has that design.

The limit of four is the plan's, and not the phone's. So a phone whose paths are weak now connects to four more at once, deals to all, and reports the best four. Promises, times to heal,
the 2 s for an answer, and the cases in which a spare had to prove itself all went. A page reaches three links at most, so its port has no spares now.

Four fans with no signal, and the simulated evenings that broke promise 5:

| | Four of 300 and four of 120 kbit/s | Five of 260 kbit/s | Quality with a strong sixth; seventh |
|---|---|---|---|
| One at a time, swapped | 12 of 12 | 5 of 12 | 0.47; 0.53 |
| All at once, each after 32 KB | 0 of 12 | 2 of 12 | 0.51; 0.56 |
| Asked for 16 KB at a time, 64 KB in all | 7 of 20 | 18 of 30 | |
| The phone times those rounds, and the result is the path's signal | 2 of 60 | 0 of 30 | 0.50; 0.56 |
| **And the link's own rate counts only a second later** | 1 of 60 | 0 of 20 | |

The third row was a wrong guess: that a link would measure a path from such small requests. It does not, so the spare came off trial at the first guess of 20 Mbit/s. An earlier run of it seemed to
work only because the greeting still asked for a whole segment.

What is left is the first four paths, which are written to at that guess ([F-4](bugs/f-4-weak-path-believed-fast.md)). Two ways for the phone to doubt it were not taken:

| | The first hall | Wait with a strong sixth, s |
|---|---|---|
| As it is | 0 of 20 | 4.4 |
| Dial the spares as soon as the fan has waited 0.2 s | 4 of 20 | 2.1 |
| Rate a late path that is still at the guess by what it has brought | 3 of 20 | 0.9 |
