# S6: one lying link stopped every tap and seek of a phone that had an honest link

## How it showed

A link that asked for no share, and said that the camera was far in the future, stopped 80 taps and seeks of 80. One that named false takes stopped taps on a replay. The tests had missed it,
since their liar was 0 or 30 ms away and the harm came at 8 to 12 ms. The page also stayed on a camera that a link had made up.

## Cause

The phone went by the furthest unsigned word on a feed, and distrusted a link only once it had been late. A link that owed nothing was never late. The page kept a camera as soon as a link called it live.

## Fix

Origins sign a [statement](../../docs/protocol.md#what-a-phone-believes) of each take: its kind, its order among the feed's takes, the seq that is being filmed, and which seqs they hold. Links pass it on,
and the phone keeps the best of each take (`core/phone/takes.go`). It moves only to where a statement says that there is something to play (`follow.go`). A link's word now gives only the camera's timing,
and only if it fits the statement. The page keeps a camera once it has had a picture of it.

These rules are gone: which link to believe by its deeds, benching one that named a take and lacked it, going back when led astray, a header overruling a link on a take's kind, and ending when links agree.
Links no longer reckon the origins' window for themselves.

| Hard case | What happens |
|---|---|
| Two origins differ | Of two statements with the same front, the one that holds more seqs counts, at the link and at the phone. |
| An old statement is repeated | It outdates nothing, so it is not even checked. Until the other links have answered, a seek is not taken to be ahead of the camera. |
| The name goes back to an earlier encoder | The origin raises that take's order above its rival's. |
| Origins restart with nothing | A take's order is at least the time at which they learned of it. |
| They do so with their clocks set back | The new take has a lower order. It gets the name when it moves on while the old one has stood still for 6 s. |

The last three rows have since been replaced by [a time in each statement](n-phone-10-old-footage-goes-on.md). Without the last rule, an honest hall whose clocks went back would stay dark. It [waits until the links agree](n-phone-2-old-footage-in-a-break.md).

A statement is signed once a segment, and not once a part, since a browser takes milliseconds over each signature. It has the form of a part's header, so clients check one kind of signature, and the proofs of withdrawals on links' disks stay good.

## Cost

The protocol went to version 8. A path carries about 150 bytes more for each segment, and a phone checks one more signature for each segment and each tap. An origin signs one statement for each replay when it starts.
A seek to a point that is not yet filmed waits for every working link's answer, or 0.5 s. A liar can raise the live delay to 6 s, where it could set any before.

## Tests

`TestALinkThatOwesNothingCannotLeadAViewingAway`, `TestALinkThatNamesFalseTakesCannotStopATapOnAReplay`, `TestTheRandomLiesThatStopThePhoneLeaveItPlaying` and `TestAFalseCameraIsLeftOnceATrueOneIsOnTheAir`.
`TestRandomLiesLeaveThePhonePlaying` plays each seed a second time with the liar 4 to 12 ms away, beside honest links at 8 ms, and excuses no liar. It holds on 3,000 seeds (`-liars 3000`).

## Attacked

An independent review repeated old statements. [An old expiry](n-phone-3-old-expiry.md) stopped every tap on a replay that had come back, and is mended.
`TestAPhoneOfAnotherVersionIsToldBothVersions` now checks what a client of another version is told.
