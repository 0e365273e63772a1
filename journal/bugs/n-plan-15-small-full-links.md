# N-plan-15: fans on small, full links stall with no fault

## How it showed

An independent review of [N-check-8](n-check-8-full-lossy-links.md)'s mend played wild night 42060. It has 16 fans on five far links of about 6.5 Mbit/s, and no node fails. Fans waited for up to 3 s. No release had this.

## Cause

With the doubt of an eighth on every link, more grants were tight, and those phones had no rung to give up. Putting back the sixteenth alone took the waits away. Why small links suffer most was not traced.

## Fix

A link that has refused a rung gets a sixteenth again if an eighth of it would not carry one viewer at that rung (`solver/floor.go`). Each evening was played on 12 networks.

| Steady waits, and segments two rungs under | An eighth on all | Now |
|---|---|---|
| Wild night 42060 | 25, 0 | 3, 0 |
| Wild night 42028 | 85, 356 | 40, 578 |
| N-check-8's evening | 0, 0 | 0, 0 |

The bound was chosen with these three evenings in view. On the two wild nights the figures are those of a sixteenth on every link that has refused a rung, so both still break promise 5 as they did then.

## Cost

Small links lose what the eighth gained in fairness, as night 42028 shows. A stall was taken to be the worse.

## Tests

`TestPhonesOnASmallFullLinkKeepARungToGiveUp`.

## Attacked

An independent review played the unseen wild nights 43001 to 43195, with this rule and with the one from before N-check-8. The same 13 broke, with 17 segments two rungs under. Steady waits rose from 28 to 33, all on night 43013.
So the two mends together cure N-check-8's evening, and show no gain on other nights.
