# The check of rights for v0.6.0

Blackouts, tickets' rights, drafts, logins, waiting cuts, downloads, the watched folder and `kestrel radios`, tried on real processes by someone who had not written them.

## Under faults

Four evenings had three cameras, one of them restricted, and five kinds of ticket. Forty Go phones, of which half changed feed or rewound every few seconds, played beside a gateway and fifteen stock clients that guessed takes and seqs and read the lists.
Each of 22 blackouts, of one camera or all, had one fault before it and another during it and its lift: a server killed, wiped or paused, a partition, the origins apart, or both origins or the encoder restarted. Cuts and drafts were made in and across each.

| Promise | Record | |
|---|---|---|
| No footage from after a confirmed blackout, live or in a cut | 22 of 22 were confirmed, in 0.01 to 2.3 s. None of 68,729 parts was from one. | Held |
| Only the ticket's feeds and times | None of those parts was closed to its ticket. Stock clients got 10,140 refusals and 1,522 answers. | Held |
| No draft reaches a fan or a list | | Held |

The first two evenings judged only the main camera's footage against blackouts. Three more followed the mends below, two of them on shared edges with a link of two senders: 15 more blackouts were confirmed, and none of 57,178 parts broke a promise.
Standbys and a guest's voucher were not aimed at, and the crowd was small.

## By hand

| Tried | |
|---|---|
| A venue, a ticket and replays of the last release, and then this one | Held. An old cut has no camera, so restricting one leaves its old angles open, as the manual says. |
| A remembered ticket that expires or is revoked, whose key is deleted or leaves the JWKS, whose doors close, or whose camera becomes restricted | Each ended. |
| Sounds, captions and thumbnails of a closed feed; sounds and captions of a blacked-out take, also after the lift | 403 and 404 |
| Rights from a JWKS, in seven forms | Held, after the mend below |
| Roles, the end of a login at every controller, and control characters in the log | Held |
| With a server killed: waiting cuts, approval, MP4, logins, the log, the watched folder and a blackout | Held |
| A blackout during a waiting cut | The cut lacks that time, and says so. |
| Two watchers on one folder, with a copy and a writer that paused for 10 s | Each file once, and whole |

## What broke

| Find | |
|---|---|
| The console dated a blackout by the browser's clock. One that was 25 s slow kept the play before the press out of every cut. One that was an hour fast was believed too. | Mended: it uses its controller's. The command still uses its own machine's. |
| `"kestrel_feeds": null` opened all that is not restricted. | Mended: it is refused. |
| A thumbnail in the watched folder became a replay of 0.2 s. | Mended |
| `kestrel radios` made one radio of "2.4/5 GHz", and another of repeated headings. It refused wrapped headings, N/A, and columns of slots or counts. | Mended |
| By the code, a remembered ticket outlived its expiry at an edge whose slow clock had been put right. | Mended, with no test, which would have to set the clock |
| Fans who waited for a lift stay 0.8 s behind the camera. | [Open](bugs/n-rights-1-thin-buffer-after-a-return.md) |

## Tests

- `verdicts_test.go` and `browse.mjs` read the new headline, and are as strict.
- Two new tests of the console became one. It approves with an origin down, and lifts with that origin and a controller down. Approval with a whole server down was tried by hand.
- `TestWhatATicketOpens` wrote "no claim" as `null`, and now leaves it out.
- The two `TestACutOver...SaysWhatItLacks` fail with "side may be out of step" if their encoders are short of processor time, as both did on one shared core. The encoder is right to doubt its dates then, and the tests ask for four cores each.
