# Stock players and the gateway

## One queue

Serving HLS from an ordinary file handler would have put bytes on the wire that no budget covers. Instead each
segment request is a session of one request, whose outlet unpacks the link's own frames into an HTTP body
(`internal/link/response.go`). The queue, the ledger and the meters cannot tell it from a phone. The socket stops
blocking for the body and blocks again after it, so the connection is kept.

One lasting session for each player would measure its path better. We did not build it, because ffmpeg opens two
segments of every rung and reads only some of them: in one session, one unread body would hold up the rest.

## How hard to hold a player to its grant

Refusing rungs above the grant would stop ffmpeg, which never changes rung, at its first segment, when it has no grant
yet. Swapping in a lower rung's bytes would need another init segment. So a grant is for these players what it is for
phones, an entitlement: beyond it they get only spare capacity, and their own rule then takes them down. Only a link
with no plan refuses, and with 403, because hls.js retries a 5xx but changes down after a 4xx. The test starts it at
the top rung with every controller dead, and it plays.

With parts, that link at first refused only a segment's first part, so that one that had begun could finish. A player that went on to ask for
the other nine of any segment got them, at any rung and for ever. The link now remembers which segment the player is in.

The neighbouring links are pathway clones in the steering document, not variants in the playlist, since ffmpeg fetches
every variant. Even so, on six rungs and a 30 Mbit/s link it spent so long probing that it skipped 5 or 6 segments.
The documents tell it to take one rung.

## The gateway repacks

The gateway's rung changes under the player, which in fMP4 means a second init segment. ffmpeg 5.1 skips one ("Found
duplicated MOOV Atom"). MPEG-TS carries the parameters in every key frame, so the gateway repacks after checking, and
ffmpeg decodes across a change of picture size with no error. The price is that the bytes on the local socket are not
the origin's, though every picture is.
