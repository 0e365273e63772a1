# The list of promises

What the customer's brief and the documents of v0.6.0 promise. **[The check of v0.6.0](check-of-v0.6.0-promises.md) has the newest result of each.**
A row has the words of the release that added it, and [P307 and later](#added-with-v060) are this one's. Where an older row says "link" of a process, today's documents say "edge".
**Gone** marks a promise that the documents no longer make, and **Now** one whose terms they have changed.
The ids are stable: add to the end, and never renumber. [Promises, and what guards them](../docs/promises.md) says how to check them.

- **Source** is the brief, the README, a page of `docs/`, or the venue file in `deploy/`. Pages and sections have today's names, though the shorter manual leaves out some of the old details.
- **Exception** is where the documents then narrowed a promise or took it back. The promise stands all the same. **W** marks wording that was
  weakened, or a limit that was added, after a run had failed.
- **Result** is of [the check of v0.5.0](check-of-v0.5.0.md), unless the row or its section names a later one, such as [that of v0.5.2](check-of-v0.5.2.md). Each says what its runs were.
  - **Broken** means that a run broke it, or that an open bug with a marked test does. [The journal](bugs/README.md) has each bug by its id.
  - **Held** means only that no breach was seen in that check's runs: real processes, in small halls on one machine, with one seed. It says where only a part was tried.
    "Tests" marks one for which the project's own tests of real nodes stood in, a few commits earlier. "Unit tests" marks one that only tests of parts, or simulations, have tried.
  - **Not checked** means that no run of that check tried it.
  - **Since** says what the documents had changed by v0.5.3, and which bugs the journal then called mended. It is no new result.

## The customer's requirements: the five, word for word

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P1 | "Grants carry an epoch. Links honor only the newest epoch, so no link is granted more than its declared capacity in any slot, even across failover." | brief; README 1 | After a link lowers what it declares, the plan may exceed that for 3 slots, and shares shrink alike (promises "Their exact sense"). **W** The judge stopped counting expired grants. | Tape statuses: no epoch goes back on a link, also across its restart, and one plan's shares add up to no more than it declared. | held: drills, nights and edge runs. **Since:** it also covers a change of edge, and counts airtime on a radio (P145, P146, P157) |
| P2 | "Every played segment is byte-identical to the origin. Pieces are never duplicated or mixed across bitrates." | brief; README 2 | A moved piece may cross two wires, and is kept once. The gateway repacks, so only its pictures are the same. Stock players check nothing. Encoders are trusted. | Compare every part that a client hands on with what the encoder sent: once, in order, one rung to a segment. | **broken**: by its check in the night `WorseStorms` on [v0.5.1](check-of-v0.5.1.md), probably a fault of the test. Held in the drills and the other nights that ran. On [v0.5.2](check-of-v0.5.2.md) it held, also in `WorseStorms`, whose judge has changed |
| P3 | "A plan acknowledged by the controller survives the loss of any minority of replicas." | brief; README 3 | A lost disk counts as lost until it has copied a log. **W** With one controller absent and another on an old disk, "a few losses cannot be detected" (controllers). | Kill, wipe or rewind a minority: each new leader found the newest plan that was acknowledged or that any phone saw. | **broken**: N-controllers-8, which the edge run `idlecopy` showed again. Held with kills, pauses, cuts and lost disks. **Since:** witnesses have narrowed that bug, which is still open |
| P4 | "If the controller is unreachable, clients keep their last grant for at most 4 slots, then fall to the lowest bitrate. They are never left with no plan." | brief; README 4 | A segment that has begun is finished, and the buffer plays: a higher rung can show for about 6 s, or 12 s at quarter speed. | Stop all controllers: no segment above rung 0 is begun over 2 s after the last plan, and every client plays on. | held: drills, nights and edge runs |
| P5 | "In steady state, if one path is alive and has capacity for the lowest bitrate, no viewer stalls longer than 1 second, and none sits more than one bitrate below an offline fair optimum." | brief; README 5 | **W** Steady means 10 s with no tap, seek, move or fault on the viewer's links, and spare processor time. **W** README "Limits" admits breaches: one wild night in six, one random night in 100, slow relays, slow origins, the stadium. None for stock players. | Play each viewing again from when its parts came; compare its rungs with the optimum (`kestrel-lab check`). | **broken**: in the drill `restless` and the edge run `storm`, and by [the known issues](../docs/known-issues.md#promise-5). `restless` broke it on [v0.5.1](check-of-v0.5.1.md) too, as the machine fell behind. On [v0.5.2](check-of-v0.5.2.md) it was **broken** in `long-faults`, `random-7104` and `random-7105` |

## The customer's other requirements

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P6 | Every phone fetches over two or three links at once, and its bytes follow the plan's split. | brief; architecture | A page cannot choose a radio. Stock players have one path. | Count each link's bytes for each phone (`multipath`, `split_followed`). | held: drills |
| P7 | There is a plan every 500 ms, solved well inside the slot for 9,000 viewers. | brief; controllers | For 100,000 the last link had its grants after 258 ms, against an aim of 250 (performance). | The gaps between plans in phones' statuses; `solve_ms` in the status. | held: drills, in small halls. **Since:** for 100,000, p99 is 209 ms against an aim of 100. Controllers that are all too slow plan less often |
| P8 | Fans who all climb or tap at once do not congest the links together. | brief; sending |  | The `herd` evening: no stall over 1 s. | not checked: `herd` was not drilled |
| P9 | When a link dies, hangs, crawls or alters bytes, its pieces move to another link in time, and a fan with another good link does not stall. | brief; architecture; protocol "Which rung, and which path" | A fault that takes all of a fan's links for 2 s is a stall (README). | Fail one link of each fan, and time the stalls from the moment of the fault. | **broken**: N-phone-32. Held in the nights |

## Controllers

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P10 | Another controller leads, before grants expire, when the leader is killed, paused, stopped, cut from its peers or its links, or short of processor time. | controllers | "No test of the time" (promises). With an external etcd's stock time-outs it can be later. | With a majority well, no gap between plans is over 2 s. | held: nights, and drills, where the longest gap was 1.52 s |
| P11 | No two controllers ever lead the same epoch. | controllers | One controller may lead its own epoch twice after an undetected loss. | One leader for each epoch in the takeover records. | held: drills, nights and edge runs. **Since:** a restored controller's repeated epoch is mended |
| P12 | A replica with an empty, old or damaged disk catches up before it votes, and a majority of good disks resumes by itself after any order of restarts. | controllers "Coming back" | They wait for an absent one unless a majority can prove its disks (README): not after a restart of a machine, a step of a wall clock since that replica last committed, or a stop of all of them for over 10 s. | Restart in random orders with such disks: plans resume, and P3 holds. | **broken**: N-controllers-8. Held in the drill `disks`. **Since:** with witnesses they resume in about 15 s after a reboot, a step of a clock or a long stop (P193), or 25 s in T20-7. **In v0.5.3** [the unattended return is withdrawn](power-cut.md#the-return-is-withdrawn) |
| P13 | Controllers that wait say for what, and `kestrel resume` lets a majority go on. | controllers | The absent ones must really be off. | `/readyz`, `kestrel status`. | held: the night `Resume` |
| P14 | With every controller running, planning resumes above every link's epoch whatever the disks hold, and a loss is reported. | controllers | Three undetectable cases are listed there. | Wipe all disks: the epoch rises, and `KestrelPlansMayBeLost` fires. | held: the night `LostStore` |
| P15 | A full or slow disk costs one replica, and no more. | promises |  | Fill one disk: plans go on. | held (tests) |
| P16 | After an outage of the controllers of any length, grants return and bitrates climb with no action by the fans. | operating "Repair" |  | Stop all for a minute and start them: rungs are back within 10 s of the first plan. | held: the night `WithoutControllers` |
| P17 | A drain answered with 204 outlasts restarts, and moves the viewers to their other links. | api | Viewers with no other link wait. It may be lost with a majority of disks. | Drain, restart the controllers, read the status and the link's bytes. | held: the nights `ProvenDisks` and `Storms`. **Since:** an edge can be drained too, and fans with no other way are still served (P149, P197) |

## Phones: taps, seeks and live viewing

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P18 | A tap needs no controller, and has its first part after one round trip, or three with no connection. | protocol "A tap" | **W** One who taps a newly cut replay every few seconds can stall for about a second (README). | Time from tap to first part, with and without controllers. | **broken**: N-check-14. Held in the nights. **Since:** the README no longer has the exception. On [v0.5.2](check-of-v0.5.2.md) it was **broken** once, in `BothOrigins` |
| P19 | A replay plays every part once and in order, from its start, and the client then says that it has ended. | protocol |  | The parts handed over, and `Status.Ended`. | held: nights, for the Go client and the gateway |
| P20 | A seek starts at its point, within 0.1 s, and plays at its speed. Slow motion is granted only the rate that it plays at. | protocol "A tap"; drill | A point that has left the window gives the oldest but one. It missed on 5 of 1,600 wild nights (journal). | The first part's position and `Skip`; each part's `PlayTime`. | held: nights, and the drill `restless` |
| P21 | A rewound viewing stays as far behind the camera as it is, and plays on. | protocol "A tap" | If its next segment has left the window, it goes to the oldest but one. | Rewind, and watch for a minute amid faults: no stall over 1 s, and no skip inside the window. | held: nights, `BothOrigins` among them |
| P22 | A change of angle shows the same instant, at the same speed. | players; video-in "Capture times" | Encoders need the same time. It starts at a low rung. **W** Not for a camera's first 8 s while their date is provisional, nor ever if it drops within them (video-in). | Compare when the last picture and the first were filmed. | held: nights, for dated pictures |
| P23 | A live viewing starts up to 2 s too far back, and settles at `live_delay_s` plus at most 1 s within about 20 s. **Now:** A tap lands at the feed's own delay (P342). | protocol "Behind the camera"; venue file | Whole segments add 1.8 s. | Time from filming to playing. | held (tests), after an outage |
| P24 | A live viewing that has fallen behind, as after a stop of the phone or of its links, moves to where a new one would start. | protocol "Behind the camera" | Only if it has nothing to play, or is over 16 s behind. | Stop a phone for 20 s: it plays within a second, near the camera. | held: the night `StoppedPhones` |
| P25 | A live viewing plays on past a segment that ends short, when a camera drops and returns. | protocol; video-in | The feed pauses while the camera is away. | Drop a camera for some seconds: pictures resume as it returns. | held: the night `Encoder` |
| P26 | When an encoder restarts, the page, the library, the Go client and the gateway go on with the new take by themselves. | players; video-in "Names"; operating "Alerts" | Not after a tap on a full name. | Restart an encoder, alone or with the origins: every client plays the new take with no tap. | held: the nights `Encoder` and `MachineRoom` |
| P27 | An encoder's restart stalls that feed's fans for up to about 3 s. | operating "Upgrade" |  | Restart `kestrel camera`, and time the stalls. | held (tests). **Since:** the playbook leaves encoders for the operator to restart |
| P28 | A full name stands for one take for ever, on every client. | video-in; protocol |  | Every part under a full name has that take's bytes. | held: nights |
| P29 | A viewing ends early only when its links agree that the feed has been withdrawn. | protocol "What a phone believes" | A stolen link can end a replay of which nothing has come for 8 s. | `Status.Ended`, or `#EXT-X-ENDLIST`, never comes on a camera or in mid-replay unless it was withdrawn. | held: nights, `Expiries` among them |
| P30 | A withdrawn replay, with its angles, leaves every link's list and is served no more, and its viewings end. | video-in; players | It can return while all that know of the withdrawal are down. A stolen link can go on serving it. | Withdraw while fans watch and links fail; list, tap and ask by HLS afterwards. | held: the nights `Withdrawals` and `Storms` |
| P31 | A camera whose feed is withdrawn loses its footage, and returns as a new take within two segments. | video-in |  | Withdraw a camera: its fans play again within 4 s, and the old take is 404. | held: the night `Withdrawals` |
| P32 | Fans see a replay as soon as it is cut: 0.3 to 0.4 s from the press to the first frame. | video-in "Replays" | As P18. | Cut, tap when it is listed, and time the first part and the stalls. | held: the night `NewReplays`, for the Go client |
| P33 | A link sends only what was wished for, and nothing twice unless asked again. The newest subscription replaces all others. | protocol "Subscriptions" |  | Tape subscriptions and pieces. | held: drills |
| P34 | No clocks are compared, and delay can only shorten a grant. | protocol "The age of a grant" | No test steps a running node's wall clock. | No grant is dated later than its plan, also after pauses. | held: drills. No wall clock was stepped |
| P35 | A link writes to a watching phone at least every 0.5 s, and closes one that acknowledges nothing for 8 s. **Now:** An edge may be silent for 0.5 to 4 s, as its status says. | protocol; sending | 0.9 s when overloaded. | Gaps between frames on the tape. | held: the nights `NewerPeers` and `RudeCallers`. **Since:** an overloaded edge writes only every 4 s to a fan who has no place |
| P36 | A phone dials again by itself after any failure, for as long as it is open. | protocol "Connecting" | The gateway looks for no other links. | Restart all of a phone's links: it plays again. | held: the night `Links`. **Since:** the gateway follows the edges (P151) |
| P37 | Readers skip kinds of message and trailing fields that they do not know. | protocol |  | Send some: the connection lives. | held: the night `NewerPeers` |

## Links and their supply

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P38 | Loss and jitter cost round trips, and are not taken for a slow wire or a weak phone. | sending | **W** README: p99 0.2 s at 0.5% loss, 0.4 s at 2%, which needs BBR. | The lossy evenings: waits and quality. | **broken**: F-5, N-plan-2, N-plan-10, N-plan-14, N-meter-5. Held in the drill `lossy-faults` |
| P39 | A link measures its wire and paths, so the plan follows a silent sag, a fade or a dead wire. | sending | A path may read 6% too high (journal). | Shape silently: grants fall, and P5 holds. | **broken**: F-4, F-5, F-B, N-check-7, N-check-9, N-plan-2, N-plan-10, N-plan-14, N-phone-20, N-meter-9, N-meter-14, N-meter-15, N-meter-17, N-meter-18 |
| P40 | A link short of processor time sheds bitrate, then has some fans wait, and offers all of its wire again within 5 s. | sending "Overload" | **W** Many stall in the seconds before that. | Starve a link, and watch rungs and stalls. | **broken**: N-supply-3, N-supply-10, N-supply-12. Held in the night `StarvedLink` |
| P41 | When capacity is short, those who watch go on, and newcomers are told to wait and start once there is room. | promises; operating |  | Overfill a link. | **broken**: N-supply-3 and N-supply-10, for a lack of processor time. Held in the night `Overfull` |
| P42 | Losing one origin loses no segment and stalls nobody. | architecture; venue file | While an encoder reaches only one origin, its newest parts come from that one. | Kill, pause or cut each origin under load. | held: the night `OneOrigin` |
| P43 | An origin or a relaying link that is late, silent, wrong or short of processor time is passed by. | architecture "From a camera to the screen"; sending | **W** A link that relays slowly, but still answers, holds up the links below it (README). | Slow one link's backhaul: fans of the other links do not stall. | held: the night `SlowRelay`. **Since:** the README no longer has the exception |
| P44 | The origins send each segment twice however large the venue, and slow origins are not then asked by every link. | video-in; promises | **W** If they fall over a second behind, every link turns to them, and they may not recover (README). | Count the origins' bytes; hold them up for some seconds on a narrow backhaul, and see fans recover. | held: the night `SlowOrigins`. **Since:** the README no longer has the exception |
| P45 | When a link fails in any way, as by losing the origins, phones ask their other links. | architecture; operating "Alerts" |  | Cut one link from both origins: fans with another link play on. | held: the nights `SetAside` and `StrandedLink` |
| P46 | A link keeps and passes on only parts that an origin signed. | video-in |  | Have a parent alter bytes. | held: the night `TamperingParents` |
| P47 | A link holds at most `cache_mb` of video, and 65 to 100 MB besides. **Now:** An edge needs `cache_mb` and 1 GB. | venue file |  | Its memory under many feeds. | held: the night `ManyFeeds`. **Since:** the guide to installing allows 1 GB besides |

## Stock players and the gateway

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P48 | A stock player's segments, parts and init segments are the origin's bytes, at one rung to a segment. No address ever has two takes' contents. | players "Stock HLS" | The variant `granted` has each segment at the rung granted just then. The player cannot catch a link that lies. | Compare every 200 answer with the encoder's bytes. A cut body never looks whole. | held: nights |
| P49 | Under `index.m3u8` the link picks each segment's rung by the grant, the first one or two at the lowest. | players | Only for switchable takes. | The rung of each answer. | held (tests) |
| P50 | With no controller a stock player gets the lowest rung and plays on. The segment that it is in is finished, and other rungs get 403. | players | A player held to one rung stops. | Stop all controllers under each kind of player. | held: the nights `NearLive` and `WithoutControllers`, on [v0.5.1](check-of-v0.5.1.md) |
| P51 | Under a short name a playlist carries on when the encoder restarts: its numbers never go back, and hls.js and ffmpeg play on. | players | Links that have restarted may number differently if the seqs went back. ffmpeg needs a switchable take. | Restart the encoder under ffmpeg, and under a client that checks each playlist. | held: the night `Encoder`; with ffmpeg (tests) |
| P52 | Live playlists are low-latency HLS: a request for a later playlist, or for the part being filmed, is held until that exists. | players | HTTP/1.1 only. | A client that blocks on each part. | held: the night `Handovers` |
| P53 | Content Steering offers the two neighbours, and puts them first while the link is draining or has no room. | players |  | Read `steering.json` during a drain. | held: nights |
| P54 | hls.js, Shaka, ffmpeg, mpv and GStreamer play on a full link without a break. **Now:** The manual says only that `make players` tests the picture in them. | README; players | **W** VLC loses a second at each change of rung. | `make players`. | **broken**: H18, for VLC. `make players` was not part of the check. **Since:** it is promised as no freeze or jump over 0.3 s, with no edge failing |
| P55 | Any HLS player can watch any listed feed through the gateway, which passes on the same pictures and sound, checked, as one stream. | players "The gateway" | One feed at a time, and no rewinding. | Unpack its MPEG-TS and compare the frames; its playlist's numbers never go back under a player. | held: nights, for pictures. Sound was not compared. **Since:** a player can pause and seek in a replay (P190) |
| P56 | The page, the library and the gateway keep P1 to P5. | players | They trust the first link for the keys. | The checks of P1 to P5, on each of them. | **broken**: as P3 and P5 are, and N-players-5 and N-players-9. The gateway showed no breach of its own |

## The fan page and the list of feeds

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P57 | The page plays the first camera, shows replays as they are cut, and returns to the camera when one ends or is withdrawn. It says when it is offline, waiting or turned away. | players | No real phone has been tried. | A browser. | held (tests), in Chromium |
| P58 | The page can scrub, pause, step, slow down and change angle. Paused or hidden, it gives its share back. | players |  | `make page`. | not checked: it needs `make page` |
| P59 | Every link lists the cameras and the 30 newest replays, and a held request returns when the list changes. An older replay plays by name. | api "The edges' public API" | The list is not signed. | `/v1/feeds` on each link after each cut and withdrawal. | **broken**: T9-9, which the edge run `halfcut` showed again. Held in the night `Storms` |

## Origins, replays and cameras

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P60 | A confirmed replay, with every angle, survives crashes and power cuts, and a damaged copy is replaced from the other origin. | video-in "What is kept" | Live windows are lost if both origins go down. | Cut, kill, restart, and play it back. | held: the nights `Storms` and `AnyOrder`, with kills for power cuts |
| P61 | Nothing withdrawn comes back, and no name ever has two contents, whatever the order of crashes, cuts, clock jumps and bad disks. | video-in; promises | "What cannot be known": not while all that know are down. A short name may be lent while an origin is away. | Random faults on origins, then compare names and bytes. | held: the night `WorseStorms` |
| P62 | A cut covers its marks from every camera that filmed it: from up to 2 s early to up to 0.2 s late. | video-in; api | No further back than the window. At most 15 other angles. **W** A camera that drops within 8 s of coming counts as off for those seconds (video-in). | Compare its frames with the cameras'. | held: the nights `LateCamera` and `FinalDates`. **Since:** strengthened by P179 and P180 |
| P63 | Replays expire oldest first by a logical clock, with their angles, and an origin keeps within `window_mb`, `max_replays` and `replays_mb`. | video-in; venue file | Origins that were apart may exceed the limits for a while. | List and measure the disk. | **broken**: T21-5. Otherwise held: the night `Expiries`; `window_mb` (tests). **Since:** an origin whose peer is down deletes nothing (P184) |
| P64 | An origin that starts carries live video within a second, and is ready only once it has saved all that it knows its peer to have. | video-in | With its peer down it cannot know what it lacks. | `/readyz`, and fans' stalls. | held: the night `ReturningOrigins` |
| P65 | A full or hung disk confirms nothing and stops nothing. A replay with no good copy is not listed. | video-in | Past 512 MB the oldest unsaved replays are given up. | Fill the disk, cut, and play. | held: the nights `BadDisks` and `HalfCopied` |
| P66 | A bad segment is refused with its reason and the feed goes on. Any PUT under a full name may be repeated. Unfinished uploads push out nothing. | api "The origins' API" |  | The ingest API. | held (tests) |
| P67 | A camera may drop and return, at another size too, and the feed resumes by itself. Of two encoders the later keeps the feed. **Now:** Unless one is a standby (P313). | video-in "Cameras" | The earlier may have it briefly after both origins restart. | Push, stop and push again. | held: the nights `ReturningCamera` and `RivalEncoders` |

## Operating

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P68 | Any controller's API gives figures at most about a second old, the true state of each node, and the reason for a viewer's rung. Errors are 4xx or 503, in JSON. **Now:** Errors may be any 5xx. | api | Figures on viewers are the phones' word. | Compare with the faults applied. | held: the night `Storms`, for drains |
| P69 | `kestrel replay` and `withdraw` return only when their work is on disk, name the origins that have it, and warn of any other. | video-in |  | Run them with an origin down. | held: the night `ReturningOrigins` |
| P70 | Nodes may start in any order, and one that has lost its disk catches up by itself. | operating | A new venue waits for all of its controllers. | Start in random orders. | held: the night `AnyOrder` |
| P71 | When nodes restart in turn, or links are added or drained, fans who reach two links notice nothing. | operating | Not cameras (P27). | SIGTERM each node in turn: no stall. | held: the nights `Upgrade` and `CanStop` |
| P72 | A reload applies the listed keys and drops no connection. A bad file is ignored. | operating; venue file |  | SIGHUP under load. | held: the nights `Upgrade` and `OwnTickets` |
| P73 | Keys, and the roots, can be replaced during a match, and the old ones then open nothing. | operating | Open connections outlast that. A page outlasts one replacement. | Replace them under load, then try the old ones. | held (tests). **Since:** the steps are now in keys "Replace keys" |
| P74 | The playbook changes nothing if nothing is to do, and stops before it would leave no majority, no origin, no link or no copy of a replay. | operating | Tried only on containers. | `make test-install`; the night `CanStop`. | held: the night `CanStop`, for `kestrel can-stop` |
| P75 | A stuck node fails `/healthz` after 5 s. One that lacks its controllers, its origins or a valid certificate fails `/readyz`, and says why. | operating |  | Poll both under faults. | held: the night `Resume`, for `/readyz` |

## Security

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P76 | Nobody watches without a signed ticket that has not expired. | threat-model | Tickets cannot be revoked, and a connection outlasts its ticket. | Paths and HLS with no, forged and expired tickets. | held: the night `RudeCallers`. **Since:** tickets can be revoked (P170), a connection ends within 0.5 s of its ticket, and open doors give anyone a ticket (P165) |
| P77 | The console, the API, ingest and cameras' ports need their password, key or role, and other origins' requests are refused. | threat-model; api | `ops` ports have no sign-in. RTMP and RTSP are not encrypted. | Call each without. | held (tests) |
| P78 | No input crashes a node, and a peer that floods or never reads holds up only its own connection. | threat-model; protocol "Limits" | Floods under TLS, and strangers behind the same router or on many addresses. | `make fuzz`, `make hostile`. | held in part: no node crashed in the nights. There was no fuzzing |
| P79 | A ticket gets one viewer's share of a link and idle capacity for one screen, whatever it claims. With 5% hostile phones, honest fans wait under 0.5 s and keep 95% of their bitrate. **Now:** Only the share is promised, with idle capacity for 1.25 screens. | threat-model | On each link, not in the whole venue. **W** One row kept 94.9%, and the full size failed on full cores. | `make hostile`. | held in part (tests): the share, in a small hall. `make hostile`, which [failed in the check before](check-of-v0.4.0.md#the-last-check), was not run. **Since:** the documents promise only the share, and give the rest as one measurement, of 4,500 seats. N-link-1 is open for hostile phones |
| P80 | A stolen link cannot alter video, mint tickets, send plans, publish, operate, or raise the epoch. | threat-model | It can show old footage as live, and serve a withdrawn replay. | Use a link's keys against each. | held: the night `ForgedReports`. **Since:** an edge can make tickets if the doors are open |
| P81 | A stolen link cannot forge or overrule a sealed report, or book another link. | threat-model; controllers | It can with the ticket's secret, and can speak for stock players. | Forge reports, and read the plan. | held: the night `ForgedReports` |
| P82 | A phone with one honest link plays on, whatever another sends. | protocol; threat-model | At any rung. **W** "a few lies do stop a phone". | A link that lies, beside an honest one. | held: the night `StolenTickets` |
| P83 | No secret is logged, key files are private, and a revoked node cannot connect. | threat-model; venue file | HLS addresses contain the ticket. Revoking refuses new connections only. | Search the logs; connect as a revoked node. | held (tests) |

## The lab

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P84 | A drill leaves no process or namespace behind, and exits 1 on a broken promise. The same scenario always simulates to the same records. | drill; simulation |  | List processes afterwards; compare two simulations. | held (tests), and the drill `restless` did exit 1 |

## Added by a later reading of the same documents

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P85 | A link sends the earliest deadline first, among the viewers that are within their grants and then among the rest. | sending | About one part at a time is believed to be urgent. | The time from a tap to its first part, on a full link. | held: the night `Deadlines` |
| P86 | A bad greeting, or one of another version, is closed with status 1008 and its reason. An HTTP request must arrive whole within 10 s. | protocol "Connecting", "Limits" |  | Send each. | held: the night `RudeCallers` |
| P87 | A replay that an older version saved still plays, and the playbook takes a venue to a newer version and back. **Now:** Not back, from v0.6.0. | video-in "What is kept"; operating | Not across a change of protocol without `stop_all`, nor under another ladder. | Start on an old disk; `make test-install`. | held: the night `Versions`, for the replays. **Since:** see P199 to P202 |
| P88 | A certificate that runs out touches no data and is named. Phones play on over the other links, and a reload mends it. | keys "When a certificate has expired" | The page cannot be opened from such a link. | Let one run out under a page. | held (tests) |
| P89 | The replay desk shows every camera at one instant, and cuts what was marked. A replay has a small picture of at most 3,000 bytes. | video-in "Replays" | An uploaded replay has no picture. | `make desk`. | not checked: it needs `make desk`. **Since:** a published file has a picture too |
| P90 | **Gone.** No page says so. It was: The page finds other links when one has been of no use for 2 s, and one bad link can hide no feed from it. | players; threat-model | That link can add false feeds. | Put its links out of reach; have one lie. | held: the page of `make promises` |
| P91 | The page loads nothing from elsewhere, and each control has a name and a state for a screen reader. | players | No screen reader has been tried. | `make page`. | not checked: it needs `make page` |
| P92 | The venue's ticketing system can sign tickets of its own, by EdDSA, ES256 or RS256, and seal them. | doors "Your own ticketing" |  | Watch with one of each. | held: the night `OwnTickets`. **Since:** a ticket must have a key, and the keys may come by JWKS (P168) |
| P93 | `kestrel init` lists every mistake in a venue file, and controllers can be added, removed and renamed. | operating | The second needs a stop of the whole venue. | Do each. | held (tests) |
| P94 | Each alert fires on its fault, from metrics that the nodes serve. | operating "Alerts" | The dashboard has not been opened in Grafana. | Scrape the nodes amid faults. | held: the night `Alerts` |
| P95 | **Gone.** The README gives other figures. It was: On match night, with 9,000 seats, the slowest 1% wait 0.07 s at quality 0.94, no stall is over 1 s, and screens are 2.5 s behind the camera. | README "Match night" | Drilled on one machine of 32 cores. | `make promises RUNS=match-night`. | **broken**: the README's own drills miss these figures. This check did not play it. **Since:** withdrawn. The README now gives the evening on three edges, and `make promises RUNS=match-night` still demands these figures. See P156 |

## Added with the mends of this version

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P96 | A path ends within a slot of its ticket's expiry, or of the removal of the key that signed it. | threat-model; changelog | | The night `OwnTickets`. | held: the night `OwnTickets` |
| P97 | With one controller of three away, plans resume by themselves after the others' processes crash, singly or together. After a restart of a machine they wait, and so they may if both were stopped for over 10 s. **Now:** After a reboot they wait for the absent one. | controllers "Coming back" | A machine whose memory is put back with its disk. A container needs `--ipc host`. | The nights `ProvenDisks` and `Resume`. | held: those nights. **Since:** with witnesses they wait only about 15 s (P193), or 25 s in T20-7. A container needs the host's `/dev/shm`. **In v0.5.3** [the unattended return is withdrawn](power-cut.md#the-return-is-withdrawn) |
| P98 | A late call never overwrites a later wish to drain: it gets 409, and one with no version gets 307 and stores nothing. A status tells of drains only if a majority has just confirmed them. | api | | The night `ProvenDisks`. | held: that night. Its test of a drain after a cut [timed out in `make test`](check-of-v0.5.0.md#failures). **Since:** the witnesses must confirm them too |
| P99 | A link that is short of supply is set aside by the leader, and comes back by itself. The loss of all origins sets none aside, and replays that are in the caches play on. | sending "Overload" | It keeps the fans who have no supplied link. | The nights `SetAside` and `SlowRelay`. | held: those nights. **Since:** an edge that gets video too slowly loses its links to other edges (P148) |
| P100 | A cut waits for the end of the play from every camera that is on the air, for 5 s at most, and names any camera of which it lacks some. **Now:** A cut may wait 5 minutes for its end (P333). | video-in "Replays" | Not for a camera that has sent nothing for 3 s. `delay_ms` adds to the 5 s. | The night `LateCamera`. | held: that night |
| P101 | A live viewing outlasts a restart of both origins. A replay that they have lost does not end: after 8 s the Go client says `Missing`, and the gateway answers 404. | protocol "What a phone believes" | | The night `LostReplay`. | held: that night |
| P102 | **Gone.** Folders and tickets of v0.3.0 are refused, and nothing rolls back. It was: Data and files of v0.3.0 are read as they are, and that version reads this one's store. | changelog; operating | Every controller must run for the upgrade. The operator's own venue file needs one more line. | The night `Versions`. | not checked: the night `VersionsWithKeylessTickets` failed at its start. **Since:** withdrawn for nodes' folders of v0.3.0, which are refused until `init` runs again, and for its tickets. Replays, withdrawals and drains are kept |
| P103 | A withdrawn camera sends nothing again that it filmed before, and links and origins keep a withdrawal on their disks. | video-in; changelog | As P30. | The night `WorseStorms`. | held: that night |
| P104 | A page shows what either of two links lists, so one bad link can hide or change nothing in it, a replay's angles included. | threat-model | It can add feeds, and change their order. | Have one link leave things out of its list. | held: the page of `make promises`. **Since:** the threat model now says that a compromised edge can falsify the list, titles, angles and capture times |
| P105 | A flipped bit in a controller's store, or a disk that hangs, costs one replica and does not spread. | controllers | Not in a store of v0.3.0. | `go test ./internal/controller/...` | not checked: two tests of flipped bits [timed out in `make test`](check-of-v0.5.0.md#failures). Those of a hung disk passed |
| P106 | Links keep the name of their newest plan, so a loss of the controllers' store is reported, and no epoch is used twice, though the links restart too. | controllers | Not if the links' disks go back too. | The night `LostStore`. | held: that night |
| P107 | A node refuses a venue file that was cut short or edited. `init` lowers no bound on replays, and lets no revoked node back, unless it is told to. | operating | | `go test ./deploy` | held (tests) |
| P108 | A reload hangs up on nodes that are revoked or whose roots were dropped. After the steps for a theft, nothing that the thief holds works. A link's keys cannot pose as a console. | keys "After a break-in" | A page trusts the old keys until it starts again. | `go test ./deploy` | held (tests) |
| P109 | Every port bounds headers, handshakes and connections, and idle connections lock nobody out. The gateway answers no other site's page. | protocol "Limits" | Strangers on many addresses. | `go test ./deploy` | held (tests) |
| P110 | A stolen link cannot hang a node with requests, or have others fetch or hold video without limit. | threat-model | | `go test ./deploy ./lab/attack` | held (tests) |
| P111 | After the origins have stopped or sagged, every fan of 60 links plays within 5 s, and the origins' load comes back. | architecture "From a camera to the screen"; testing | The origins' wires need three times their load. | `make supply`. | not checked: it needs `make supply`. **Since:** the documents no longer give the 5 s |
| P112 | A phone believes of a feed only what an origin has signed. One lying link cannot stop a tap or a seek, end a viewing, or keep a phone busy with signatures. | protocol "What a phone believes" | A statement says what was once true, and not when. | A link that lies, beside an honest one. | held (unit tests) |
| P113 | Two stock players on one ticket each get a segment at one rung, and no player is given two contents of one segment. | players "Stock HLS" | Each must be given `index.m3u8`. | Two players on one ticket; an encoder that gives the origins different bytes. | held: the night `Handovers`. No encoder gave the origins different bytes |
| P114 | After 15 s with no request the gateway starts afresh, and its numbers go on from where they were. It plays a feed by its full name. | players "The gateway" | A replay then starts again. | The nights `StoppedPhones` and `GatewayReplays`. | held: those nights |
| P115 | Replays play from a disk that has turned read-only, a file on a bad sector is replaced, and a hung disk stalls no live video. | video-in "What is kept" | | `go test ./internal/origin` | held: the night `BadDisks` |
| P116 | A crowd that stands up, or long jitter, is not taken for a slow wire. A wire that stays slow is not offered in full again, and one that has healed comes back in steps. | sending "What is measured" | An access point that lets first packets overtake its queue. | Shape paths and wires silently. | **broken**: F-5, N-meter-9, N-meter-14, N-meter-15, N-meter-18 |
| P117 | A phone that has slept keeps a grant for no longer than any other, and a path with a round trip of up to 1.95 s connects. | protocol; changelog | | Stop a phone's clock; delay a path. | not checked: no phone slept, and no far path was drilled |

## Added with the last mends of this version

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P118 | A camera's take that a link in reach does not list, or that seems old, begins only once an origin has signed it with the phone's nonce. So no link can start a tap on a standby encoder's take, or on footage from before the origins' clocks were set back. | protocol "Challenges"; threat-model; changelog | Every link in reach is stolen, or an honest link's news is still on its way. | The night `Taps`, for a link that is out of date. For one that lies, `go test ./internal/core/phone`. | held: the night `Taps`, for links that are out of date. None lied |
| P119 | A link that has live video can get an origin's answer. So while a link in reach is not connected or disputes the take, a tap on a camera takes at most one more round trip and 50 ms. While the links agree and the statement is fresh, nothing is asked. | protocol "Challenges"; threat-model; changelog |  | The nights `Taps` and `TapsWithoutOrigins`, which allow 1 s. | **broken**: N-check-14. Held in those nights |
| P120 | **Gone.** No page says so. It was: Replays, seeks and full names are never held up by a dispute. | protocol "Challenges" |  | The night `TapsWithoutOrigins`. | held: that night, for replays |
| P121 | Only one link sends a stock player single parts under its name, and any other lists and sends whole segments. So a player that leaves a link in mid-segment and returns is never given two contents of it. | players "Stock HLS"; changelog | Not if a balancer or a playlist of the venue's own spreads one player over two links. | The night `Handovers`. | held: that night |
| P122 | A redirect hands the right to send parts over, and the player plays on. So does one that follows Content Steering. | players "Stock HLS" | A steered player needs over 2 s of buffer while it is away. | The night `Handovers`; `make players`. | **broken**: H19, for hls.js. Held in that night |
| P123 | A cut waits until the dates of its footage are final, for 10 s at most. Only a date of the first 8 s after a camera has come ever moves. | video-in "Capture times", "Replays"; changelog | Not if the start of the play is leaving the window. The desk and a change of angle go by the best date so far. | The night `FinalDates`. | held: that night |
| P124 | Footage that a camera's newest 16 dates would misdate by over 50 ms leaves the window. | video-in "Capture times"; changelog |  | The night `ManyDrops`. | held: that night, on [v0.5.1](check-of-v0.5.1.md) |
| P125 | No link or phone can keep an origin busy with challenges: it signs 20 a second for each connection, and a link takes two a second on each path. A phone checks at most four attestations a second of one link. | protocol "Challenges"; threat-model | Each after a burst. | The night `ChallengeFloods`; `go test ./internal/core/link ./internal/edge/cache`. | held: that night, for origins and links |
| P126 | An overloaded link recovers on a machine that always wakes it a little late. With ticks of 100 ms it tells of a lost leader within 1.6 s, before its grants expire. | sending "Overload"; changelog | It may wait up to 64 s before it tries again. | The night `StarvedLink`. | held: that night |
| P127 | A link's cache grows with its rate, so it drops no segment that it is still sending. It needs 512 MB, and 300 MB for each Gbit/s beyond its first. **Now:** An edge needs `cache_mb` and 1 GB. | changelog; operating | Not if the venue file gives `cache_mb`. | The night `ManyFeeds`. | held: that night. **Since:** the guide to installing asks for `cache_mb` and 1 GB |
| P128 | A link that hears no origin still gives the rungs that its parent brings. | sending "Overload"; changelog | A rung of which nothing has come for 0.4 s is turned to the lowest. Only replays: a link has live video only while it hears an origin. And in a hall of up to 16 links, one segment in eight or more has no parent. | The night `LinkWithoutOrigins`. | held: that night, for replays |
| P129 | A phone is told only what a path has shown, and a crawling path is not handed seconds of bytes. Under long jitter, a path that has healed is soon used again. | sending; changelog |  | Fade and heal paths silently. | **broken**: F-4, N-plan-2, N-plan-10 |
| P130 | The Go client chooses no rung by a grant that expired while it was held up. `Showing` and `Pause` are right before a seek's first picture. | changelog |  | The night `HeldUpClients`; `go test ./viewer ./internal/core/phone`. | held: that night. When a rung was chosen is the client's own word |
| P131 | A phone that reaches more than four links tries the others when the four that it holds are weak. | protocol; changelog | One at a time, and only one that promises twice as much as the weakest. | Drill fans with four weak paths and a strong one. | not checked: no spare links were drilled. **Since:** N-phone-69 is mended. A phone may hold a path over each link that it reaches, and reports the best four |
| P132 | A silent sag is seen under loss and jitter, and over far paths. A link takes its wire for slow only if a trial bears that out, and then paces it. | sending "What is measured"; changelog | No trial is made on a link with under four viewers, or for under an eighth of its wire. | Shape a wire silently, under lossy, far and weak paths. | **broken**: F-5, N-check-7, N-meter-9, N-meter-14, N-meter-15, N-meter-17, N-meter-18 |
| P133 | A phone that reaches more than four links returns to a good path that has failed for a moment. | changelog; protocol "Messages" |  | Pause and kill the strong link of such a phone. | not checked: no spare links were drilled |
| P134 | A replay that has expired ends its viewings, and a stolen link cannot go on serving it. No old expiry ends a replay that the origins hold again. | changelog; protocol "What a phone believes" | With no origin in reach, the viewing waits, or a stolen link can serve it. **W** Of two origins that are apart, one can end it though the other holds it. | The night `Expiries`; `go test ./internal/core/phone -run Expir`. | held: that night |
| P135 | A fan who has waited for a place starts where a tap would, and does not stall again at once. | changelog |  | The night `WaitingFans`. | held: that night |
| P136 | What a phone shows one link of its ticket opens no other, on a path or by HLS. So a stolen link cannot pose as the fan there. | protocol "Tickets"; threat-model; changelog | Not for a fan whose stock player has shown the stolen link its key, or one who took the page or the list of links from it. | The night `StolenTickets`. | held: that night. **Since:** a redirected stock player shows the next edge only what is valid there |
| P137 | A ticket that lacks its secret still plays. One that lacks its key is refused. | doors "Your own ticketing"; changelog | Tickets of v0.3.0 have no key. | The nights `Versions` and `OwnTickets`. | held in part: `Versions` and `OwnTickets`. The night with tickets of v0.3.0 failed at its start |
| P138 | Where a hypervisor counts restores, a controller whose machine is put back exits, and comes back as after a restart of the machine. | controllers "Coming back"; changelog | It needs `/dev/vmclock0`, and has been tested only with a file in its place. | The night `CountedRestores`. | held: that night, with such a file |
| P139 | A link lists a camera's date as `provisional` until it is final. Meanwhile the page changes neither to nor from those pictures, and the desk leaves them out. | video-in "Capture times"; players; changelog | If the camera drops again within the 8 s, the change is made as for a feed with no dates. | The night `FinalDates`; `make page`. | held: that night, for the list |
| P140 | A cut over more drops than 16 dates can tell is refused, or lacks that camera's angle and says so. | video-in "Capture times"; changelog |  | The night `ManyDrops`. | held in part: that night, for the dates of long cuts |
| P141 | One or two phones that stall on purpose cannot hide the sag of a wire. | sending "What is measured"; changelog | **W** Not if they and the very weak paths are half of those compared (sending). | `go test ./internal/core/link/meter -run Sag`. | **broken**: N-meter-17 |
| P142 | A phone that reaches more than four links gives up a path only once the other link has answered. Until then the fifth path is dealt nothing. | protocol "Messages"; changelog | A weak spare that answers is tried once (README). | Drill fans with four weak paths, and a strong one that dies or alters bytes. | not checked: no spare links were drilled. N-phone-63 is open for such phones. **Since:** an app gives up no path to try another, and the README no longer has the exception |
| P143 | On a machine that always wakes it a little late, a link recovers as fast after a later overload as after the first. | sending "Overload"; changelog | Not if that comes before its phones have been back at their rungs for 4 s (README). | The night `RepeatedOverloads`. | **broken**: N-supply-12. Held in that night |

## Added after v0.4.0

These are from the README, `docs/` and the changelog of v0.5.0, read by someone who wrote none of them.
A test is named for what it sets out to show, mostly by its name: it may guard only a part of the promise, and may be simulated.

### Edges and handovers

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P144 | Any one edge may fail. The others take over its links, and it gets links back after 2 s. **Now:** It gets links back within a minute. | README; edges | After 10 to 60 s if it had failed its phones. Nothing takes over a link that has its own machine. | Kill each edge under load, and read each link's `edge` in the status. | held: the edge run `handovers`. `TestTheLinksOfAKilledEdgeMoveAndReturn`, `TestAnEdgeThatKeepsFailingIsGivenLinksEverMoreRarely` |
| P145 | A link is never booked twice. Its next sender gets no grants until the last one's have been given up or have expired. | edges; promises "Their exact sense" |  | Tape every edge's statuses through kills, pauses and cuts: the grants in force add up to no more than the link declares. | held: edge runs. `TestNoHandoverBooksALinkTwice`, `TestNoHandoverThatIsStruckHalfwayBooksALinkTwice`, `TestDrillHoldsEveryPromiseAsAnEdgeFails` |
| P146 | Edges that are not a link's sender serve only the lowest rung, and share a quarter of the link unless they are lent more. All together write at most a quarter more than it carries over 2 s. | edges; promises "Their exact sense" | Hostile phones at an edge that has lost the controllers and the other edges. | Add up all edges' bytes on a link whose wire is faster than its `kbps`. | **broken**: N-link-1. Held in the edge runs. `TestGuestsAndTheSenderKeepToOneBudget` |
| P147 | A killed edge's links move after 0.5 s, and a paused or cut one's after 1.5 to 2 s. They then have no grants for 1.5 s more. | edges |  | Time each link's `moving` from the fault. | held: the edge run `handovers`, for the moves, with 1 s allowed for the status's age. `TestADeadEdgesLinksSpreadOverTheirBackupsAndWaitForItsGrantsToExpire` |
| P148 | An edge that is short of processor time loses its links after 1 s. One that alone is late, corrupt or out of phones' reach loses them after about 2 s. | edges; sending "Overload" | Only to edges under 60% busy, in the first case. An edge that is merely poor keeps its links until it is drained. | Starve, slow or cut one edge, and then all. | held: the edge run `handovers`. `TestAnImpairedEdgeLosesItsLinksOnlyIfOthersCanDoBetter`, `TestALinkLeavesASenderThatItsPhonesCannotReachAndNeverGoesBack`, `TestEdgesThatAreAllShortOfProcessorTimeDoNotPassTheirLinksRound` |
| P149 | Stopping, draining or adding an edge costs fans no stall and no rung. | edges; changelog | The move is called off if most phones cannot reach the next edge. A drained edge is used again if all the others fail. | Do each under a full hall, and compare stalls and rungs. | held: the edge run `handovers`. `TestAnEdgesDrainCostsNoStallAndOutlastsRestarts`, `TestAddingAnEdgeCostsNoStall`, `TestAnEdgeThatStopsAndReturnsCostsNoFanAStallOrARung` |
| P150 | Fans do not wait for a handover. A phone leaves a silent edge within a second, and any edge finishes its segment and serves the lowest rung. | edges; protocol "Choosing an edge" | Within four if its other paths carry it. By default, losing all its links for 2 s is a stall. | Pause an edge under fans with one link, and time their stalls. | held: the edge run `handovers`, and a sender that lost all its phones. `TestAFailingEdgeCostsNoStall`, `TestAPhoneFindsTheThirdEdgeWhenSenderAndBackupFail`, `TestFansWhomTheirSenderCannotReachPlayOnAtTheBackup` |
| P151 | The page, the libraries, the gateway and apps may start at any edge, and follow their link from edge to edge. | players; protocol "Choosing an edge" | | Give each client one address, then stop, kill and move edges. | held (tests). `TestAnEveningOnEdges`, `TestAppsAndGatewaysThatWereGivenOneAddressFollowTheEdges`, `TestAppsLearnAnEdgesNewAddress` |
| P152 | Stock players play on when their edge is stopped or drained. When it is killed, hls.js moves within a second or two. | players "Stock HLS" | Players that ignore steering lose the segments that they ask for in the next 0.5 s. All wait for their own time-outs at a hung edge. | Stop and kill the sender under hls.js and ffmpeg. | **broken**: H19. `TestStockPlayersPlayThroughAStoppedAndAKilledEdge` passed |
| P153 | A connection belongs to the link with the narrowest subnet that has the phone's address, and one in no subnet is refused. | edges | No NAT, unless all behind it are one link. | Connect from nested subnets, and move one by a reload. | held: the edge run `handovers`. `TestALinkFollowsFromThePhonesAddress`, `TestFansFollowTheirSubnetToAnotherLinkAtAReload` |
| P154 | The plan balances the edges' loads, and puts the links that one phone reaches on different edges. | edges |  | Read the senders in a full hall. | held: the edge run `handovers`, for the balance. `TestLinksAreSpreadEvenlyAndPhonesPathsPartedHoweverTheyAreNumbered` |
| P155 | An edge that has yet to hear every origin answers 503 for an unknown feed, and never denies a confirmed replay. | api "The edges' public API"; changelog | While the origins are apart, it neither lists nor plays the new replays of one that it cannot reach (T9-9). | Restart an edge with an origin paused, and ask for that one's replay. | held: the edge runs `storm` and `halfcut`. `TestAFeedThatIsNotKnownYetIsNotCalledMissing`, `TestALinkThatMissesAnOriginDoesNotDenyThatOnesReplay` |
| P156 | **Gone.** The README gives this release's figures. It was: On three edges, of which one is killed at a goal, the slowest 1% of 9,000 wait 0.14 to 0.15 s at quality 0.93. A core for each Gbit/s is enough for an edge. | performance "What an edge costs" | One of the three runs broke promise 5. Up to three times the cores without the sysctl file, or with loss. | `make bench` and `make throughput`, on 32 idle cores. | not checked: **no test**. Only those benchmarks measure it. **Since:** the README gives 0.14 to 0.17 s |

### Wi-Fi, roams and the locator

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P157 | A radio is planned in airtime, and none is granted more of it than it declares. Fans get equal time, the lowest rung for all comes first, and the weakest wait if even that does not fit. | wifi "How a radio is shared"; promises | No real radio has been tried. | Drill `wifi-night`, and check it. | held: the edge runs `roams` and `storm-wifi`, for the grants. `TestEverybodyOnARadioHasTheRungOfEqualTimeAndNoTimeIsLeft`, `TestARadiosSharesShrinkToItsTime`, `TestWhoWaitsOnARadio` |
| P158 | Other traffic and interference need no report: the edge measures what is left, and promise 5 holds on a radio. | wifi "How a radio is shared"; README | Not if the lowest rung needs over about two thirds of what is left. Promise 5 broke on 26 of 200 simulated evenings. | Drill `busy-wifi`. | **broken**: N-link-2, N-link-3, N-link-4 |
| P159 | **Gone.** No page says so. It was: A few phones that hold back acknowledgements cost the rest of a radio under a tenth of their bitrate. | wifi "How a radio is shared" |  | Compare the others' rungs with and without them. | held (unit tests). `TestPhonesThatHoldBackAcknowledgementsCannotShrinkARadio` |
| P160 | Each phone's rate is learned within seconds once its radio is busy. An access point's figure is used as far as it agrees. | wifi "How a radio is shared" | Without that figure, other traffic is partly mistaken for slower phones. | Give wrong rates, or none, and read the grants. | held (unit tests). `TestAFullRadioShowsEachPhonesRate`, `TestAnAccessPointsWordIsSmoothedUntilThePhoneMoves` |
| P161 | A phone keeps its connection as it roams, and plays on. | wifi "The network"; changelog | With a new address it must connect again. With 802.11r, hostapd sends no accounting for a roam. | Roam phones under load, and count dials and stalls; `make hwsim`. | held: the edge run `roams`. `make hwsim` was not run. `TestARoamNeedsNoDial`, `TestAPhonePlaysThroughRoamsBetweenRealAccessPoints` |
| P162 | A phone whose radio is not known still plays, on the link `unlocated`. If all locators are lost, fans play on and edges keep the places that they know. | wifi "The locator" | An edge forgets what it has not heard for 12 hours. | Kill the locators, and restart the edges in turn. | held: the edge run `roams`. `TestPhonesPlayOnAsTheLocatorMovesThemAndEdgesRestartWithoutIt`, `TestWiresRadiosAndUnlocatedViewersShareAPlan` |
| P163 | The locator places phones from RADIUS accounting, DHCP leases and hostapd together, and several may run at once. | wifi "The locator" | SLAAC addresses come only from accounting. | Feed each source, and read `kestrel status --viewer`. | held: the edge runs `roams` and `sources`. `TestAccountingPlacesAPhoneThroughRestarts`, `TestLeaseFiles`, `TestHostapdPlacesAPhoneByEventsAndByLists`, `TestARoamCountsWhicheverLocatorHearsOfIt` |
| P164 | A place that is posted to one edge reaches the others within a second, and the latest wins in any order. Only the locator's certificate may post. | wifi "A source of your own" | Rates must be sent to every edge, and everything again to one that has restarted. | Post out of order to different edges, with one paused. | **broken**: in the edge run `pages`, a place took 1.4 to 1.6 s to reach a restarted edge. **Since:** that is mended, though a whole stadium's places may take about 3 s. `TestTablesThatHeardDifferentNewsComeToAgree`, `TestAPausedEdgeHoldsUpNobodyAndThenLearnsAStadium`, `TestOnlyTheLocatorTellsAndOnlyEdgesRead` |

### Doors and tickets

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P165 | The doors are closed by default. When they are open, each device that scans the QR code gets the page and a ticket for 12 hours, which is valid at every edge. | doors "Open doors" | With no `address`, the code leads to the first edge alone. | `POST /v1/ticket`, then kill that edge; `make rush`. | held (tests). `TestAFanWhoScansTheCodeWatchesUntilRevoked`, `TestAnEveningFromTheCodeToTheReport` |
| P166 | An edge makes at most `tickets_per_minute` for each link, and then answers 429. A flood of tickets pushes no watching fan off. | doors "Open doors"; threat-model "Fans" | It can lower fans to the lowest rung, and take newcomers' places. | Take tickets in a loop beside watching fans. | held (tests). `TestAFloodOfTicketsIsBoundedAndPushesNobodyOff` |
| P167 | Closing the doors, or revoking an edge, ends for good the tickets that were made so. | doors "Open doors" | So does `init` after a restore. | Close and reopen the doors, then try old and new tickets. | held (unit tests). `TestAWalkInsTicketEndsWithTheDoorsItsSignerOrItsRevocation`, `TestATicketThatIsMadeAfterTheDoorsOpenAgainIsGoodAtEveryEdge` |
| P168 | Edges fetch `jwks` every minute, and within 2 s of meeting an unknown key. Removing a key ends its tickets, and while the URL fails the last keys stand. | doors "Your own ticketing" | Whoever controls the URL can sign tickets. | Rotate a key, stop the server, and restart an edge. | held in part (tests): `TestTheVenuesOwnTicketingPublishesItsKeys`. No test of the fetch every minute, or of `kestrel_link_jwks_failing` |
| P169 | A fan with no ticket is sent to `sign_in`, and plays on return. | doors "Your own ticketing" |  | A browser, and a ticketing page of one's own. | held (tests). `TestAPageWithNoTicketGetsOneFromTheVenuesTicketing` |
| P170 | `kestrel revoke` ends a subject's tickets so far, and closes its connections within 2 s. It is as durable as a drain, and can be undone. **Now:** It ends later tickets too, until it is undone. | doors "Revoke a ticket" | A later `iat` is valid. An edge that has missed it accepts the ticket until it hears a controller. With open doors the fan can take a new ticket. | Revoke, kill and wipe nodes, and try the ticket at each edge. | held: the edge runs `storm` and `bulk`. `TestARevocationOutlastsTheLeaderAndAnEdgesDisk`, `TestAGatewayWhoseTicketIsRevokedTellsItsPlayer` |
| P171 | Up to 5,000 revocations can stand, and one more gets 409. | doors "Revoke a ticket"; api "Drains and revocations" |  | Fill the list. | not checked: **no test**. It held for a tester on an earlier build |
| P172 | `kestrel ticket --for ID` makes a ticket for a stock player that is valid at one edge only. | players "Stock HLS"; changelog | It gets no failover. | Try it at each edge. | held: the edge run `handovers`. The flag has **no test** |

### The report of the night

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P173 | The report gives the fans, peak, views, minutes, bitrates and waits of an event, and of each feed, link and period, as a summary, HTML, CSV, JSON and metrics. | report | The figures are the phones' own, and a compromised edge can falsify them. A phone that vanishes leaves out about a second. Links do not add up to the event. | Compare it with what the clients played. | held: the edge run `storm`, for fans and minutes. `TestTheReportOutlastsEachServerAndItsDisk`, `TestTalliesAddUpToWhatTheFanSaw`, `TestLossRepeatsDisorderAndChangesOfHandsChangeNoTotal` |
| P174 | The death of any one node, with its disk, loses nothing of the report. A controller catches up before it answers, or says in `doubts` that it reaches no majority. | report "How far it can be trusted" | If all are down at once, viewings that end meanwhile or in the 15 s before may be missing. | Kill and wipe each server in turn while fans tap. | held: the edge run `storm`, and the report's rounds. `TestTheReportOutlastsEachServerAndItsDisk` |
| P175 | A new event starts a new report, and the earlier ones are kept. | report; video-in "Events" | The backup does not have them (P198). | Start one with a controller paused, and read `--back 1`. | held (tests). `TestAFaultAcrossANewEventChangesNeitherReport`, `TestAPauseAcrossANewEventCountsNothingTwice` |
| P176 | A report holds no ticket, address or other fact about any one fan, and controllers are sent no tickets. | report; changelog | Until the event has ended and all controllers have compared it, their files hold each viewer's number with its feeds. | Search each format, and `data/reports` after a new event. | held in part (unit tests): `TestControllersAreSentNoTickets`. No test searches a report or those files |
| P177 | One ticket counts for at most two screens and one viewing in 2 s. A stock player that changes edges keeps its viewing. | report | After a burst of 120. An event counts at most 500,000 tickets. | Send false tallies; drain an edge under a player. | held (unit tests). `TestALiarWeighsLittleAndFillsNothing`, `TestAViewingThatGoesOnAddsNoWaitOfZero` |

### The desk, cuts, publishing and events

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P178 | Replays are cut, listed, retitled and withdrawn from the console, the API and the commands, with any one node down. Each change returns once it is on disk. | video-in "Replays"; api "Replays and events" | A replay that only an absent origin has is withdrawn by its full name. After 507 fans see a replay that no disk has. | Make each change with one node dead, then kill another. | held: the edge run `storm`. `TestTheDeskDoesItsWholeJobThroughTheDeathOfAnyNode`, `TestATitleThatComesLateUndoesNoLaterOne` |
| P179 | An angle has all that its camera filmed of the play, across holes and restarts, and `lacks` says what is missing and why. | video-in "What a cut keeps"; changelog | No further back than the window, and 15 angles. It waits 5 s and `delay_ms` for video, and 10 s for dates. | Drop cameras and restart encoders in a play, and compare the frames and `lacks` with what was sent. | held (tests). `TestACutKeepsAllThatWasFilmedAndSaysExactlyWhatItLacks`, `TestACutOverAHoleSaysWhatItLacks`, `TestACutOverAnEncodersRestartSaysWhatItLacks` |
| P180 | A cut with no end runs up to now. If the named camera has none of the play, another leads, and the answer says which. | video-in "What a cut keeps"; changelog |  | Kill a camera, wait, and cut its last 16 s. | held (tests). `TestNowMeansNow`, `TestACutOfADeadCameraIsNotConfirmedAsThePlay` |
| P181 | A cut is safe to repeat, at any controller, and one press makes one replay. 400, 404 and 409 cut nothing. | video-in "What a cut keeps"; api "Replays and events" | With no `to` it needs a `key`. A command with relative marks is refused if its first run succeeded. A desk that is closed stops trying. | Lose answers and kill nodes in mid-cut, repeat, and count the replays. | held: the edge run `storm`. `TestEachPressOfCutMakesOneReplay`, `TestARepeatedCutGetsItsFirstAnswerThoughTheFootageIsGone`, `TestACutThatMayHaveBeenMadeIsNotCalledRefused` |
| P182 | `kestrel publish` makes a replay of any video of up to 12 hours. If it fails, fans are offered nothing. | video-in "Publishing a file" | It can make old replays expire. It is refused if it needs more than is free and over half of `replays_mb`, or is shorter than it says. | Publish whole and damaged files, and kill the command or an origin midway. | held: whole and damaged clips, but see P215. `TestAnyClipIsPublishedWholeWithAPoster`, `TestAClipThatCannotBePublishedIsRefusedByItsCause`, `TestARefusedUploadIsNotOfferedByALinkThatStartsLater` |
| P183 | A new event empties the fans' list and deletes nothing. Earlier replays play by name, and `--keep` or Offer again puts one back. **Now:** `after` makes it safe to repeat. | video-in "Events" | `POST /api/v1/event` is not safe to repeat. | Start one with an origin down, then list and play. | held (tests). `TestTheDeskDoesItsWholeJobThroughTheDeathOfAnyNode`, `TestAnEventHidesJustTheReplaysBeforeItWhateverTheClockDoes` |
| P184 | An origin whose peer is down deletes no replay, and one with an older venue file deletes none by its lower limits. | video-in "Expiry and withdrawal"; changelog | Unless its disk is nearly full, or the operator lowers the limits. | Start an origin on an old file, with and without its peer. | held (unit tests). `TestReplaysExpireOnlyByTheNewestBoundsOfAnyOrigin`, `TestAnOriginThatIsCutOffDoesNotGoByTheBoundsThatItLastHeard` |

### Cameras' sound and colours

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P185 | Sound stays within 45 ms of the picture. It is the first track mixed down, or what `sound_track` and `sound_channels` pick. **Now:** The first two channels are taken, unless the source labels 5.1. | video-in "Cameras" | Only MPEG-TS and FLV may change their tracks midway. | Send flashes and beeps, and time both in the segments. | **broken**: T19-1. Otherwise held (tests). `TestAFileKeepsItsPaceAndItsSound`, `TestALiveSourceKeepsItsPaceAndItsSoundOverAJump`, `TestAFeedHasTheSoundTrackAndChannelsThatItNames` |
| P186 | Every source comes out as BT.709 at the venue's frame rate, deinterlaced and in its true shape. HLG and PQ are tone-mapped. | video-in "Cameras"; changelog |  | Send colour bars and a square in each format, and decode them. | **broken**: T19-5. Otherwise held (tests). `TestColoursComeOutAsTheyWereFilmed`, `TestASquareStaysSquare`, `TestAtTheVenuesFrameRateEveryPictureIsShownOnce` |
| P187 | A jump in a source's time stamps does no harm. A gap is a held picture for up to 0.5 s, and beyond that a hole. | video-in "Cameras"; changelog | After a drop, hls.js and Shaka may stand for 3 s. | Jump the stamps and pause the source, then read the window. | **broken**: T19-1. Otherwise held (tests), but see P214. `TestAJumpOfAnySizeTakesNoTime`, `TestAnOutageIsAHoleAndNotAFrozenPicture`, `TestStockPlayersPlayOnAfterEachDropOfTheCamera` |

### Clients

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P188 | `viewer/mobile` gives an Android or iOS app a local HLS address for each feed, from the QR code's address alone. | players "Apps" | It has run only through its Java binding on a desktop, and no AAR or framework has been built. | `make mobile`. | held in part (tests): the Java binding was not run. `TestAnAppWalksInAndPlaysAtAnAddressThatOnlyItKnows`, `TestTheJavaBindingPlaysThroughAKilledEdge` |
| P189 | With `setNetworks` and `setBinder`, an app has a path over each of its networks. | players "Apps" | As P188. | Name two networks, and count the binder's calls and each one's bytes. | not checked: only `make mobile` runs `TestTheJavaBindingPlaysThroughAKilledEdge`, and one of its two networks has no signal |
| P190 | The gateway lists a replay whole, loses none of it after a pause, and refuses a withdrawn one. Its numbers go on after a restart. | players "The gateway"; changelog | A camera cannot be rewound. | Pause, seek, withdraw and restart under ffmpeg. | held (tests). `TestTheGatewayGivesAllOfAReplayAfterAPauseAndASecondTime`, `TestTheGatewayServesNoWithdrawnReplay`, `TestARestartedGatewaysNumbersGoOn` |
| P191 | Playlists have capture times and true durations. | players "Stock HLS"; changelog | The gateway lists a segment that is being filmed as 2 s. | Drop a camera in mid-segment, and compare successive playlists. | held (unit tests). `TestAListedSegmentKeepsItsDuration`, `TestAPlaylistStatesTrueDurations` |
| P192 | The page opens on the first camera that is on the air, says "Live" only of a live picture, and says when it skips. It reloads while its edge is down. | players "The fan page"; changelog | No real phone, and no Safari, has been tried. | A browser, with a camera and an edge killed. | held (tests). `TestThePageSaysWhereInTimeItIs`, `TestAnEveningOnEdges` |

### Power cuts, stops, backups and upgrades

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P193 | **Gone.** The controllers wait for the third, or for `kestrel resume`. It was: After a power cut, two servers of three and the encoder's machine need no operator. Fans have a picture about 2 s after the nodes start, and plans after about 15 s. | controllers "After a power cut"; README | Not if one of the two was down before the cut, or was restored. Five controllers need four witnesses. On machines that lost power it took up to 13 s and 20 s (performance). | Cut all power, bring back any two servers, and check P3 and P60. | held: the edge run `blackouts`, with kills for power cuts. It allows more than those times. `TestTwoServersOfThreeReturnFromAPowerCutByThemselves`, `TestAPowerCutNeedsNobody`, `TestAfterAPowerCutADiskThatIsOldOrNotVouchedForStillWaits`. **In v0.5.3** [the unattended return is withdrawn](power-cut.md#the-return-is-withdrawn) |
| P194 | One machine that is restored unnoticed loses no drain and no revocation. | controllers "Drains"; README | It needs four machines. Two restored machines can lose them, and one can lose plans (N-controllers-8). | Save a server, drain and undo, put it back, and read the drains. | held: the edge runs `blackouts` and `idlecopy`. `TestARestoredServerLosesNoDrainAndNoUndo`, `TestASnapshotOfAWholeMachineLosesNoDrain`, `TestDrainsHoldWithWitnesses` |
| P195 | A drain is taken with any one machine down. With too few witnesses it is refused, the error and the status name them, and plans go on. **Now:** With too few witnesses it acts, and gets 202 (P336). | controllers "Drains" |  | Stop one witness and then two, and drain. | **broken**: in the edge run `handovers`, probably in the error's words alone. `TestADrainIsTakenWithAnyOneMachineDown`, `TestAWitnessThatIsDownIsNamedAndHoldsUpTheOthers`. **Since:** the journal finds that [the check was wrong](bugs/T20-players-and-places.md#p195-the-check-was-wrong) |
| P196 | `kestrel can-stop` says yes, for a node or a whole server, only if the others are in service, have been heard doing the work since the question, and leave enough witnesses. | operating "Stop a node or a server" | A node that no controller hears counts as stopped. Only a drain finds an edge that cannot reach some subnets. A compromised edge can falsify it. | Ask amid faults, stop what it allows, and time the stalls. | held: the night `CanStop`, and the edge run `handovers`. `TestEachMachineStopsInTurnWithNoStall`, `TestCanStopLeavesEnoughWitnesses`, `TestCanStopWantsTheOthersToHearWhatTheNodeHears` |
| P197 | A drain moves a fan only once another way works. The status says "safe to stop" only when no fan needs that edge or link. | operating "Stop a node or a server"; api "Status" |  | Drain an edge whose fans cannot reach another. | held: the edge run `handovers`. `TestCanStopWantsPhonesToReachTheOtherEdge`, `TestADrainedRadioServesThoseWhoHaveNoOtherLink` |
| P198 | Only the keys and the replays cannot be made again. From their backups a lost venue returns with its replays, password, access points' secret and tickets. **Now:** The backup also has reports, drains, revocations and the log of actions. | operating "Backup and restore" | Tickets from open doors end. Later withdrawals, and all drains and revocations, must be repeated. | Follow the steps on empty machines, and play with an old ticket. | held (tests). `TestAVenueIsRestoredFromItsBackup`, `TestABackupOfTheAuthorityHasTheRadiusSecret`. |
| P199 | **Gone.** See P350. It was: An upgrade from v0.4.0 keeps replays, withdrawals, drains, the venue file and `kestrel ticket`'s tickets. | changelog "Upgrading" | It needs `stop_all`, and perhaps `witness_port` opened. Tickets with no key end, and apps must be rebuilt. | Follow the steps on that version's venue. | held: the night `Versions`. `TestUpgradeFromTheLastRelease`, `TestNightVersions`, `TestEachReleasesReplaysPlayAndItsWithdrawalsHold` |
| P200 | Links' machines can be replaced by edges, and a link that keeps its `id` keeps its drain. | changelog "Upgrading" | It needs `stop_all`. | Follow the steps with a link drained. | not checked: it needs `make test-install`. `TestUpgradeFromTheLastRelease` |
| P201 | **Gone.** There is no rollback. It was: A rollback from edges to v0.4.0 loses only the last plan, and keeps the drains. | changelog "Upgrading" | The status warns for an hour. Never to v0.2.0 or older. | Roll a venue on edges back, and read the drains. | not checked: **no test**. `TestNightVersions` rolls back a venue that has no edges. **Since:** the edges' units must be disabled first |
| P202 | Within one protocol version the playbook upgrades three servers a node at a time, and fans notice nothing. It stops and says why if it cannot go on safely. | operating "Upgrade" | Encoders are only named. Tried only on containers of Debian 12. | `make test-install`. | held, in `make test-install`, for three servers. `TestThreeServers`, `TestUpgrade`, `TestTheLocatorIsInstalledAndUpgraded` |

### The status, the venue file and shared servers

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P203 | The status gives one true `verdict`, with edges, cameras that are off the air and fans who are cut off, or says that it does not know. | api "Status"; changelog | Its words may change. | Compare it with the faults applied. | held (tests), and in the edge run `handovers`. `TestTheVerdictIsTrueInAFault`, `TestBothPagesTellTheTruthInAFault`, `TestFansWhoLoseEveryLinkAreCounted` |
| P204 | `init` refuses what it would misread, and says what to write. Nodes with different ladders refuse each other. | changelog | Installed nodes' files load as before. | Write `300.000`, `010` or an unquoted `#`. | held (tests). `TestWhatWouldBeMisreadIsRefusedWithItsKeyAndCause`, `TestNodesWithDifferentLaddersRefuseEachOtherAndSayWhy` |
| P205 | On a shared server the edge cannot read the controller's or the origin's keys. | threat-model "A compromised edge" | Root can. | Read them as the edge's user. | held, in `make test-install`. `TestThreeServers` |
| P206 | Signing out ends the session on every controller. | changelog; api "The operator's API" | Not on one that is cut off. | Use the cookie at each afterwards. | held: the edge run `signout`. `TestACookieIsWorthNothingAfterSignOut` |

### Added with the last mends of v0.5.0

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P207 | A wire that edges share admits fans until the lowest rung takes 94% of it, and a planned move then costs no stall. | edges; changelog | **W** That is 6% fewer than a link with its own address admits. | Overfill a wire, and drain its sender. | held: the edge run `move` |
| P208 | The sender leaves other edges the room that their phones need, and a fan's place is kept for 5 s while its phone changes edge. | edges; changelog |  | Cut some or all phones from the sender of a full wire. | held: the edge runs `stranded` and `guesttap`, and a sender that lost all its phones |
| P209 | Edges share one budget for a link even with no controllers. | edges; changelog | An edge that hears no other takes them for dead. | Stop the controllers, split the phones, and add up the edges' bytes. | **broken**: N-link-1. Held for a sender that lost all its phones with no controllers |
| P210 | Clients learn an edge's new address by themselves, and their backup's before they need it. | protocol "Choosing an edge"; changelog |  | Move the backup, then kill the sender. | held (tests). `TestAppsLearnAnEdgesNewAddress`, `TestAViewerAsksForItsBackupsAddressBeforeItNeedsIt` |
| P211 | When an edge fails, fans with no video connect first. The others wait for up to 1.5 s. | protocol; changelog |  | Kill an edge, and time the dials against the buffers. | held (unit tests). `TestPhonesWithVideoInHandDialAfterThoseWhoseFansWait` |
| P212 | In a burst of other traffic, the phones that use the most airtime give way first, and their parts are sent early. | wifi "How a radio is shared"; sending |  | Drill `busy-wifi`. | held (unit tests), though they stall (P158). `TestOnlyTheDearestWaitInARunOfOtherTrafficOnAFullRadio` |
| P213 | The locator repeats each lease every hour, so no edge forgets one that stands. | wifi |  | Keep a lease for over 12 hours. | held (unit tests). `TestALeaseIsKnownForAsLongAsItStands` |
| P214 | A camera that has been prompt for 10 s, pauses for over 0.2 s and does not catch up has a hole, whatever its time stamps say. An encoder that falls behind logs it. | video-in "Capture times"; changelog | **W** The changelog says "usually". | Drop pictures and hide that in the stamps; starve an encoder. | **broken**: T8-5, T14-2 |
| P215 | `kestrel publish` refuses an MP4, MOV or MKV that has lost over a second of its pictures. | video-in "Publishing a file"; changelog | **W** MPEG-TS that was cut off passes, and so can an MXF with a hole. An interrupted upload uses up its name (N-publish-1). | Overwrite parts of a clip, and publish it. | **broken**: N-publish-2, which the check of v0.5.0 found. **Since:** it is mended |
| P216 | Controllers that were split add up their reports once they meet, even four events later. | report; changelog | `peak` is the higher side's. A ticket keeps its last 32 players and 512 viewings. | Split them under fans, or keep one away while the others restart. | held: the report's rounds; for splits (unit tests). `TestNoSplitLosesOrRepeatsWhatAnyControllerHasHeard` |
| P217 | With open doors, `init --drop-old-roots` is refused for 12 hours after `--new-roots`, since it would end fans' tickets. | keys; changelog | Unless `--end-tickets` is given. | Run both. | held (tests). `TestDroppingRootsEndsNoTicketsOfOpenDoorsUnasked` |
| P218 | The status and `KestrelWitnessDown` name a witness that cannot write. | changelog |  | Make its disk read-only. | held (unit tests). `TestAWitnessWhoseDiskTurnsBadShowsBeforeItIsNeeded` |
| P219 | `kestrel help` works, `status` does not wait for a silent controller, and `replays` shows the title that fans see. | changelog |  | Run each, with a controller paused. | held (unit tests). `TestHelpIsACommand`, `TestSilentControllersDoNotHoldUpTheStatus`, `TestAReplayWithNoTitleIsListedAsFansSeeIt` |
| P220 | **Gone.** Performance gives this release's figures. It was: With the leader killed in a rush, plans are at most 0.7 s apart for 100,000 viewers, and 1.1 s for 250,000. | performance "The controllers in a stadium" | Both miss their aims for p99. A million do not hold. | The benchmark of that page. | not checked |

### Added with v0.5.2

No run of [its check](check-of-v0.5.2.md) was aimed at these. Those that are broken are so by the known issues.

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P221 | A drain costs nobody a place, and cuts off no stock player. | operating | Fans who fit nowhere else stay, at the lowest rung. | Drain a link beside a full one. | not checked |
| P222 | In a partition, phones move to an edge that has live video, and return afterwards. | edges | One stall. Only as many as the link has places for, and no stock players. A camera that was long off can take a minute more. | Let the cameras reach only one side. | **broken**: T9-9 |
| P223 | Fans climb again after a camera's gap or late start. | changelog; protocol |  | Stop a camera, and read the rungs afterwards. | not checked |
| P224 | After a standby encoder has come and gone, an edge's restart stalls no stock player. | changelog | **W** Unless the standby was paused or slow to start. | Compare playlists across the restart. | **broken**: T29-2 |
| P225 | Colours follow tags that are dropped midway. Joined files are published whole, or refused. | video-in; changelog | HDR that only a URL's container declares needs a recording that opens twice. | Decode and count the pictures. | not checked |
| P226 | A live camera by HTTP or TCP gets right capture times, holes and speed. RTSP is pushed over TCP, and RTMP takes any AAC. | video-in; changelog | **W** Not playlists, or bare pictures with no time stamps. | Film a clock each way, with gaps. | **broken**: T28-3, T28-6 |
| P227 | A short name withdraws one replay at most, and an angle's short name follows its replay's. | video-in; operating | A repeat can move on if every origin that took the first is away. | Give two replays one name, and delay an origin. | not checked |
| P228 | A cut that was made twice is listed once, and stays withdrawn. While an origin is away, one that the other cannot make gets 503 or 504. | video-in; api | **W** Not a late repeat. | Kill an origin in mid-cut, repeat, and withdraw. | **broken**: N-twins-1, T30-3 |
| P229 | A restore makes no newer replay expire, and does not split the report. | operating; changelog | **W** Raise the limits first if all disks were lost and the clocks were behind. | Restore amid an event. | **broken**: T21-5 |
| P230 | Origins refuse a clip that would make most replays expire. Raising the limits deletes nothing. **Now:** A clip is refused if it needs more than is free and over half of `replays_mb`. | video-in; changelog |  | Do each with an origin down or wiped. | not checked |
| P231 | Fans who hang up or connect again stop counting as cut off. A stock player of one rung keeps its viewing when its edge dies. | api; report | A phone that reaches no edge cannot say that it left. | Compare the status and report with the clients. | **broken**: T29-3 |
| P232 | Beside a hung edge, the gateway answers for an unknown feed in 1.5 s. Origins and encoders upgrade in any order. | players; changelog | 503, unless two other edges deny the feed. | Pause an edge. Mix releases. | not checked |

### Added by a reading of v0.5.2's documents

| Id | Promise | Source |
|---|---|---|
| P233 | The plan gives everyone the lowest rung first, then raises all a rung at a time within each link's capacity, on six rungs from 0.8 to 12 Mbit/s in 2 s segments. | brief; architecture; venue file |
| P234 | The stand-in runs many client and link nodes for each machine, on shaped links, on up to 1,000 machines. | brief; drill |
| P235 | "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." | brief |
| P236 | "A node that comes back with an old or empty disk catches up before it votes or answers." | brief; controllers; operating |
| P237 | "Never lose data that was confirmed as saved, or data that can't be replaced." | brief |
| P238 | "Each node is its own process, with real sockets and disks, and one command starts them all." | brief; README; install; drill |
| P239 | A program that follows an earlier release's user documents keeps working, unless the changelog gives the upgrade step. | brief |
| P240 | Data stored by any earlier release opens whole. | brief; v0.2.0 to v0.5.0 |
| P241 | Three controllers go on planning with any one lost, and five with any two. | controllers; venue file |
| P242 | A plan is sent only after a majority has committed it under the newest epoch. | architecture |
| P243 | A controller that the others went on without may return at any time, and catches up before it takes part. | controllers; v0.5.0 |
| P244 | A controller that returns with plans which the others lost raises `KestrelPlansMayBeLost`, and the status gives `loss`. | controllers; api; v0.5.1 |
| P245 | Controllers that are all too slow, even running a tenth of each second, still plan and do not replace each other endlessly. | controllers; v0.5.0; v0.5.1 |
| P246 | With `etcd.endpoints`, controllers plan on an outside etcd under `prefix`, with TLS if given. | controllers; venue file |
| P247 | Any one of the three servers may fail, with its edge, controller and origin together, and the hall plays on. | README; install |
| P248 | A drained edge is used again if all the others fail. | edges |
| P249 | A link with a `public` address runs as `kestrel link`, an edge of that one link, beside shared edges. | edges; venue file; help |
| P250 | In a partition the sender lets only as many phones go as the link has places for and sets those aside, and a phone that vanishes keeps its place for 32 s. | edges; protocol |
| P251 | An edge reports a dead wire after 1.4 s, and probes for recovery within 2 s of a drop in capacity. | sending |
| P252 | No plan grants more than `book_percent` of a link's payload. | venue file |
| P253 | An edge uses `congestion_control`, and warns at its start if the kernel lacks it or the setting for long TCP trains, and logs how many files it needs. | venue file; sending; operating |
| P254 | One core serves 1,125 viewers at 2.2 Gbit/s, or 2,200 handshakes or 1,000 page loads a second, or 490 stock players (280 with low latency). | performance |
| P255 | An edge sees a phone's fade within about a second with no word from the Wi-Fi, soon sees it return, and does not hold the radio's other fans down. | v0.5.1; wifi |
| P256 | `/v1/locations` takes up to 4 MiB and any two of `address`, `mac` and `radio`, honours `left` and `seen`, counts `taken` and `refused` with `reasons`, and changes `life` when the edge restarts. | wifi |
| P257 | A failing source shows in `kestrel_locator_source_up` and `kestrel_locator_failures_total`, and the log names the cause, such as a wrong secret or an unlisted radio. | wifi |
| P258 | Any number of fans may watch from one address, as on cellular or a VPN. | wifi; v0.5.0 |
| P259 | With 9,000 fans on Wi-Fi and an edge killed, the slowest 1% wait 0.26 to 0.31 s at quality 0.91. **Now:** That is of v0.5.0. This release waited 0.25 to 0.65 s on a shared host. | README; performance |
| P260 | A restarted origin copies the live window back from the other, with the last pictures of an encoder that has stopped. | video-in; v0.5.1 |
| P261 | With both origins down, replays in the edges' caches play on. | video-in |
| P262 | Two replays that were given one short name are both kept and listed under their full names, and after a restore the later has the short name on every node. | video-in; v0.5.1; v0.5.2 |
| P263 | The list of replays and the event name an unheard origin (`Kestrel-Unheard`, or a warning), and give 503 if only an origin with a new disk answers. | api; video-in |
| P264 | A cut of footage that has left the window is refused at once. | v0.5.1 |
| P265 | An origin holds `window_seconds` of each feed within `window_mb`, never under 8 s, and takes at most 1 GB more. | venue file; install |
| P266 | On full disks `kestrel new-event` says that the event started unsaved, and still applies `--keep`. | v0.5.1 |
| P267 | An origin answers 200 for published, 201 only for published and on disk, and 202 while it waits for other rungs, for parts and for whole segments. | api |
| P268 | An upload with `when_whole` is listed only once whole, one that gains no segment for 30 s leaves the list, and unfinished uploads have their own limits (507). | api; venue file |
| P269 | An origin's `GET /v1/feeds`, `/v1/cameras`, `/v1/replays`, `/v1/ready`, `/v1/contacts` and `/v1/event`, and its cuts, `PATCH` and `DELETE`, answer as the API page lists. | api |
| P270 | `kestrel camera` takes pushes by SRT (IPv6 too), RTMP and RTSP, any URL that ffmpeg reads, a file or `pattern`, and encodes every rung as H.264 at `frame_rate` (25, 30, 50 or 60) with stereo AAC, as a switchable take. | video-in; venue file; api; help |
| P271 | A camera is off the air after 3 s without video, in the list and the status, and is disconnected after 5 s. | video-in; api |
| P272 | When a camera falls over 0.1 s behind, a cut warns that its footage may be out of step. | video-in; v0.5.1 |
| P273 | A feed's `delay_ms` corrects its capture times, so its angles show the same instant as the others. | video-in; venue file |
| P274 | A file plays on a loop, holds its last picture until its sound has ended, and stays on the air if its sound ends first. | video-in; v0.5.1 |
| P275 | The encoder adds about 0.25 s, and camera to screen is 2.6 to 2.9 s by default and 0.9 s with `live_delay_s: 0.6`. **Now:** The encoder adds about 0.2 s, and the least delay is 0.33 s. | video-in; performance |
| P276 | `OnPart` gets each checked part in order with its time to play, and rung and take change only at index 0. | players |
| P277 | A client that is written from the protocol page alone (version 11) can connect, subscribe, check parts and play. **Now:** The version is 12. | protocol |
| P278 | The page keeps its instant across an encoder's restart, keeps a good ticket when a damaged one is scanned, and plays on after a decoder error. | v0.5.0; v0.4.0 |
| P279 | The library's calls on the clients page work as shown, and hls.js 1.7 plays through `hlsConfig`. | players |
| P280 | With no ticket, an edge serves `/v1/venue`, the logo, init segments, a replay's `segments` (or 410) and its 160 by 90 JPEG. | api |
| P281 | `kestrel gateway --links` opens a path over each interface or local address that it names, and with open doors it needs no ticket. | players; help |
| P282 | `kestrel ticket` prints one ticket a line for each subject, good for `--life` (12 h) at any edge, and signs none that edges would refuse. | doors; help; v0.4.0 |
| P283 | `kestrel qr` prints the doors' address and its QR code, and `--png` writes the picture. | doors; help |
| P284 | `--back N` finds a report that any controller has, and the answer is 404 if none goes that far, or 503 while one that may have it cannot be asked. | report; v0.5.1 |
| P285 | A report follows its event's number if origins that were apart raise it. | v0.5.2 |
| P286 | The report counts no wait for quarter speed, and loses none of a replay's last seconds. | v0.5.1 |
| P287 | The leader exports the report as `kestrel_event_…` and `kestrel_feed_…` gauges, which like `brief` are at most 15 s behind. | report |
| P288 | Fans who are cut off stay in each link's `cut_off` through handovers and restarts, and a link that has lost all its fans is `unreachable`. | v0.5.1; api |
| P289 | systemd restarts a hung node after 15 s, with its stacks in the log. | operating |
| P290 | `kestrel version` and `--version` print the version, after `go install` too, and `fingerprint` prints what a node on that folder would say that it runs. | help; v0.5.0 |
| P291 | `make up` starts three controllers, two origins, three edges, two cameras and 24 fans on about one core and 1 GB, cuts a replay every minute, plays `SOURCE=`, and ends on Ctrl-C; it, `make test` and `make build` install what they lack on Debian. | README; testing |
| P292 | The commands of "On one machine" run a whole venue on `localhost`, with a status after 10 s, a page and a console. | install |
| P293 | `make dist` builds amd64 and arm64 packages, and the playbook, or the steps without it, install a venue with no inventory and end when every node is ready. | install |
| P294 | After a restore, replays of two plays with the same name, or name and `key`, both stay and are not withdrawn together. | operating; v0.5.2 |
| P295 | **Gone.** The protocol is 12, and versions refuse each other. It was: Nodes and clients of v0.5.0, v0.5.1 and v0.5.2 share protocol 11, so they work together during an upgrade or rollback. | operating; protocol; v0.5.1; v0.5.2 |
| P296 | Nodes' certificates last a year and roots 20, `init` renews all, and `--keep-certificates` keeps those that fit and have half a year left. | keys; help |
| P297 | An `init` that fails can be repeated: it syncs what it writes, replaces no key before checking the authority, and refuses other runs while `--new-roots` is unfinished. | keys; v0.4.0 |
| P298 | On one link a ticket has 4 paths (12 for a stock player), 24 HTTP connections, and 30 messages a second after a burst of 240, and more messages close the connection. | protocol |
| P299 | A ticket gets 1.25 times its grant, idle capacity for 1.25 screens (none with over two paths), and cache misses of four times its rate. | protocol |
| P300 | An address gets one connection a second after 20, and 8 kB/s of lists after 256 kB plus 24 kB/s for each ticket, and refusals are logged and counted in `kestrel_link_refused_visitors_total`. | protocol |
| P301 | Pages get what video leaves idle and at least 5% of the link, and 503 with `Retry-After` after a wait of 5 s. | protocol |
| P302 | A frame is at most 8 KiB from a phone and 512 KiB from an edge, and a subscription has at most four wishes. | protocol |
| P303 | Origins take seqs up to 2^30, replays of up to 12 hours, pictures of up to 3,000 bytes and 16 stretches of doubt, and refuse unknown fields, another ladder, and parts without `default-base-is-moof`. | api; v0.5.0 |
| P304 | An edge refuses `_HLS_part` without `_HLS_msn`. | v0.5.0 |
| P305 | The venue file takes 1 to 16 rising rungs, ids from 0 to 65535, `live_delay_s` from 0.6 to 6, a logo of up to 16 kB, quoted numbers and UTF-16, and each value that `kestrel venue` shows outside the lists is the default. **Now:** A feed's own delay may be from 0.3 s. | venue file; v0.5.0 |
| P306 | `init` refuses a venue's certificate that names a console, leaves out an edge or has expired, and an empty or short password or key is refused. | install; v0.4.0 |

## Added with v0.6.0

### Tracks and pass-through

| Id | Promise | Source | Exception |
|---|---|---|---|
| P307 | A feed has up to eight sounds. Fans hear the first, or the one that they pick, in every client. | encoders; players | A feed that lacks the picked one plays its first. |
| P308 | Each sound is the camera's track of that number, in step with the picture. | encoders; api | |
| P309 | CEA-608 captions reach the fans who pick them, as text, on the pictures that had them. | encoders; players | Only CC1. hls.js may show them out of step (N-tracks-1). |
| P310 | A source with no picture is an audio-only feed, and is planned at as little as a quarter of the lowest rung. | video-in; players | |
| P311 | A passed-through ladder goes out with no transcoding: each picture is the encoder's, at its own rung. So is stereo AAC-LC at 48 kHz. | encoders | Sound over a sixth of the lowest rung, or at 29.97 or 59.94, is encoded again. |
| P312 | A rendition that does not fit is dropped, the log says what to set, and clients take the next lower rung. | encoders; protocol | A stock player that names that rung gets 404. |
| P313 | A standby takes the feed after 0.6 s of silence, and the main encoder takes it back after 30 steady seconds. | encoders | It waits 5 s just after a blackout or a lift. |
| P314 | The standby supplies its last 4 to 6 s, so a cut across the failure is whole. | encoders | |
| P315 | A change of sound or captions freezes the picture for about 0.2 s. | players | |
| P316 | Two or four angles show one instant, and divide one fan's grant. | players | A modified client can take two shares (N-doors-10). |

### Blackouts and tickets' rights

| Id | Promise | Source | Exception |
|---|---|---|---|
| P317 | Once a blackout is confirmed, no fan gets later footage of that camera, whichever one server fails or is cut off. | rights | Not an undeclared second encoder, nor an origin that was down throughout and starts alone. |
| P318 | A blackout acts at once, and the list of feeds says so. | rights; api | Stock players get no slate. |
| P319 | A blackout holds through any restart, and its footage stays closed after the lift. | rights | |
| P320 | A cut ends where a blackout began, unless an operator overrides that. | rights | By the clock of the machine that ordered it. |
| P321 | Fans have the picture about 5 s after a lift. | rights | hls.js may end. |
| P322 | A restricted camera and its angles open only to a ticket that names them. `*replays` opens no camera. | rights | Not published files, or cuts from before v0.6.0. |
| P323 | Every edge enforces a ticket's feeds, for every client. Without a ticket it lists nothing that is restricted. | rights; api | Init segments and lists of tracks are open. |
| P324 | A ticket's times bound both the watching and the footage, by whole segments. | rights | Footage with no capture times goes by the time of watching. |
| P325 | The claim `kestrel_feeds` gives those rights from the venue's own ticketing. | rights; doors | |
| P326 | A blackout with `at` is safe to repeat, and gets 410 after its lift. | api | |

### Drafts, logins and the watched folder

| Id | Promise | Source | Exception |
|---|---|---|---|
| P327 | No fan gets a draft, and no edge lists it, until it is approved. | rights | |
| P328 | An approved draft is offered to fans. | rights | An origin that missed the approval and is later alone needs it again. |
| P329 | `kestrel download` saves a replay as an MP4, at its highest rung with its first sound. | replays | No captions. |
| P330 | A login can do only what its role allows, and gets 403 beyond it. | rights; api | |
| P331 | Ending a name's logins takes effect within a second, and bars that name for 400 days. | rights | Not at a controller that is cut off (N-desk-14). |
| P332 | The log of actions has every change, download and refusal, with its login and address. Both origins keep all of it. | rights | Not calls straight to an origin. |
| P333 | A cut whose end is still to come waits for it, for up to 5 minutes. | replays | |
| P334 | Each file in a watched folder is published once and whole, through copies, restarts and a second watcher. A withdrawn one stays withdrawn. | replays | A writer on another machine must write MP4 or MOV, or rename the file. |
| P335 | A confirmed withdrawal holds with any one server away, however old an origin's disk is. | replays | A server that is cut off plays it until it hears another. |
| P336 | A drain or a revocation that gets 202 acts, and is confirmed by itself when the witnesses return. | api; controllers | With no majority, a revocation may lapse at some edges. |

### Rooms, several senders and delays

| Id | Promise | Source | Exception |
|---|---|---|---|
| P337 | Fans play on when a whole room is lost. | rooms | Not a room that `init` warns of. Near the network's limit a storm of reconnections can outlast the fault. |
| P338 | They reach their backups, in another room, within a second, and climb back after 3 s. | rooms; edges | |
| P339 | `kestrel can-stop` takes a room, and says yes only if the venue can spare it. | rooms | |
| P340 | A link with several senders keeps promise 1, and shows as one link. | rooms | Shards may differ by a rung, and adapt more slowly. |
| P341 | `init` warns of any room whose loss would leave too few controllers, origins, edges or witnesses. | rooms | |
| P342 | Screens play at their feed's own `live_delay_s`, from 0.3 to 6 s, and a tap lands there. | video-in; protocol | Less delay means more stalls. |
| P343 | Calm screens show the same instant, within 0.1 s. | changelog; performance | Ten browsers on busy cores were 0.12 s apart. |
| P344 | A camera that states its capture times is aligned to 0.1 s, whatever its delay. Others are labelled as timed by arrival. | README; video-in | It needs NTP. |
| P345 | When an uplink or an origin is short, fans lose bitrate and keep the picture. The held rungs are sent later. | video-in | Not with under a third of an origin's processor time. |

### Planning, apps and the upgrade

| Id | Promise | Source | Exception |
|---|---|---|---|
| P346 | `kestrel plan` gives each stand's bitrate and the edges' cores, and `kestrel radios` imports access points and keeps their ids. | planning; wifi | Checked only against the simulator. |
| P347 | The walk test ticks off each radio on which a phone has played. | walk-test | Run only in Chromium. |
| P348 | A camera may push by WHIP, and each pushing camera has a key of its own. | video-in | The master key opens every feed. |
| P349 | The gateway serves low-latency HLS and rewinds. `make package` builds the player for npm. | players | No real phone or WebView has been tried. |
| P350 | The upgrade to v0.6.0 keeps replays, withdrawals, drains, revocations, reports and tickets. | changelog | It needs `stop_all`, and has no rollback but a restore. |

## The tests that guard what the documents promise

| Where | Promise | Guarded by |
|---|---|---|
| [controllers](../docs/controllers.md) | Another leads when the leader is killed, paused or stopped. | `TestAnotherLeadsWhenTheLeaderIsKilledPausedOrStopped` |
| | Or when it is cut from its peers or its links. | `TestWhenAStandbyClaims`; with real cuts, only drills |
| | Or when it is short of processor time, and controllers that all are do not take turns. | `TestAnotherLeadsWhenTheLeaderIsShortOfProcessorTime`, `TestWhoLeadsWhenControllersAreTired`, `TestControllersThatAreEquallyTiredDoNotTakeTurnsForEver` |
| | It does so before grants expire. | `TestAFailoverEndsBeforeTheGrantsDo`, in `make faults`. `TestReplicasDoNotWaitOnConnectionsThatWereCut` guards the one known cause of a slow one, and on some kernels runs only as root. `BenchmarkFailover` and a drill's `plan_gap_max_s` measure it. |
| | A replica with an old or empty disk catches up before it votes. **[One kind of snapshot](bugs/N-controllers-8-snapshot-loses-plans.md) passes for a good disk.** | `TestNoReplicaStartsWithoutThePlan`, `TestAReplicaKnowsThatAnothersDiskIsOld`, `TestADamagedDiskCountsAsEmpty`, `TestNoRollbackBehindAHiddenNoteLosesAnEntry`, and those of promise 3 |
| | A majority of good disks resumes by itself, after any order of restarts of their processes. All must answer after a restart of their machines, a step of a wall clock since that replica last committed, or a stop of every one of them for over 10 s, unless witnesses vouch for the disks. | `TestRandomFaults`, and the tests in `kept_disks_test.go` |
| | Controllers that must wait say for what, and an operator can overrule them. | `TestControllersSayWhatTheyWaitForAndAnOperatorCanOverruleThem` |
| | A full, slow, hung or damaged disk costs one replica. | `TestAFullDiskCostsOneReplica`, `TestASlowDiskCostsOneReplica`, `TestTwoGoodControllersGoOnBesideOneWhoseDiskHangs`, `TestNoFlippedBitIsBelieved` |
| | A link cannot overrule a sealed report, and one with no seal counts only for the link that brought it. | `TestALinkCannotOverruleAnothersReport`, `TestAReportWithNoSealCountsOnlyForTheLinkThatBroughtIt`, `TestAPlayerMayTurnToAnotherLink` |
| | With every controller running, planning resumes above the links' epoch whatever the disks hold, and a loss is reported. | `TestFoundingAgainStartsAboveTheLinks` |
| [protocol](../docs/protocol.md) | No clocks are compared, and delay only shortens a grant. | `simulation`, `TestAClockNeverRunsAheadOfItsPeer`, `TestAStopWhileALinkReadsMakesNoGrantYounger`; the witness. `TestStepsOfTheWallClocksStopNoPlansAndLoseNothing` steps those of running controllers, and no test steps a running link's or origin's. |
| | A tap needs no controller. | The phone's trace `tap`; the witness |
| | A greeting alone brings video, and a tap takes one round trip. | `TestTheGreetingAloneBringsVideoOrAReason`, `TestRoundTripsFromATapToItsFirstPart`, `TestATapIsForTheFeedsCurrentTake` |
| | The newest subscription replaces all others, and sending it twice does no harm. | `TestTheNewestSubscriptionReplacesAllOthers`, `TestASubscriptionThatIsSentTwiceDoesNoHarm`; the witness |
| | A part is pushed as soon as it is filmed, and can be checked alone. | `TestALivePartIsPushedAsSoonAsItIsFilmed`, `TestEachPartIsCheckedAloneAndAllAddUpToTheSegment` |
| | A part continues the one before, also for a stock player that leaves a link in mid-segment and returns. | `TestAPhoneNeverJoinsThePartsOfTwoContents`, `TestALinkNeverJoinsThePartsOfTwoContents`, `TestAStockPlayerIsNeverSentPartsOfTwoContents`, `TestAStockPlayerGetsTheRestOfASegmentOnlyFromTheLinkOfItsLastFirstPart` |
| | A live viewing settles at the venue's delay, and plays on past a segment that ends short. On full links it leaves out some picture to do so. | `TestALiveViewingCatchesUpUnnoticedAndStaysAtTheVenuesDelay`, `TestALiveViewingPlaysOnAfterASegmentThatEndsShort` |
| | A full name stands for one take. | `TestAFullNameStandsForOneTake`, `TestALinkCannotPassAnotherTakeOffUnderAFullName` |
| | The newest sealed report stands, whichever link carries it. | `TestTheNewestSealedReportStandsAtOnceWhoeverCarriesIt`, `TestALinkCannotAgeASealedReport`, `TestAStolenHomeLinkCannotRewriteReports` |
| | The limits on a ticket and an address. | `internal/core/link/limits_test.go`, `internal/edge/admission_test.go` |
| | A link drops a phone that acknowledges nothing for 8 s. | `TestAPhoneThatAcknowledgesNothingIsClosed`, `TestATapGoesAheadOfABusyQueueAndAStuckPhone` |
| | It is never quiet for over 0.5 s on a watching path, unless it is short of processor time. | `TestALinkIsNeverQuietForLongOnAWatchedPath` |
| | One lying link cannot stop a phone that has an honest one. **It can if the fan began at that link.** | `TestEachLieLeavesThePhonePlaying`, `TestRandomLiesLeaveThePhonePlaying`, with liars that are nearer, as near and further. The [threat model](../docs/threat-model.md#what-is-not-defended) has what a liar can still do. |
| | A seek starts at its point and plays at its speed, and slow motion is granted only the rate that it plays at. | `TestASeekStartsAtItsPointAndPlaysAtItsSpeed`, `TestAHouseThatRewindsGetsWhatItAskedFor`, `TestALinkThatNamesAFalseTakeCannotStopASeek`; the witness |
| | Readers skip what they do not know. | `TestANewerPeerIsUnderstood` |
| [architecture](../docs/architecture.md) | Phones move their pieces off a failing link. | `TestAFailingLinkCostsNoStall`, the phone's trace `rescue` |
| | A link measures its wire, and a fading path is found. **[Not always](../docs/known-issues.md), where paths are far, weak, lossy or jittery.** | `link/meter`, `TestASagIsSeenThoughFewPathsAreServedAtOnce` |
| [sending](../docs/sending.md) | Loss and jitter cost round trips, and are not taken for a slow wire or a weak phone. | `TestLossCostsRoundTripsAndNoCollapse`, `TestALostPacketIsNotAWeakPhone`; the witness |
| | The earliest deadline goes first. | `TestTheEarliestDeadlineGoesFirst` |
| | An overloaded link sheds bitrate, and recovers within 5 s. [The journal](bugs/f-o-overload.md) has the drills, and what is left. | `TestAnOverloadedLinkShedsBitrateAndRecovers`, `TestALinkThatCannotSendTheLowestRungOffersWhatItCan`, `TestAPhoneKeepsUnderItsLinksCeiling`; with real processes, only drills |
| [architecture](../docs/architecture.md) | Losing an origin loses no segment, and it catches up. | `TestLosingAnOriginOrAParentLosesNoSegment`, `TestAnOriginCatchesUpWhateverItsDiskHolds` |
| | An origin or relaying link that is slow or short of processor time is passed by. | `TestHowLongAParentIsWaitedFor`, `TestAParentThatSaysItIsWorkingCannotStretchASegment`, `TestALinkThatRelaysSlowlyStallsNoFanOfTheOthers` |
| | Links recover after the origins have fallen behind, and go back to the tree. | `TestOriginsThatAreSlowAreNotAskedByEveryLink`, `TestSixtyLinksRecoverFromAnyFaultOfTheOrigins`; `make supply` |
| | Fans leave a link that has lost the origins, or whose backhaul is slow. | `TestFansPlayOnBesideALinkThatHasLostTheOrigins`, `TestFansPlayOnBesideALinkWhoseBackhaulIsSlow` |
| | A link keeps only parts that an origin signed, and loses none with a source. | `TestWhateverAParentSendsALinkGetsTheSignedBytes`, `TestLosingAnOriginOrAParentInMidSegmentLosesNoPart` |
| | An origin's load is flat as links are added. | `TestEveryLinkReachesTheOriginsAndTheirLoadIsFlat` |
| [video in](../docs/video-in.md) | A confirmed replay survives a power cut, and a damaged one is copied again. | `TestWhatWasConfirmedSurvivesAPowerCut`, `TestBytesThatRotOnDiskAreCopiedAgain` |
| | Nothing confirmed is lost, nothing withdrawn comes back, and no name has two contents, whatever the order of crashes, cuts, clock jumps and bad disks. | `lab/sim/origins` |
| | Each angle keeps all that its camera filmed of the play, and the answer says exactly what it lacks. A cut with no end runs up to now. | `TestACutKeepsAllThatWasFilmedAndSaysExactlyWhatItLacks`, `TestNowMeansNow`, `TestACutOverAnEncodersRestartSaysWhatItLacks`, `TestACutThatGivesUpOnADateSaysSo` |
| | A cut is made once, however often it is repeated, or is refused in words. | `TestEachPressOfCutMakesOneReplay`, `TestARepeatedCutGetsItsFirstAnswerThoughTheFootageIsGone`, `TestACutThatOriginsMadeApartIsShownOnceAndWithdrawnOnce` |
| | Every angle covers the marks, is on disk when the cut is confirmed, and goes with its lead. | `TestEveryAngleCoversTheMarksWhereverItsKeyFramesAre`, `TestACutWaitsForTheCamerasThatAreOnTheAir`, `TestEveryAngleOfAConfirmedCutSurvivesAPowerCut`, `TestAReplayAndItsAnglesCountAsOneAndExpireTogether`. `lab/sim/origins` also cuts angles amid its random faults. |
| | A restarted encoder is a new take, and fans follow it. | `TestAnEncoderThatNumbersAgainIsANewTake`, `TestALiveViewingFollowsARestartOnce` |
| | A settled name stands for one replay, and a withdrawal lasts. | `TestTwoCutsAtOnceNeverShareAName`, `TestAWithdrawalOutlastsTheOnlyOriginThatHeardIt` |
| | Replays expire in the order made, whatever the wall clock says. | `TestReplaysExpireInTheOrderMadeWhateverTheClockSays`, `lab/sim/origins`. Neither uses real files. |
| | An origin keeps within `window_mb` and `replays_mb`. | `TestMemoryAndDiskAreBoundedInBytes`, `TestTheWindowKeepsWithinWindowMBThoughSegmentsAreLarge`, `TestAnOriginWhoseDiskHangsKeepsWithinItsMemory`, `TestUnfinishedReplaysAreBoundedAndPushOutNothing` |
| | The later of two encoders keeps the feed, and a replay with no good copy is not listed. | `TestTheLaterOfTwoEncodersKeepsTheFeedWhenEveryOriginRestarts`, `TestAReplayWithNoGoodCopyIsBrokenUntilOneReturns` |
| | A camera may drop and return, a stranger cannot push, and a bad segment stops no feed. | `TestAPushedFeedReachesAViewerAlsoAfterItsCameraDropsAndReturns`, `TestBadSegmentsAreRefusedAndTheFeedGoesOn` |
| [operating](../docs/operating.md) | Nodes restart in turn, keys are replaced, and links are added and drained, while fans play. | `TestANightInAnInstalledVenue`; at real rates, `make restart` |
| | The status, the console and the fan page say what is true in a fault, or that they do not know. | `TestTheVerdictIsTrueInAFault`, `TestBothPagesTellTheTruthInAFault`, `TestThePageSaysWhereInTimeItIs` |
| | The roots are replaced during a match, and the old ones then open nothing. | The same; `TestRootsAreReplacedOneNodeAtATime`, `TestNothingThatARetiredKeySignedStaysHeld` |
| | A bad reload is ignored. | `TestABadReloadChangesNothing` |
| | Under overload those who watch go on, and newcomers wait. **A [lack of processor time](bugs/f-o-overload.md) first stalls nearly every fan once, and [a severe one](bugs/n-supply-3-hardly-any-processor-time.md) goes on doing so.** | `TestOverloadSparesThoseWatchingAndThoseElsewhere`, `TestANewcomerIsToldToWaitAndStartsOnceThereIsRoom` |
| [players](../docs/players.md) | The page keeps the five promises, as far as the Go client does; a stock player all but the fifth. | `TestAnEvening`, `TestThePageAmidFaults`, and `npm test` against the Go phone |
| [threat model](../docs/threat-model.md) | Each defence in its table. | The tests that [the journal](trust.md#each-defence-with-its-test-and-each-gap) names |
| [drill](../docs/drill.md) | It leaves no process behind. | `TestDrillLeavesNoProcessBehind` |
| | Phones get the scenario's delay, jitter and loss. | `TestAPhoneGetsTheRoundTripAndTheJitter`, `TestAPhoneGetsTheLossEachWay` |
