# T15-2: dropping the old roots ended every ticket from open doors

Found by a tester. Such a ticket carries its edge's certificate and lasts 12 hours, but the manual called the drop safe after `window_seconds`.

`init` now refuses the drop for those 12 hours while the doors are open, unless it is given `--end-tickets`. It counts from `--new-roots`, and cannot know when that was applied.
To go on trusting the old root for tickets would let a compromised edge make them after the break-in's last step. To have clients fetch new ones would not help stock players.

`TestDroppingRootsEndsNoTicketsOfOpenDoorsUnasked`.
