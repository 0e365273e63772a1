# Stock players and the gateway

## One queue

Serving HLS from an ordinary file handler would have put bytes on the wire that no budget covers. Instead each
segment request is a session of one request, whose outlet unpacks the link's own frames into an HTTP body
(`internal/link/response.go`). The queue, the ledger and the meters cannot tell it from a phone. The socket stops
blocking for the body and blocks again after it, so the connection is kept.

One lasting session for each player would measure its path better. We did not build it, because ffmpeg opens two
segments of every rung and reads only some of them: in one session, one unread body would hold up the rest.

## Who picks the rung

At first the player did, from a playlist of all rungs. On a full link that fails. ffmpeg and mpv take the top rung and never change. VLC and GStreamer time one
small segment, which a link sends in a burst, and went from 0.8 to 12 Mbit/s on a grant of 1.4. None of the four played for one unbroken second within 30 s.

| Option | Verdict |
|---|---|
| Advise the grant in CMSD | Only Shaka heeds it. Kept, for `ladder.m3u8`. |
| List only the rungs up to the grant | A player reads that list once, and grants change all evening. Not built. |
| One variant, with a new init segment at each change | ffmpeg and mpv skip the second one, and then decode garbage. |
| One variant, repacked as MPEG-TS, as in the gateway | It would suit any take, but the link would repack for each player, and send bytes that no origin signed. Not built. |
| **One variant, whose key frames carry their own parameter sets** | One init segment serves every rung. It costs the camera a few dozen bytes a segment, and the link sends the origin's bytes as before. |

The playlist is the same for every player: the link picks the rung when a segment is first asked for, and remembers it for that segment's other parts. It refuses the later parts of a
segment that the player began on another link, since it cannot know their rung. It follows the grant alone, and not the ceiling as a phone does, because each change costs VLC a second.

The rungs' own init segments still say `avc1`, as Apple asks, and a brand marks the take. The one variant says `avc3`. We cannot try Apple's player, so the fan page gives an old iPhone the ladder.

## When a request is due

Four things made players stall although they were at their granted rungs. The last three showed as the house doubled.

- A segment's last part was due 1.8 s after its first, as for a phone. Most players need all of a response, so it is now all due at once.
- A full link serves just in time, and mpv stalled for 0.5 s. A stock player is now due 1 s early, since it has no other link or rung to turn to.
- Shaka fetches whole segments at its start, and then moves up to the camera. The link went on counting those in its buffer, and held a part for 2 s. A player of parts is now taken to have no more than the venue's delay.
- ffmpeg asks for the next segment before it reads the last, and waits for the headers. Those went with the first piece, so it stood for 1.8 s with a whole segment unread. They now go at once.

Shaka also throws if CMSD's `mb` is under its only variant's bitrate, so a player that is led gets none.

## The runs

Players disagree on what to report as rebuffering, so `make players` reads frame numbers off their screens. This is every run of two minutes, in order, with each player's count of
stills and jumps of over 0.3 s. The load is that of the whole machine, which has 32 cores. In the first two the house grew by only a half.

| What was new | Cores, and load | hls.js | Shaka | ffmpeg | mpv | VLC | GStreamer | Firefox | WebKitGTK |
|---|---|---|---|---|---|---|---|---|---|
| The link picks the rung | Shared, 54 | 0 | 0 | 1 | 0 | 1 | 1 | 1 | Stopped |
| For comparison, `ladder.m3u8` | Shared, 54 | 4 | 0 | No start | No start | No start | No start | 0 | No start |
| No seek at WebKit's start | Shared, 46 | 0 | 0 | 0 | 1 | 2 | 0 | 0 | Stopped |
| Due 1 s early; no `changeType` | Shared, 97 | 0 | 2 | 1 | 0 | 3 | 1 | 2 | Stopped |
| The guess for players of parts | Shared, 117 | 0 | 0 | 1 | 0 | 3 | 0 | 3 | 3 |
| WebKit may play with sound | 8 set aside, 82 | 0 | 0 | 1 | 0 | 3 | 0 | 0 | 0 |
| Headers at once | 8 set aside, 48 | 0 | 0 | Not read | 0 | 3 | 0 | 0 | 0 |
| The reader mended | 8 set aside, 35 | 0 | 0 | 0 | 0 | 3 | 0 | 0 | 0 |
| Nothing | 8, 72% busy, 16 | 0 | 0 | 0 | 0 | 3 | 0 | 0 | 0 |

"Not read" is the reader's fault: it took a start at time 0 for none. VLC's picture stands for just the time before a change of size, and then goes on in step. We take it that
VLC drops what it has decoded ahead when it rebuilds its output. We found nothing that a link could do about it, short of one picture size for all rungs.

The fan page stopped in WebKitGTK in three ways. A seek across the 21 ms or less before the first sound sometimes never ended, so the page no longer makes it. `changeType` is missing, and
is not needed. And the element paused itself after an underrun. We first blamed our seek of 2 ms, and then tried playing again at once, which was refused: the element had unmuted itself, and
so needed a tap. We put that down to the machine having no sound card, and did not confirm it on one that has. [It was a change of rate](bugs/h18-vlc-and-webkit.md).

## How hard to hold a player to its grant

This is about a player that picks its own rung.

Refusing rungs above the grant would stop ffmpeg, which never changes rung, at its first segment, when it has no grant
yet. So a grant is for these players what it is for
phones, an entitlement: beyond it they get only spare capacity, and their own rule then takes them down. Only a link
with no plan refuses, and with 403, because hls.js retries a 5xx but changes down after a 4xx. The test starts it at
the top rung with every controller dead, and it plays.

With parts, that link at first refused only a segment's first part, so that one that had begun could finish. A player that went on to ask for
the other nine of any segment got them, at any rung and for ever. The link now remembers which segment the player is in.

The neighbouring links are pathway clones in the steering document, not variants in the playlist, since ffmpeg fetches
every variant.

## The gateway repacks

The gateway's rung changes under the player, which in fMP4 means a second init segment. ffmpeg 5.1 skips one ("Found
duplicated MOOV Atom"). MPEG-TS carries the parameters in every key frame, so the gateway repacks after checking, and
ffmpeg decodes across a change of picture size with no error. The price is that the bytes on the local socket are not
the origin's, though every picture is.
