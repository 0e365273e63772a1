# T13-3: a phone stayed unlocated though its updates named it

Found by a tester. "The fact that began last stands" went wrong in three ways.

| Cause | Mend |
|---|---|
| An address was dated by its session's start, so a phone that had had it in between, and left, kept it. | An interim update outlasts what has ended. It is dated 1 ms after that. |
| A repeated Start and Stop with no `Acct-Delay-Time` were dated after the phone's present session. | The same. |
| A lease pointed an address at a station with no radio, and hid a place that had been given by address alone. | `Find` falls back on that place. |

To date an update by its arrival would let an access point that still speaks of a phone which has roamed away overrule its true session. The table's own rule is unchanged, so tables still agree in any order.
A locator that never heard the Stop cannot apply this.

`TestASessionThatGoesOnOutlastsOneThatHasEnded`, `TestALeaseHidesNoPlaceThatWasGivenByAddress`.
