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
while the drill with hostile phones ran beside it. It was then made to run alone (`19d6797`), and the cause was looked for later, with the test as it was.

| Guess | Trial | Result |
|---|---|---|
| The disk, since `kestrel init` seemed to take 8 s too | The venue on a file system of its own, frozen for 8 s in every 13 | **Wrong**: no stall at all |
| Processor time | Beside the drills of `kestrel-lab` on 2 cores that other work used too, noting each stall's part | 206 of 273 stalls were on a key frame, and those that were looked at had been **in hand for 0.5 to 3.1 s** |

So the product had two faults. A phone kept each segment's first part from the player until 200 ms before it played, in case the rung had to change. And the Go client put
off all that was due, that too, while a socket had bytes unread. So a phone that was kept from running for 200 ms stalled, however much it had in hand.

| Three runs each, beside the drills | Stalls | Of them on a key frame |
|---|---|---|
| Before | 15; 67; 191 | 15; 66; 125 |
| A first part is handed over as soon as beginning again could save no bytes | 44; 45; 63 | 20; 45; 54 |
| **And the Go client plays on while it catches up with its sockets** | 0; 1; 31 | 0; 0; 28 |

The other work differed from run to run, so these figures are rough. `TestAPhoneThatFreezesDoesNotStallWithVideoInHand` shows the first fault exactly.
Neither change alters a choice of rung. What remains is a first part whose segment is still mostly to come, on a phone that is held up for over 200 ms, and a viewing's second
part. The second fault has no bound, and most likely made the stall of 8 s, though that was not seen again: one run before had stalls of up to 3.6 s
in a process that was never held up for over 0.73 s. The test allows no stall at all, which no
phone can promise on cores that it must queue for, so it still runs with nothing beside it but work at the lowest priority.

### The order

Each ran once, on 2 cores of a busy machine.

| | Build cache | Wall time | CPU time | Result |
|---|---|---|---|---|
| `19d6797`: the installed venue first, and then two packages at a time | Warm, but for the race detector's builds | 12 min 49 s | 998 s | A drill broke promise 5 beside the controllers' tests. The browser's package, of 282 s, began last |
| The drills too with only the lowest priority beside them; the browser first of the rest; `TestCertificatesRunOut`, which waits for 128 s, moved to `make faults` | Empty | 11 min 59 s | 1,198 s | Passed |
| **Also the controllers' tests sooner, and no race detector for packages that start no goroutine** | Warm | 7 min 43 s | 692 s | Passed |

**With an empty build cache it still takes over ten minutes**: compiling the program twice and the linter once costs about 500 s of processor time.

On 24 cores `19d6797` took 4 min 9 s, and `TestAnEvening` failed for the first time in six runs. As a crowd arrived, the page began a segment again at a lower rung, and the test
allows no bytes of a rung that is not played. The phone now starts again less readily, and the unchanged test then passed nine times of nine, three at once on a busy machine.

It failed once more in a whole `make test`, for another reason: one ticket in 64 begins with a hyphen, and `kestrel gateway --ticket` took that for a flag. With that mended,
`make test` passed at `ef09d7f` in 5 min 43 s, on 4 cores that other work used too.

## A lane for each job

The tests of the known bugs added about forty that run real processes for up to a minute each, and priorities could no longer keep them apart. So
[each job now has four cores to itself](../docs/testing.md#real-clocks). That gives up the ten minutes on two cores, where the jobs take turns.

- `TestANightInAnInstalledVenue` and the drills had failed only beside other work. Nothing runs on their cores now, and their limits are as they were.
  `TestPhonesRefuseWhatALinkServesOnceItIsCorrupt` no longer excuses promise 5, and `TestCertificatesRunOut` is back in `make test`.
- `TestAnEvening` forbade what the phone does by design: it begins a late segment again at a lower rung, before any of it has played. The test now allows just
  that, for two segments at most. Bytes of a lower rung than was played, or of one that was not wished for, still fail it.
- A port that had just been found free could still be held by a process that the test was starting, between its fork and its exec. `freeport` now keeps those apart.
