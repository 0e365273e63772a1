# T14-1: clients did not learn their backup's new address

Found by a tester. In a venue of two edges the backup got a new `public` address, and the sender was killed 20 s later. Open pages and apps stayed offline: they read the list of edges only when their sender is out of reach, and then nobody was left to ask.

They now read it 4 to 12 s after their link has a backup again, and about every five minutes. A number in each placement that changes with the addresses would leave no gap, but every phone would then ask at one moment.

`TestAViewerAsksForItsBackupsAddressBeforeItNeedsIt`, `TestAPageAsksForItsBackupsAddressBeforeItNeedsIt`
