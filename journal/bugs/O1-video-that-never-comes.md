# O1: two fans on a replay that would never be finished held all live fans at the lowest rung

Found by a tester. An edge took every part up to the newest announced one to be owed, and a quarter of its segments being late to mean slow supply.
The origin that was left expected the missing segments, so it never refused them.

A time limit at the origin would only shorten the harm, and a camera's last part can die with its origin too. So a part is now owed only while an origin that announced it is
connected. An origin also refuses the rest of a replay once it calls that broken, which takes it off the list.

**Tests.** `TestVideoThatNoOriginHasIsNotTakenForSlowSupply`, `TestNobodyWaitsForTheRestOfAnAbandonedReplay`.
