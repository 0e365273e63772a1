# One rig

## The problem

A review counted nine test packages with a type `hall`, and five ways to raise a venue. The aim was one rig, with real clocks only in its
end-to-end tests, and no test lost or eased.

The count was of names. Four of the nine raise no venue: those of `core/phone`, `core/solver` and `sim/service` are pure, and that of
`internal/edge` is one link with a fake cache. A search for repeated lines was of little use too: without imports, it finds 26 pairs of six
lines in `lab/`, `deploy/` and `cmd/`, and only one is the same to the letter. The copies were one idea in different words.

## What was merged

`rig.Hall` is a venue's folders and the clients that their keys make. `rig.Rig` (nodes in the test's process) and `cluster.Cluster` (nodes as
processes) both embed it.

| What | Copies | Now |
|---|---|---|
| Starting, signalling and reaping processes | cluster, controller | `cluster.Cluster` |
| A proxy that cuts or slows | rig, fans, attack | `rig.Gate` |
| Opening a fan | fans, attack, deploy, demo, install, camera | `Hall.OpenFan` |
| The operator's client | controller (two), fans, demo | `Hall.Operator` |
| Reading records | controller, fans, demo (two) | `rig.Records` |
| Fetching a page | cluster, controller, fans, demo, deploy | `rig.Get`, `rig.Do` |
| Keys, wiping, rebooting, a node's own venue file | two to six each | `Hall` |
| Standing between two nodes, or before phones | two each, in fans | `intercept`, `interceptPhones` |
| Opening the demo hall for a browser | four, in demo | `startHall` |

Each proxy keeps its packet size, socket buffer, rate, burst and step as arguments, since those are its tests' workload. Three details differ:
a hop reopens at once where it polled every 5 ms, every gate reads 64 KB where one read 32, and attack's socket buffer is set before the dial.

| Lines | Before | After |
|---|---|---|
| `lab/rig`, without 77 of new tests | 971 | 1,296 |
| `lab/fans` | 8,215 | 8,067 |
| `lab/attack` | 1,599 | 1,510 |
| Tests of `internal/controller` | 4,730 | 4,648 |
| Tests of demo, deploy, install and camera | 9,334 | 9,272 |
| All | 24,849 | 24,793 |

So it saves next to no lines. The gain is one place for each verb. All 1,794 names of tests, benchmarks and fuzz targets remain, and two are new.

## What stays apart

- **`lab/drill` and `lab/demo`** raise their own venue. They are commands that users run, with no `testing.T`, in shaped networks and on many machines.
- **`lab/install`** has the playbook and systemd start its nodes, which is what it tests.
- **The controller's tests** run their own binary as the node, so that the race detector covers it. Their links stay synthetic.
- **Cameras and the counting of stalls.** Each package films and judges in its own way. One way for all would change workloads and assertions.
- **The types named `hall`** remain for such state, with some one-line names for the rig's verbs. There is no single `e2e` package.

## Real clocks

This aim was missed. 66 test files still sleep with no `synctest`. Its clock stands still while a goroutine waits on a socket, a process or a
mutex, and the nodes open their own sockets. Moving the tests of origins and caches needs a seam in the product for listening and dialling.

`ingest.Client` has such a seam, so its test of the order of parts moved. It passed 600 of 600 runs, and fails 20 of 20 without the rule.
On grpc's `bufconn` it failed 25 of 100 under the race detector, probably from that package's deadlines. `net.Pipe` serves.

## What went wrong

- The demo's reader of records took any line with a digest. Reading only `published` lost the parts, and `TestAnEvening` failed. Two of the four
  copies of the demo's opening were missed too, and left a nil pointer. Both were mended.
- Run three at a time on two cores, six of 69 tests of `lab/fans` failed. Run alone, as `make test` does, each passed once on the old rig and once on the new.
- `TestNightNewerPeers` fails on the old rig and the new alike: two phones make about 450 connections to a link that seems newer.

## The rig's calls

| To | Call |
|---|---|
| Start a venue of processes | `Init`, then `Open`, or `Start` for some nodes |
| Break a node | `Kill`, `Pause`, `Signal`, `Wipe` (its disk), `Reboot` (its machine) |
| Cut it off, or slow it | `Shut` or `Narrow` on a `rig.Gate` before it |
| Wait | `AwaitReady`, `AwaitPlan`, `rig.Eventually` |
| Act as the operator or an encoder | `Operator`, `Command`, `Client` |
| Open a fan | `OpenFan`, with `Ticket` and `Paths` |
| See what happened | `Metric`, `Log`, `rig.Records` |
