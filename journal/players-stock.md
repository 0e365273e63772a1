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

## What stock players get, case by case

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### Stock HLS from a link

The edge reports for the player, so the player has a grant, and its requests join the same queue and budget as a phone's.

| Under `/hls/TICKET/FEED/` | Who picks the rung |
|---|---|
| `index.m3u8` | **The link.** There is one variant, and each of its segments comes at the rung that the player is granted just then. The first one or two are at the lowest. |
| `ladder.m3u8` | The player. Each answer has the granted bitrate in CMSD (`mb`), which only Shaka heeds. On a full link the others [play badly or not at all](players-stock.md#who-picks-the-rung). |
| `2/index.m3u8` | You. The picture never changes its size, and stalls if the link has no room for that rung. |

The link can pick only if each of the take's key frames describes itself. Those of `kestrel camera` do, and another encoder's may.
For any other take, such as a replay that an older version saved, `index.m3u8` is `ladder.m3u8`. An answer with video gives its rung's bitrate in CMSD (`br`).

Give each player one of those three, and never an address from within another player's playlist. A player gets all parts of a segment at one rung and of one content, or else a 404.
Until a replay's player is at its top rung, it is sent no more than 5 s ahead, so that its grant can take effect.

**On edges**, any edge serves the playlists. It redirects the video to the link's sender, and Content Steering names the sender and then the other edges.

| When its edge is | hls.js | ffmpeg, and others that ignore steering |
|---|---|---|
| Stopped, or hands the link over | Plays on | Play on |
| Killed | Goes to a spare, and may stand for a second or two | Lose the segments that they ask for in the next half second |
| Hung | The same, after its own time-out | Wait for their own time-outs |

Open the player at the doors' address. At one edge's own address, a player that ignores steering stops when that edge does.

**A link with an address of its own** offers two neighbours by steering, and redirects to one while it is drained or set aside.
Its neighbours are the links that most of its phones also reach. Until phones have shown that, they are those next to it in the venue file.
A spare sends only whole segments, so hls.js stays 3 to 4.5 s behind the camera while it is there.

The ticket is in the address, so keep proxies' logs private. The whole ticket shows the edge the secret that seals a phone's reports, so prefer one of these:

| `TICKET` | Is good at | Spares |
|---|---|---|
| From `kestrel ticket --for ID` | That edge alone, which can still redirect the player | None |
| What follows the ticket's `~` | Every edge, so the first is trusted with it. GStreamer's `playbin3` also sends it along as `Referer`. | By steering |

A live feed's playlists are low-latency HLS: they list the parts of the newest segments, with sound in the same part as the picture.
A request for a later playlist, or for the part that is being filmed, is held until that exists. `PART-HOLD-BACK` is the venue's
`live_delay_s`. `PROGRAM-DATE-TIME` is when a segment was filmed, and may be a second late in a camera's first 8 s.
When a camera drops, its segment ends short, and the time stamps jump to the next with no discontinuity tag. hls.js and Shaka then stand for up to 3 s after its return. A player that does not know these tags, such as ffmpeg, plays whole segments about 6 s behind the camera.
Links speak HTTP/1.1, and Apple's own player is documented to need HTTP/2 for low latency, so expect the same of it.

`FEED` is a short name such as `main`, or the full name of one take (one run of the encoder), such as `main~3f9a01c2b7e4`.
A playlist always gives its segments and init segment by full name, so none of those addresses ever stands for two takes.
Under the short name it never goes back, and carries on when the encoder restarts. Until the new take has a whole segment the last playlist stands, as it does for 10 s after a camera's withdrawal.

| The new take's seqs | Media sequence number | Links agree |
|---|---|---|
| Go forward, as the built-in camera's do | Skips ahead with the seq | All of them |
| Go back | Follows the last take's, after a discontinuity | Those that were running and heard both takes. A player that is steered to one that has restarted since may have to be reloaded. |

hls.js plays on in both cases, even at another picture size. ffmpeg keeps the first init segment, so it decodes on only if
the take is switchable or the encoder's settings are the same, and it passes on time stamps that go back.

| Promise | Page, library, gateway | Stock player on a link |
|---|---|---|
| No link is granted more than it has | yes | yes. A player that picks its own rung gets only spare capacity beyond its grant. |
| Segments are the origin's | checked on the phone | checked on the link, and TLS from there. The player cannot catch a link that lies. |
| A plan survives a minority | yes | yes |
| With no controller, the lowest rung | yes | yes. The link finishes the segment that the player is in. One that picks its own rung is then refused any but the lowest, with 403: hls.js changes down, and a player held to one rung stops. |
| No stall over 1 s, and a fair rung | yes | **no**. When its link dies or hangs, it waits for its own time-outs. Only one that follows Content Steering then leaves, so Shaka, ffmpeg and the others stand until the link is back or they are given another. Shaka stands for about 6 s at a restart, since the link must refuse it the rest of its segment. Drain a link first. |

### Which players have been tried

    make players                     # under 3 minutes once they are installed, on about 6 idle cores
    make players PLAYERS='mpv|vlc'

Eight players watch one camera side by side for two minutes, through the door of a hall whose links are full. The stock ones get `index.m3u8`. After 40 s the
house doubles, and after 80 s it halves again, so grants fall and rise. Each player has a virtual screen, off which the frames' numbers are read. It **falls short**
if, once it has started, its picture stands still or jumps by over 0.3 s, and the command fails. `runs/players` has each one's log and last picture.

These are the worse of two runs, on eight cores that were 55 and 72% busy. The links sent 94% of their budgets.

| Player | Start, with the program's own, s | Rebufferings and jumps | Longest still, s | Mbit/s | |
|---|---|---|---|---|---|
| hls.js 1.7, in Chromium | 1.7 | 0 | 0.11 | 2.1 | Plays |
| Shaka 5.3, in Chromium | 5.1 | 0 | 0.09 | 2.2 | Plays |
| ffmpeg 5.1, as `ffplay` | 0.3 | 0 | 0.11 | 2.0 | Plays |
| mpv 0.35 | 0.5 | 0 | 0.08 | 1.8 | Plays |
| VLC 3.0 | 0.5 | **3** | **1.17** | 2.0 | **Falls short** |
| GStreamer 1.22, `playbin3` | 2.8 | 0 | 0.07 | 2.1 | Plays |
| The fan page in Firefox 153 | 5.1 | 0 | 0.09 | 2.4 | Plays |
| The fan page in WebKitGTK 2.50 | 2.4 | 0 | 0.10 | 2.0 | Plays |

**VLC falls short**, and the command expects that of it, once for each change of rung. It has the video in time, but loses up to 1.2 s of pictures whenever their size changes: once as it leaves the lowest rung,
and at each change of its grant. It does the same [on any web server](bugs/h18-vlc-and-webkit.md), so give it one rung, as `2/index.m3u8`. On cores that other work has filled, [most of the others fall short too](players-stock.md#the-runs).

Sound is not checked, no link fails, and the door stands in for each player's own TLS.

## The exact rules

[The manual](../docs/players.md) says what to rely on. These are the cases behind it, as of v0.6.0.

It plays one feed at a time, and stops 15 s after the last request. A player can pause and seek in a replay. To rewind a camera, open `main/index.m3u8?back=10`, which starts 10 to 12 s behind live, or as far as the origins keep it and the ticket opens it. It skips any time that the camera was off, and after a blackout it is live: to go back again, ask for another number. It renews a ticket that it got at open doors. If you gave it one, restart it with another when that has ended.

An unknown feed gets 404, after 6 s if it is a camera that has been withdrawn and may return. The gateway waits 1.5 s for an edge that hangs, and then answers 503 unless two others deny the feed.

`--links %wlan0,%wlan1` opens a path over each interface or local address. Name a link that has its own address as `NAME%wlan0`. The gateway answers only to its address, `localhost` and the host in `--listen`.

- A segment may [lack a higher rung](../docs/api.md#tracks). A player that names that rung gets 404, and must change down. ffmpeg and mpv cannot, so they are sent the next lower one if the take is switchable.
- With several sounds, these playlists' variants are silent, and each sound is a rendition. An edge sends renditions outside the plan, at up to 1.5 times a track's rate for each ticket. A bare media playlist always has the first sound inside.
- Give each player one of these addresses, never one from inside another player's playlist.
- For `TICKET`, use what follows the ticket's `~`, which keeps its secret from the edge. `kestrel ticket --for ID` makes one that is valid at a single edge, and so gets no failover.
- If an encoder returns with other settings and its take is not switchable, ffmpeg and mpv lose a picture. The edge knows them by their `User-Agent`: with another, they are garbled until they are reopened. After a camera drops, hls.js and Shaka may stand for 3 s once it is back.
- `FEED` is a [short or a full name](../docs/replays.md#names). Under a short name, the playlist goes on when the encoder restarts, from whatever seq, and every edge gives a segment the same number. A player that is opened just after the camera is withdrawn waits up to 6 s for it.
- Parts last 200 ms, whatever the feed's own do. `PART-HOLD-BACK` is the feed's `live_delay_s` or 0.6, whichever is more, and `PROGRAM-DATE-TIME` is the capture time. Players without low-latency HLS are about 6 s behind the camera. Expect that of Apple's too, since edges speak only HTTP/1.1.
