# A new etcd or prefix began empty, and made two leaders

**Mended.** Independent tests of the disks and of upkeep changed `etcd` as the manual allowed. With no witnesses, drains and revocations were gone. With a new prefix, applied one controller at a time, two leaders outbid each other for 180 epochs in 30 s.

Nothing read the old store, and the prefix was not in the fingerprint that asks for a stop of the whole venue. Now it is, and each controller keeps a checksummed copy of the records and the epoch (`store/move.go`). After a move it waits until all the others have moved, and gives the new store all their copies before it uses it.

| Option | |
|---|---|
| `init` refuses the change | Not built. The operator would have to revoke each ticket again, and so end those that had been issued since. |
| Read the old store at the first start | Not built. An outside etcd may be gone by then. |
| Give the copy to any store that has less | Built only for an outside etcd. After `kestrel resume`, the embedded store may use a version again, and a returning controller's copy would overwrite what was confirmed since. |

**Cost.** One synced write on each controller for each change and each epoch. A move needs every controller. On an outside etcd, a start waits up to 0.5 s for a silent one. The copy is saved just after a change is confirmed, so controllers that are all killed within some 50 ms of that, and then moved, can lack it. The last plan is not carried.

**Tests.** `TestAMoveToAnotherStoreKeepsDrainsRevocationsAndTheEpoch`, `TestANewPrefixMakesNoSecondLeader`, `TestAnOutsideEtcdThatIsReplacedGetsTheDrainsAndRevocationsBack`, `TestANewPrefixInAnOutsideEtcdStopsTheWholeVenue`.
The copy also lets a controller with no majority tell edges of revocations: `TestAControllerThatWaitsTellsEdgesOfItsRevocations`.

## What the first mend broke

An independent test of the mend added an endpoint of the same etcd while one controller was dead. That counted as a move, so the others waited, and `kestrel resume` said that no controller was running.
An outside store now notes each name that it has been used under, and an operator's word ends the wait. `TestADeadControllerHoldsUpOnlyARealMoveAndOnlyUntilAnOperatorsWord`
