# Two tiers of tests

## The problem

One check took 19 to 27 minutes on 32 idle cores, and there was nothing shorter. About 380 jobs each held a lane of four cores, so eight ran at a time. A package of
simulations had one lane too. All building came first, and a shell script chose flags and lanes by the tests' names.

The aims: a first tier in under 5 minutes that passes on busy cores, and both tiers in under 12.

## What the tests use

Measured on eight cores of a 32-core machine whose other cores were full, and at times these too. So the seconds are high, by an unknown part. Lanes were
packed tighter than they are now, with simulations at idle priority under them, to find where tests break. Each ran once.

| Tests | Jobs | Wall, s | Processor, s | Jobs a lane | Result |
|---|---|---|---|---|---|
| `lab/fans` | 157 | 2,932 | 1,905 | 4, and other work | 5 failed: two with hls.js, two with real encoders, and one with a limit of 1 s |
| `internal/controller` | 110 | 1,761 | 1,774 | 3 | All passed |
| `internal/camera` | 163 | 1,436 | 1,330 | 3 | All passed |
| `deploy` | 44 | 373 | 266 | 3; the night alone | All passed |
| `lab/demo`, a sample | About 30 | | 1.2 to 1.9 cores each | 2 | `TestThePageSaysWhereInTimeItIs` failed in one run of two: its encoders fell behind |
| `lab/sim/service` with `-slow`, a sample | 27 of 81 | | 683 | None reserved | All passed. The longest took 124 s of processor time |
| The core, and the other tests of virtual time | 1,060 | | 1,311 | None reserved | All passed |

`lab/attack` and `cmd/kestrel-lab` were not measured, and keep a lane for each test.

## The design

`lab/suite` reads each test's [declared needs](../docs/testing.md#what-a-test-needs) from the source. It replaces the script.

- **Lanes stay four cores wide, and light jobs share one.** A test sees the machine that it saw before, so Go and ffmpeg size their pools as before.
  A job reserves about twice its mean. Jobs start 2 s apart in a lane, since most peak as they start their nodes. Those that failed above have a lane each, as has all of `lab/demo`.
- **Builds, linters and simulations take what is left,** on every core at idle priority. In the first tier they keep their usual priority, or a busy loop would starve them.
- **Light jobs go first,** so that the simulations have ended when the heavy ones start: a busy sibling thread slows a core whatever its priority.
- **The night in an installed venue is still alone.** With eight cores, and linking at idle priority beside its start, it failed once; the log was not kept, and other work used those cores too.
  With nothing of the suite beside it, it passed. So the builds end first, which costs about a minute.
- **A test that gives no verdict has failed,** so none can drop out unseen.

| Other options | Why not |
|---|---|
| One or two cores of its own for each job | Not run. Peaks reach 2 to 3 cores, and with one thread a test would no longer meet the races that it meets with four. |
| One pool of all cores, or lanes of eight | Not run. It would pack `lab/demo` at three jobs to eight cores, and is the next thing to try. It changes what every test sees. |
| A table of measured seconds, by name | It goes stale with each rename. |

## The result

| `make test` on four cores that a busy loop shares | Time | Verdict |
|---|---|---|
| First run | 7 min 8 s | 1,486 passed |
| After a change to the core, so with most compiling and linting to do | 7 min 56 s | 1,500 passed |
| Again | 5 min 26 s | 1,500 passed |

That is 1,000 to 1,450 s of processor time. Its longest job is the browser code's tests, at 117 s of processor time, so 32 cores should need about two minutes.

**Both tiers together miss 12 minutes, by estimate.** The reservations add up to about 28,000 core-seconds, which is about 16 minutes on 32 cores with the start. Only a third of that is used.
Each of these passed once, and was left out for slack:

| Change | Saves on 32 cores |
|---|---|
| `cores=1.3` for `internal/camera` | 35 s |
| `cores=1.3` for the small halls of `internal/controller` | 25 s |
| Two of its large halls at a time | 40 s |
| `cores=1.3` for the rest of `lab/fans`, but for those that failed | 30 s |
| `cores=2` for the tests of `lab/demo` that time no video | 40 s |

## No test was lost

The 2,499 tests of `a861d372`, with the flags that its script gave them, were compared with `go run ./lab/suite -list` for each tier. Each is in exactly one, with the same race detector.
`-slow` is the same too, but for 66 tests of `internal/controller` that got it by their names and never read it: only `skipUnlessSlow` does, and none of them reaches that.
The 60 nights, which the script left out by name, now start and skip themselves.

`make bugs` now runs the marked tests only. The tests of mended bugs are in the tiers, and those that need other people's players are in `make players`.
