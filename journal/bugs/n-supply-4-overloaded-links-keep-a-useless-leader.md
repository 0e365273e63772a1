# N-supply-4: overloaded or stuttering links kept a useless leader in place

## How it showed

An independent review of [F-O](f-o-overload.md)'s mends showed two ways in virtual time. In each, nothing had changed after a minute.

- A link that was overloaded, or stopped for 0.3 s in every 0.7, never said that plans were overdue. So a leader that was cut from such links stayed.
- With batches that came from all links together, every 0.85 to 1.4 s, no standby replaced a leader whose plans had stopped.

## Cause

Both mends began a wait anew each time that its excuse came up, so the wait had no bound. And with no plan a link can turn nobody away, so its overload need never end.

## Fix

A link counts the time for which it was ready for a plan, of which one tick is 16 ms at most (`Link.awaited`). A stop leaves that count where it was. A standby gives the leader its slot after a silence only
once for each stored plan (`allowForSilence`).

## Cost

An overloaded link still told late of a leader that is cut from it: after 1.2 s with ticks that are 10 ms late, and 4.7 s with ticks of 100 ms. That is [N-supply-7](n-supply-7-crawling-link-tells-late.md).

Severe overload costs more epochs: 11 in 110 simulated squeezes, against 3 before. A drill of 750 seats on 0.28 cores had none.

## Tests

`TestAnOverloadedLinkThatIsCutFromTheLeaderSaysSo` and `TestADeadLeaderIsReplacedThoughTheLinksStutter`.
