# N-controllers-6: a restored leader wrote to its log before it exited

## How it showed

By reading the mend of [N-controllers-3](n-controllers-3-machine-snapshot.md). The write was then shown in a test, but the loss was not played on real processes.

c0 leads, and a snapshot is taken of its machine. c0 and c1 store a drain, and c1 goes away. c0 is put back, writes another entry in the drain's place and the same term, and exits.
When all three answer again, its log can end where c1's does, or later. It is then taken for the best, and lacks the drain.

## Cause

The hypervisor's counter was read only after the disk had taken a write.

## Fix

It is read before the write too. If the snapshot falls between that read and the write, the entries are the same ones that the machine went on to write the first time.

## Cost

One more read of the device for each write of the log.

## Tests

`TestARestoreEndsAProofAndWhatItsMemberAcknowledges` counts the writes.

## Attacked

An independent review read etcd's loop for other ways out of a restored member. Raft's snapshots are saved and sent with no check before, but they hold only what was committed. It found no fault, and the test fails without the fix.
