# Two tests of the controllers failed now and then

The customer's CI failed both at b082049a, and kept no logs of them. Neither cause is in the product.

**`TestDrainsHoldWithWitnesses`.** Its job ran four halls at once: 14 controllers, which under the race detector take a third of a core each, on four cores.
All their links share the test's process. Once that fell 1.5 s behind, about 110 connections timed out together, and their handshakes kept it behind.
Beside a second job on the same cores this came at the first try, in the set-up, with CI's last lines: "no plan for 30s". A real edge has only its own three or five connections.

`tools/test` now plays two small halls at a time, or one large one. No test's limits, faults or seeds changed.

**`TestAfterAPowerCutTwoServersGoOnAtAnOperatorsWordAndLoseNothing`.** Its clean-up unmounted the volumes before it killed the controllers. etcd panics if it then saves a snapshot, and the hall fails on any panic.
The first snapshot comes at entry 102, and the test was seen to end at entries 84 to 107. With that moment drawn out, all three controllers panicked. The test as it was did not fail again, so this is the likeliest cause, and not a proven one.

The controllers are now killed first. `TestVolumesOutlastTheirControllers`

**`TestRevocationsThatAreMadeAtOnceAllSucceed`** failed later, in a loop of CI's jobs. Under the race detector its 96 handshakes held the controller up for over a second. The store held an election, and the calls rightly got 503. It now connects first, and then makes all calls at once, which is closer together than before.
