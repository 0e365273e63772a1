# N-origins-2: a stolen link that answers a tap first can start it with footage that no statement yet shows to be wrong

## How it showed

This is what is left of [N-phone-5](n-phone-5-first-segment.md), whose tests date the old take an hour back. A take that is 3 s old starts the viewing, until the honest link answers. So does a standby encoder's, which is not old at all.
And if the honest link is silent for a second, a phone that has long been idle starts on footage from that time. It is moved to the camera when that link answers.

## Cause

A take whose statement is within 6 s of the phone's latest counts as on the air. That latest may itself be 2 s old. Only the statement of the take that has the name shows otherwise, and it has not yet come.

## Fix

The first answer alone cannot be told from an honest one, but the phone can know more before the tap. Each link lists its cameras' takes when the phone connects, and whenever one changes.
An answer that every link in reach has listed plays at once, as before. Any other is fetched, and shown only once the other links back it or an origin has signed it with a nonce of the phone's ([the protocol](../../docs/protocol.md#challenges)).
A statement that is old by the phone's count waits for that signature too, and no longer for 0.5 s of silence. An honest link has live video only while it hears an origin, so no honest fan waits in vain.

The lists are not signed, since a false one can only cause a question. Links put their phones' nonces under one hash, so an origin signs at most 20 times a second for each link.

What remains is not a matter of design. If the name passed a moment ago, and the honest link's new list has not arrived, the phone holds just what it would if all its links were honest and the name had not passed.
A nonce would not help: an origin's answer is also a moment old when it arrives. The take that is shown then is the one that had the name, as it was filmed in the last 8 s. A list that is held up on a connection that seems open
makes that moment longer. Asking at every tap would bound it by a round trip, at the price of that round trip for every fan. [The threat model](../../docs/threat-model.md#what-is-not-defended) has this, and the phone that reaches only thieves.

## Cost

- Three more messages in protocol 9. A connection carries about 20 bytes for each camera when it opens, and again when a take changes.
- While a link in reach has not connected, or disagrees, a tap on a camera waits for that link or for an origin, whichever is first. The origin's word takes a round trip from the first answer, and up to 50 ms at the link, while the key frame is on its way. The phone checks one more signature.
- Such a tap does not begin in the last second that a camera's cache outlasts both origins. Replays and seeks need no origin.
- A viewing whose take a link disputes stops after 6 s if its other links' news is over 4 s late.

In simulated halls of 180 seats on six links, one seed each:

| Evening | `wait_p50_s`, before and after | `wait_p99_s`, before and after |
|---|---|---|
| `small`, where each fan taps as the phone connects | 0.020, 0.020 | 0.041, 0.046 |
| `herd` | 0.033, 0.033 | 0.106, 0.110 |
| One link is dead, and all fans change camera within 0.1 s, three times | 0.170, 0.172 | 0.294, 0.310 |
| The same, with a round trip of 60 ms | 0.291, 0.294 | 0.505, 0.472 |

## Attacked

Links at first limited challenges by ticket. A thief has the fan's, and could use them up on the honest link while it disputed the camera, so that no tap began. The limit is now by path (`TestAThiefWithTheFansTicketCannotUseUpItsChallenges`).

A link that hears no origin gets no statements, whatever its parent has, and answers no tap on a camera after 0.9 s. A tap that it has answered begins with the first statement after an origin's return (`TestATapThatFindsNoOriginBeginsOnceOneIsBack`).

An independent review found four faults in the fix, all now mended: a thief could [take a fan's answer](n-security-1-repeated-nonce.md) or [have it passed over](n-security-3-answer-passed-over.md),
a challenge could [reach no origin](n-security-2-challenge-not-passed-on.md), and a tap could [ask the wrong link](n-security-4-dealt-to-the-wrong-link.md). None showed wrong footage.

It also played 2,000 taps amid links that died, hung, restarted, or heard the origins late or not at all, with encoders that restarted. They started and stalled as they did before the fix, but for one that took over 0.5 s.
Beside a dead link, a tap does wait for as long as the origins' answers are late: 0.36 s where they are 0.3 s late, against 0.04 s before.
By reading, it found the nonces sound in the Go client, the gateway and the page, and no way to pass an attestation off as a part, a statement or a withdrawal.

## Tests

`TestALiarThatAnswersFirstShowsNothingWhileNoStatementCanExposeIt`, `TestATapShowsNothingOfAStandbyEncoder`, `TestALinkThatIsAwayBacksNoTake` and `TestAnAttestationCannotBeUsedAgain`.

Of the cost: `TestNoOriginIsAskedWhileTheLinksAgree`, `TestALinkThatDisputesEveryTakeCostsATapOneRoundTripAndAViewingNothing`, `TestReplaysAndSeeksPlayFromTheCacheWithNoOrigin`, `TestForgedAttestationsCostTwoChecksForEachChallenge`,
`TestManyChallengesCostTheOriginsFewSignatures` and `TestAStolenLinkGetsFewSignaturesOfAnOrigin`.
