# Keeping `make test` under ten minutes

It should pass in a fresh clone on 2 cores. Each option ran once, with an empty build cache and the modules already
downloaded, on cores that other work also used. In the second, one test of a new evening failed, which cost no time.

| | Wall time | CPU time |
|---|---|---|
| Linters, then tests (6241adc) | 8 min 58 s | 850 s |
| **Linters beside the tests, at the lowest priority** | 7 min 33 s | 803 s |

In the first, building the linter took 92 s, running it 67 s, the web's tests 10 s, and Go's tests 6 min with their
build. The longest packages are `drill/demo` (115 s), `deploy`, `controller` and `cmd/kestrel` (about 50 s each). They
play real evenings and mostly wait, so the linters fit in the gaps. No test was shortened. The price is that a lint
error shows later; `make lint` still runs alone. The two cores are now 88% busy, so a further gain must save CPU.

A wrong guess: that the cluster tests would starve each other on 2 cores. They did not, since Go runs only two packages
at a time there. The one failure for lack of CPU came with twelve at a time, and was the product's: see
[camera-cutting.md](camera-cutting.md).

## With parts

On 2 cores of a busy machine, `make test` took 11 min 39 s and 10 min 4 s, and failed both times. `TestANightInAnInstalledVenue` saw stalls of up to 8 s and 0.5 s
while the drill with hostile phones ran beside it, and the first time that drill broke promise 5 too, on cores that were 99% busy. Screens now have 2.5 s in hand and not 5.

**The cause is not proved.** The test passed alone on 2 cores, even beside three busy loops. Beside that drill it passed four times of five, and stalled once for 17 ms
as a viewing began. In the first failure `kestrel init` seems to have taken 8 s as well, so more than the video had stopped.

The test and its bounds are as they were. It now runs before the others, and the tests in virtual time run without the race detector, at the lowest priority.

On 24 cores it then took 4 min 9 s, and `TestAnEvening` failed for the first time in six runs. As a crowd arrived, the page began a segment again at a lower rung, and the test
allows no bytes of a rung that is not played. Whether that fall was needed is not known, and neither the phone nor the test has been changed.
