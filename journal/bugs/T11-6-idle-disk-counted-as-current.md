# T11-6: A controller that stopped while no plan was made counted as up to date

Found by a tester, who lost plans and a drain after restoring with `rsync`.

**Cause.** Disks were compared by their last plans, and none is made while no edge runs. Also, `rsync` can leave etcd's folder itself untouched, so the restore does not show.

**Mend.** The logs must also end within a few seconds' entries of each other. The simulation now excuses a lost plan only if no witness that returns knows of it.

**Open.** Such a restore still looks like a snapshot of the volume, so a backup from within about 4 s of another controller's stop falls under [N-controllers-8](N-controllers-8-snapshot-loses-plans.md), and its tests.

**Test.** `TestADiskThatStoppedWhileNoPlanWasMadeIsNotVouchedFor`.
