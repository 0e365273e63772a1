# T14-8: the page preferred a deaf edge's older list to a dead edge's newer one

Found by a tester. [T12-6](T12-6-withdrawn-replay-returns.md) had ranked lists by the kind of fault. The one that was current last now stands, which covers both.

`TestTheListThatWasCurrentLastStands`.
