# N-check-8: on full, lossy links, a fan has a segment two rungs under fair while another link hangs

## How it showed

In a drill of 72 seats on six links, with 1% loss and a round trip of 40 ms, one link hung for 25 s. A fan who did not use it asked for one segment at rung 1, where its grant and its fair rung were 3.
It did not stall. The drill said that its machine had delayed 2.4% of the packets too long, but that is not needed for the breach: the same evening breaks promise 5b in simulation on 16 of 25 networks,
by one to three segments. Before the latest mends it did so on 17.

## Cause

Thirteen breaches on 12 networks all had a grant of rung 3. In each that was traced, its base was 2 and it was not [tight](f-c-thin-paths.md), though the fair rung was 3. So the phone's floor was rung 1.
A late part or a heavy picture then left it 0.6 to 1 s in hand, and it went down to that floor, as it may.

The plan called a grant tight only if its links could have carried the next rung with a sixteenth more, each with the splits that it had. The links let it book 98% of their payload, so their own slack does not explain the miss.
That leaves the splits, which the optimum may change among links that are all full.

## Fix

Every link is given the doubt of an eighth, as those that had refused nobody already were (`solver/floor.go`). Small links have since been [left out](n-plan-15-small-full-links.md). No grant's rung or split is reckoned differently.

| The evening, simulated | Networks broken | Segments two rungs under |
|---|---|---|
| A sixteenth, on networks 1 to 12 | 8 | 13 |
| A twelfth | 3 | 3 |
| An eighth | 0 | 0 |
| A sixteenth, on networks 1 to 24 | 15 | 23 |
| An eighth, with [N-meter-12](n-meter-12-a-liar-hides-a-sag.md)'s mend | 0 | 0 |

## Cost

More phones on full links keep to their base, and so have a rung less to give up before they stall. On that evening the slowest 1% wait 0.78 s in place of 0.70 s.

The following were played with both mends, and neither was developed on them.

| Wild nights 40001 to 40160 | Broken | Steady waits | Segments two rungs under | All long stalls |
|---|---|---|---|---|
| Before | 13 | 32 | 51 | 461 |
| After | 12 | 30 | 46 | 457 |

Two nights were mended and one, 40090, broke with one steady wait. Small halls of eight built-in evenings held before and after, with the same mean wait and quality.

## Tests

`TestFansStayFairOnFullLossyLinksWhileAnotherHangs` plays that evening on 12 networks. `TestAPlanThatOnlyJustMissesARungKeepsPhonesToTheirBase` has a hall whose links are a tenth short.

## Attacked

An independent review played wild nights 42001 to 42180, on 70 against the code before both mends and on 110 against a sixteenth alone. Nineteen broke before and after. Segments two rungs under fell from 168 to 125,
but steady waits rose from 77 to 94, most of them on two nights with small links: see [N-plan-15](n-plan-15-small-full-links.md).
