# N-security-9: a stock player that is sent on to a stolen link shows it the ticket's key

This stayed open in v0.4.0, and is mended by [guests](#guests).

## How it showed

An honest link offers a stock player its neighbour by Content Steering. The ticket in that address is also good at the honest link. So a stolen neighbour to which the player turns can pose as the fan,
and do all that [N-security-5](n-security-5-pushed-out.md) lists. A draining link's redirect of a playlist has the same ticket.

## Cause

A stock player cannot sign, so its address holds the ticket's key. A link copies that into the addresses that it gives for its neighbours.

## What v0.4.0 mended

A request for a segment or a part is sent on only once. So its redirect now has the neighbour's proof in place of the key, and no secret. A player that follows no steering, sends no `Referer` and keeps its playlist at its first link,
as ffmpeg does, thus shows a neighbour nothing that is good elsewhere. That costs a signature for each such redirect. The gateway shows no link the key.
The night `Handovers` passes. Across a drain, hls.js, Shaka, ffmpeg, mpv and GStreamer play on. VLC stands for 1 s three times, as it does without the change.

## What was tried

The same was built for every address: a link wrote each neighbour's proof in its steering manifest and in all redirects, and a link that was shown only a proof sent nobody on. The night `Handovers` then failed:

| Players | Longest time without video, where 3 s are allowed | Answers of 503 |
|---|---|---|
| Six that stay where their playlist is redirected, as Shaka does | 5.1 to 11.2 s | 30 to 90 each |
| Six that follow steering, as hls.js does | 2.1 to 2.3 s | 0 to 3 each |

The first kind had moved once, and could not leave when their new link was drained. The second kind pass only because that night drains one link at a time, and their first link goes on steering them.
With that link drained too, or switched off, they too depend on the neighbour's redirect. So proofs for steering alone were not kept either.

No other form of address can do both. A thief has all of the neighbour's keys, and sees all that the player shows there. So it can make any redirect that an honest neighbour could, and follow it itself.

| The neighbour sends the player on with | The thief then |
|---|---|
| A delegation that it signs | Signs one for itself. |
| A handle, which the first link turns into a proof | Asks the first link with that handle. Besides, that link has just been drained, and may be off. |
| A chain that is no good at the first link | Poses as the fan at the third, to which the first also steers. And in a hall of two links the player cannot go back. |

What is left is something that the player keeps from the neighbour. Players send no cookie to another origin unless their page asks for it. The fan's IP address is no proof against a thief on the fan's own network.
So a player that has moved its playlist either trusts that link with the ticket, or stalls when that link is drained. Drains come with every upgrade, and thefts seldom, so it keeps the key.

## Tests

`TestWhatAStockPlayerShowsASpareIsNoGoodAtItsFirstLink`. `TestVideoThatIsSentOnShowsTheNeighbourOnlyItsOwnProof` shows the mended part.
The night `Handovers` asks other links for a part that one has sent. It now does so with the player's own ticket, since they would refuse the address for its proof alone.

## Review

An independent review found that `Handovers` asks the other links just what it asked before. It also sent real players' segments from one plain HTTP server to another, and read the headers there.
ffmpeg, mpv and GStreamer's `playbin` showed no key. `playbin3` did: it sends its top playlist's address as `Referer`, which a redirect cannot take out. So the bug stays open for that player too.

## Guests

The review of v0.4.0 asked for it to be closed. The argument above is right: whatever a link can give a player, its thief can use. The wrong guess was that the next link must then take it *as the fan*.
The harm is only that the thief shares the fan's connections and entitlement.

So every address that a link gives out now has the neighbour's proof, as was tried above. A link that has only a proof signs a voucher, and the next link serves its holder as another viewer, the signer's guest (`internal/trust/guest.go`).

| In the night `Handovers`, where 3 s are allowed | Players that stay where they are redirected | Players that follow steering |
|---|---|---|
| Proofs alone | 5.1 to 11.2 s without video | 2.1 to 2.3 s |
| Proofs and vouchers, one run | 1.4 to 2.2 s | 2.3 to 2.5 s |

These were thought through, and not built:

| Option | Why not |
|---|---|
| A voucher that carries the signer's proof | The next link cuts that out, and is the fan at the signer. |
| A mark that needs no signature | Any fan could be three viewers at each link. For the same reason, steering offers vouchers only during a drain. |
| One secret that all links share | Addresses would be shorter, but it cannot be revoked for one link. |
| Keep the playlist at the first link | Shaka would stop when that link is switched off, which is what a drain is for. |

What is left is in the threat model. A thief is a guest at its two neighbours until it is revoked. Through a draining neighbour it can become the same guest as a fan's player that has moved twice.
And the first link still sees the key if the player's address has it, as does any link to which `playbin3` sends its `Referer`. `kestrel ticket --for` closes that, at the price of steering's spares while the link is well.
The console does not find a guest under its ticket's `sub`.

Tests: `TestALinkThatHasNoKeyCanSendOnOnlyAGuest`, `TestALinkThatWasShownNoKeyPassesOnOnlyAVoucher`, `TestALinkTakesOnlyItsNeighboursGuests`.
