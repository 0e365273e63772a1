# D1: one old disk lost acknowledged plans and a drain while another controller was away

## How it showed

c2 was down while c0 and c1 stored plans and a drain. Then c1 went away, and c0 came back on a copy from before. c0 and c2 went on with no alert,
and c1's good log was overwritten on its return. If c1 had only been paused it said that it was ready, and the next failover took 6.5 s.

## Cause

With a controller absent, the rest went on if their disks *seemed* kept: no other log contradicted them, and most links had seen a plan and none a newer one.
A replica that was down since the copy was made contradicts nothing, and links know nothing of drains.

## Fix

They now need a majority of *proven* disks (`core/controller/rejoin`). The proof is `store/proof.go`: a note in `/dev/shm` of how far the log reaches, written after each
write to the log and before Raft acknowledges it. It outlasts the process, even a SIGKILL, and is in no copy of the disk. The old evidence can now only overturn a proof.

| Other proofs | Why not |
|---|---|
| An ID of the process's life, on the disk and in memory | A copy made during that life has it too. |
| The log's end, noted at a clean stop | A crash would need an operator. |
| The files' inodes and times | A volume that is rolled back keeps them. |
| A note beside `data/` | It is rolled back with the volume. |

etcd has no hook between its disk and its acknowledgement, so `store/member.go` wraps a field that it does not export. If an upgrade of etcd moves it, every test of the store panics.

## Cost

Availability. With one controller of three away, a restart of another's *machine* leaves fans on the lowest rung until the first is back or an operator runs `kestrel resume`.
Before, the two went on if the links had stayed up. The same holds for a container without the host's `/dev/shm`, and for the first start after an upgrade. In return,
processes that restart no longer need the links. Each write to the log also writes about 200 bytes to memory.

A snapshot of a virtual machine that includes its memory puts the proof back too. `docs/controllers.md` says so.

## Tests

`TestOneOldDiskLosesNothingWhileAnotherControllerIsAway`, `TestAControllerThatWakesIsReadyOnlyIfItHasTheOthersLog`, `TestACopyThatIsOneDrainOldMakesNoMajority` and
`TestTheNoteProvesOnlyADiskWithAllThatWasAcknowledged`. `TestRandomFaults` now restarts machines, and puts back copies of the same round beside absent controllers.
In `TestDecisions` and `TestNoReplicaStartsWithoutThePlan`, the majorities that go on have proven disks, and the same without proof must wait.

## Attacked

An independent review broke the proof with a run that cannot see it: [N-controllers-1](n-controllers-1-proof-left-behind.md) and [N-controllers-2](n-controllers-2-volume-snapshot.md) are mended, and [N-controllers-3](n-controllers-3-machine-snapshot.md) is open.
By reading, the note follows every sync, vote and snapshot, and its removal only costs the proof. It outlasts the process in the systemd unit's sandbox: `TestControllersRestartWhileOneIsAway`, in `make test-install`.

`TestRandomFaults` had taken any mention of `kestrel resume` in place of plans, if a machine had restarted in that round. The controller that asks must now be one whose machine restarted, and still lack its proof.
