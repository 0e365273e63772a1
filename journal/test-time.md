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
