# N-security-6: after a total loss with the clocks set back, a thief's old expiry ends a replay

## How it showed

A replay expires, and a stolen link keeps the statement. Every node then loses the origins' time while their clocks are set back, and an origin holds the replay again, from an old disk. The thief shows the expiry to a viewing, which ends at once, though an honest link has the replay.

## Cause

Of an expiry and a statement that the replay is held, the later counts. The origins' time has gone back, so that is the thief's. An origin that is shown a later time puts its own forward and tells of its replays again, but the viewing ended before it had shown anything.

## What was tried first

The phone showed the expiry to its links, and waited 3 s for an origin to outdo it. A thief with a series of expiries could show the next before the last was outdone.
And no origin outdid an expiry that its time had passed by itself, or while the honest link was away. That wait is gone.

## Fix

An expiry no longer counts by itself. The viewing plays on, and sends a [challenge](../../docs/protocol.md#challenges) every 2 s. A link at which the replay has expired names it to the origins,
and an origin that has let it expire says so in its attestation. That is signed with the phone's nonce, so nothing that a thief has kept can stand in for it.

An attested time would not have done, since a thief can put the origins' time forward with the very expiry. A list of all replays would have made every attestation kilobytes long.

## Cost

- A true expiry ends a viewing one round trip to an origin later, or up to 2 s more if a thief showed an old one first.
- If no origin is in reach or remembers the expiry, the viewing waits and says `Missing`, as for a lost replay. A thief that has the replay can serve it meanwhile.
- Protocol 9 has one more message from links to origins, `Inquiry`. No other message has changed.

## Tests

These fail without the fix, in virtual time: `TestAStockOfExpiriesFromBeforeTheClocksWereSetBackEndsNoReplay` and `TestAnOldExpiryEndsNoReplayThoughNoOriginOutdoesIt`.
`TestAnOldExpiryEndsNoReplayWheneverItComes` has the cases that the first attempt mended. `TestATrueExpiryEndsAViewingOnceAnOriginAttestsIt` and `TestAnOldAttestationOfAnExpiryEndsNoReplay` guard the new rule.
`TestAnOriginAttestsTheExpiryThatALinkAsksAbout` has a real origin and a real cache. The theft itself was not played with real origins.

## Attacked

An independent review found its mirror, [N-phone-64](n-phone-64-old-statement-outdates-expiry.md), and no way to end a replay that both origins hold.
With real processes and the Go client, a seek to an expired replay ended in 50 ms, also with a restarted link or a paused origin, and in 2 s just after the origins had restarted. With no origin it said `Missing` after 8 s.
Seeks in quick succession took 0.5 s each, since a link limits a path's challenges. A tap that names no take in its cue neither plays nor ends, as before the fix: the gateway looks in the programme first.
