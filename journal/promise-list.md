# The list of promises

Everything that the customer's brief and the documents promised when this list was drawn up, before v0.4.0, in the words of that time.
The ids are stable: add to the end, and never renumber. [Promises, and what guards them](../docs/promises.md) says how to check them.

- **Source** is the brief, the README, a page of `docs/`, or the venue file in `deploy/`.
- **Exception** is where the documents then narrowed a promise or took it back. The promise stands all the same. **W** marks wording that was
  weakened, or a limit that was added, after a run had failed.
- **Result** is of [the newest check](check-of-v0.4.0.md#results), of v0.4.0.
  - **Broken** means that a run broke it, or that an open bug with a marked test does. [The journal](bugs/README.md) has each bug by its id.
  - **Held** means only that no breach was seen in that check's runs: real processes, in small halls on one machine, with one seed. It says where only a part was tried.
    "Tests" marks one for which the project's own tests on real processes stood in.

## The customer's requirements: the five, word for word

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P1 | "Grants carry an epoch. Links honor only the newest epoch, so no link is granted more than its declared capacity in any slot, even across failover." | brief; README 1 | After a link lowers what it declares, the plan may exceed that for 3 slots, and shares shrink alike (promises, "narrower sense"). **W** The judge stopped counting expired grants. | Tape statuses: no epoch goes back on a link, also across its restart, and one plan's shares add up to no more than it declared. | held |
| P2 | "Every played segment is byte-identical to the origin. Pieces are never duplicated or mixed across bitrates." | brief; README 2 | A moved piece may cross two wires, and is kept once. The gateway repacks, so only its pictures are the same. Stock players check nothing. Encoders are trusted. | Compare every part that a client hands on with what the encoder sent: once, in order, one rung to a segment. | held |
| P3 | "A plan acknowledged by the controller survives the loss of any minority of replicas." | brief; README 3 | A lost disk counts as lost until it has copied a log. **W** With one controller absent and another on an old disk, "a few losses cannot be detected" (controllers). | Kill, wipe or rewind a minority: each new leader found the newest plan that was acknowledged or that any phone saw. | **broken**: N-controllers-8. Held with kills, pauses, cuts and lost disks |
| P4 | "If the controller is unreachable, clients keep their last grant for at most 4 slots, then fall to the lowest bitrate. They are never left with no plan." | brief; README 4 | A segment that has begun is finished, and the buffer plays: a higher rung can show for about 6 s, or 12 s at quarter speed. | Stop all controllers: no segment above rung 0 is begun over 2 s after the last plan, and every client plays on. | held |
| P5 | "In steady state, if one path is alive and has capacity for the lowest bitrate, no viewer stalls longer than 1 second, and none sits more than one bitrate below an offline fair optimum." | brief; README 5 | **W** Steady means 10 s with no tap, seek, move or fault on the viewer's links, and spare processor time. **W** README "Limits" admits breaches: one wild night in six, one random night in 100, slow relays, slow origins, the stadium. None for stock players. | Play each viewing again from when its parts came; compare its rungs with the optimum (`kestrel-lab check`). | **broken**: N-check-9 in a drill, and N-check-15 in a night. Also F-4, F-5, F-B, F-C, N-check-7, N-check-13, N-plan-2, N-plan-10, N-plan-14, N-plan-16, N-phone-20, N-phone-32, N-phone-34, N-phone-63, N-phone-69, N-phone-70, N-phone-71, N-meter-5, N-meter-7, N-meter-9, N-meter-14 |

## The customer's other requirements

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P6 | Every phone fetches over two or three links at once, and its bytes follow the plan's split. | brief; architecture | A page cannot choose a radio. Stock players have one path. | Count each link's bytes for each phone (`multipath`, `split_followed`). | held |
| P7 | There is a plan every 500 ms, solved well inside the slot for 9,000 viewers. | brief; controllers | For 100,000 the last link had its grants after 258 ms, against an aim of 250 (scale). | The gaps between plans in phones' statuses; `solve_ms` in the status. | held, with up to 450 seats |
| P8 | Fans who all climb or tap at once do not congest the links together. | brief; sending |  | The `herd` evening: no stall over 1 s. | held, with 450 seats |
| P9 | When a link dies, hangs, crawls or alters bytes, its pieces move to another link in time, and a fan with another good link does not stall. | brief; architecture; protocol "A late or wrong link" | A fault that takes all of a fan's links for 2 s is a stall (README). | Fail one link of each fan, and time the stalls from the moment of the fault. | **broken**: N-meter-7, N-phone-32, N-phone-69. Held in the nights. In a drill, three fans whose other paths were all weak stalled for up to 1.7 s when their strong link hung |

## Controllers

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P10 | Another controller leads, before grants expire, when the leader is killed, paused, stopped, cut from its peers or its links, or short of processor time. | controllers "Who leads" | "No test of the time" (promises). With an external etcd's stock time-outs it can be later. | With a majority well, no gap between plans is over 2 s. | held: 1.14 s at most in the drills, and 1.72 s in the nights |
| P11 | No two controllers ever lead the same epoch. | controllers | One controller may lead its own epoch twice after an undetected loss. | One leader for each epoch in the takeover records. | held |
| P12 | A replica with an empty, old or damaged disk catches up before it votes, and a majority of good disks resumes by itself after any order of restarts. | controllers "Coming back" | They wait for an absent one unless a majority can prove its disks (README): not after a restart of a machine, a step of a wall clock since that replica last committed, or a stop of all of them for over 10 s. | Restart in random orders with such disks: plans resume, and P3 holds. | **broken**: N-controllers-8. Held with empty, old and damaged disks |
| P13 | Controllers that wait say for what, and `kestrel resume` lets a majority go on. | controllers | The absent ones must really be off. | `/readyz`, `kestrel status`. | held |
| P14 | With every controller running, planning resumes above every link's epoch whatever the disks hold, and a loss is reported. | controllers | Three undetectable cases are listed there. | Wipe all disks: the epoch rises, and `KestrelPlansMayBeLost` fires. | held |
| P15 | A full or slow disk costs one replica, and no more. | promises |  | Fill one disk: plans go on. | held (tests) |
| P16 | After an outage of the controllers of any length, grants return and bitrates climb with no action by the fans. | operating "Repair" |  | Stop all for a minute and start them: rungs are back within 10 s of the first plan. | held |
| P17 | A drain answered with 204 outlasts restarts, and moves the viewers to their other links. | api | Viewers with no other link wait. It may be lost with a majority of disks. | Drain, restart the controllers, read the status and the link's bytes. | Held amid random faults, and with a restored machine where there are witnesses |

## Phones: taps, seeks and live viewing

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P18 | A tap needs no controller, and has its first part after one round trip, or three with no connection. | protocol "A tap" | **W** One who taps a newly cut replay every few seconds can stall for about a second (README). | Time from tap to first part, with and without controllers. | **broken**: N-check-14, for fast taps beside a dead link. Held in the nights |
| P19 | A replay plays every part once and in order, from its start, and the client then says that it has ended. | protocol |  | The parts handed over, and `Status.Ended`. | held, for the Go client and the gateway |
| P20 | A seek starts at its point, within 0.1 s, and plays at its speed. Slow motion is granted only the rate that it plays at. | protocol "A seek"; drill | A point that has left the window gives the oldest but one. It missed on 5 of 1,600 wild nights (journal). | The first part's position and `Skip`; each part's `PlayTime`. | held |
| P21 | A rewound viewing stays as far behind the camera as it is, and plays on. | protocol "A seek" | If its next segment has left the window, it goes to the oldest but one. | Rewind, and watch for a minute amid faults: no stall over 1 s, and no skip inside the window. | **broken**: N-check-15, in the night `BothOrigins`. Also N-phone-71 |
| P22 | A change of angle shows the same instant, at the same speed. | players; video-in "Dates" | Encoders need the same time. It starts at a low rung. **W** Not for a camera's first 8 s while their date is provisional, nor ever if it drops within them (video-in). | Compare when the last picture and the first were filmed. | held, for dated pictures |
| P23 | A live viewing starts up to 2 s too far back, and settles at `live_delay_s` plus at most 1 s within about 20 s. | protocol "Behind the camera"; venue file | Whole segments add 1.8 s. | Time from filming to playing. | held (tests), after an outage |
| P24 | A live viewing that has fallen behind, as after a stop of the phone or of its links, moves to where a new one would start. | protocol "Behind the camera" | Only if it has nothing to play, or is over 16 s behind. | Stop a phone for 20 s: it plays within a second, near the camera. | held |
| P25 | A live viewing plays on past a segment that ends short, when a camera drops and returns. | protocol; video-in | The feed pauses while the camera is away. | Drop a camera for some seconds: pictures resume as it returns. | held |
| P26 | When an encoder restarts, the page, the library, the Go client and the gateway go on with the new take by themselves. | players; video-in "Names"; operating "Alerts" | Not after a tap on a full name. | Restart an encoder, alone or with the origins: every client plays the new take with no tap. | held |
| P27 | An encoder's restart stalls that feed's fans for up to about 3 s. | operating "Cameras" |  | Restart `kestrel camera`, and time the stalls. | held |
| P28 | A full name stands for one take for ever, on every client. | video-in; protocol |  | Every part under a full name has that take's bytes. | held |
| P29 | A viewing ends early only when its links agree that the feed has been withdrawn. | protocol "A late or wrong link" | A stolen link can end a replay of which nothing has come for 8 s. | `Status.Ended`, or `#EXT-X-ENDLIST`, never comes on a camera or in mid-replay unless it was withdrawn. | held, also beside a thief who shows old expiries |
| P30 | A withdrawn replay, with its angles, leaves every link's list and is served no more, and its viewings end. | video-in; players | It can return while all that know of the withdrawal are down. A stolen link can go on serving it. | Withdraw while fans watch and links fail; list, tap and ask by HLS afterwards. | held |
| P31 | A camera whose feed is withdrawn loses its footage, and returns as a new take within two segments. | video-in |  | Withdraw a camera: its fans play again within 4 s, and the old take is 404. | held |
| P32 | Fans see a replay as soon as it is cut: 0.3 to 0.4 s from the press to the first frame. | video-in "Replays" | As P18. | Cut, tap when it is listed, and time the first part and the stalls. | held, for the Go client |
| P33 | A link sends only what was wished for, and nothing twice unless asked again. The newest subscription replaces all others. | protocol "Subscriptions" |  | Tape subscriptions and pieces. | held |
| P34 | No clocks are compared, and delay can only shorten a grant. | protocol "The age of a grant" | No test steps a running node's wall clock. | No grant is dated later than its plan, also after pauses. | held. No wall clock was stepped |
| P35 | A link writes to a watching phone at least every 0.5 s, and closes one that acknowledges nothing for 8 s. | protocol; sending | 0.9 s when overloaded. | Gaps between frames on the tape. | held |
| P36 | A phone dials again by itself after any failure, for as long as it is open. | protocol "Connecting" | The gateway looks for no other links. | Restart all of a phone's links: it plays again. | held |
| P37 | Readers skip kinds of message and trailing fields that they do not know. | protocol |  | Send some: the connection lives. | held, for links and the Go client |

## Links and their supply

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P38 | Loss and jitter cost round trips, and are not taken for a slow wire or a weak phone. | sending | **W** README: p99 0.2 s at 0.5% loss, 0.4 s at 2%, which needs BBR. | The lossy evenings: waits and quality. | **broken**: F-5, N-plan-2, N-plan-10, N-plan-14, N-meter-5. Held in the drills with loss |
| P39 | A link measures its wire and paths, so the plan follows a silent sag, a fade or a dead wire. | sending | A path may read 6% too high (journal). | Shape silently: grants fall, and P5 holds. | **broken**: F-4, F-5, F-B, N-check-7, N-check-9, N-plan-2, N-plan-10, N-plan-14, N-phone-20, N-meter-9, N-meter-14, N-meter-15, N-meter-17, N-meter-18. Held in the drills of sags and fades |
| P40 | A link short of processor time sheds bitrate, then has some fans wait, and offers all of its wire again within 5 s. | sending "Overload" | **W** Many stall in the seconds before that. | Starve a link, and watch rungs and stalls. | **broken**: N-supply-3, N-supply-10, N-supply-12. Held in the nights |
| P41 | When capacity is short, those who watch go on, and newcomers are told to wait and start once there is room. | promises; operating |  | Overfill a link. | **broken**: N-supply-3 and N-supply-10, for a lack of processor time. Held for a lack of bandwidth |
| P42 | Losing one origin loses no segment and stalls nobody. | architecture; venue file | While an encoder reaches only one origin, its newest parts come from that one. | Kill, pause or cut each origin under load. | held |
| P43 | An origin or a relaying link that is late, silent, wrong or short of processor time is passed by. | video-in "From the origins to the links"; sending | **W** A link that relays slowly, but still answers, holds up the links below it (README). | Slow one link's backhaul: fans of the other links do not stall. | held |
| P44 | The origins send each segment twice however large the venue, and slow origins are not then asked by every link. | video-in; promises | **W** If they fall over a second behind, every link turns to them, and they may not recover (README). | Count the origins' bytes; hold them up for some seconds on a narrow backhaul, and see fans recover. | held |
| P45 | When a link fails in any way, as by losing the origins, phones ask their other links. | architecture; operating "Alerts" |  | Cut one link from both origins: fans with another link play on. | held |
| P46 | A link keeps and passes on only parts that an origin signed. | video-in |  | Have a parent alter bytes. | held |
| P47 | A link holds at most `cache_mb` of video, and 65 to 100 MB besides. | venue file |  | Its memory under many feeds. | held, in the night `ManyFeeds`; under strangers and a thief (tests) |

## Stock players and the gateway

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P48 | A stock player's segments, parts and init segments are the origin's bytes, at one rung to a segment. No address ever has two takes' contents. | players "Stock HLS" | The variant `granted` has each segment at the rung granted just then. The player cannot catch a link that lies. | Compare every 200 answer with the encoder's bytes. A cut body never looks whole. | held |
| P49 | Under `index.m3u8` the link picks each segment's rung by the grant, the first one or two at the lowest. | players | Only for switchable takes. | The rung of each answer. | held |
| P50 | With no controller a stock player gets the lowest rung and plays on. The segment that it is in is finished, and other rungs get 403. | players | A player held to one rung stops. | Stop all controllers under each kind of player. | held |
| P51 | Under a short name a playlist carries on when the encoder restarts: its numbers never go back, and hls.js and ffmpeg play on. | players | Links that have restarted may number differently if the seqs went back. ffmpeg needs a switchable take. | Restart the encoder under ffmpeg, and under a client that checks each playlist. | held; with ffmpeg (tests) |
| P52 | Live playlists are low-latency HLS: a request for a later playlist, or for the part being filmed, is held until that exists. | players | HTTP/1.1 only. | A client that blocks on each part. | held |
| P53 | Content Steering offers the two neighbours, and puts them first while the link is draining or has no room. | players |  | Read `steering.json` during a drain. | held |
| P54 | hls.js, Shaka, ffmpeg, mpv and GStreamer play on a full link without a break. | README; players | **W** VLC loses a second at each change of rung. | `make players`. | **broken**: H18, for VLC. `TestPlayers` passed |
| P55 | Any HLS player can watch any listed feed through the gateway, which passes on the same pictures and sound, checked, as one stream. | players "The gateway" | One feed at a time, and no rewinding. | Unpack its MPEG-TS and compare the frames; its playlist's numbers never go back under a player. | held, for pictures. Sound was not compared |
| P56 | The page, the library and the gateway keep P1 to P5. | players | They trust the first link for the keys. | The checks of P1 to P5, on each of them. | **broken**: as P3 and P5 are, and N-players-5. In one test of `make players` the page never started in WebKitGTK. Chromium and the gateway showed no breach of their own |

## The fan page and the list of feeds

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P57 | The page plays the first camera, shows replays as they are cut, and returns to the camera when one ends or is withdrawn. It says when it is offline, waiting or turned away. | players | No real phone has been tried. | A browser. | held, in Chromium |
| P58 | The page can scrub, pause, step, slow down and change angle. Paused or hidden, it gives its share back. | players |  | `make page`. | held, in Chromium |
| P59 | Every link lists the cameras and the 30 newest replays, and a held request returns when the list changes. An older replay plays by name. | players "What a link tells anyone" | The list is not signed. | `/v1/feeds` on each link after each cut and withdrawal. | held |

## Origins, replays and cameras

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P60 | A confirmed replay, with every angle, survives crashes and power cuts, and a damaged copy is replaced from the other origin. | video-in "What is kept" | Live windows are lost if both origins go down. | Cut, kill, restart, and play it back. | held, with kills for power cuts |
| P61 | Nothing withdrawn comes back, and no name ever has two contents, whatever the order of crashes, cuts, clock jumps and bad disks. | video-in; promises | "What cannot be known": not while all that know are down. A short name may be lent while an origin is away. | Random faults on origins, then compare names and bytes. | held |
| P62 | A cut covers its marks from every camera that filmed it: from up to 2 s early to up to 0.2 s late. | video-in; api | No further back than the window. At most 15 other angles. **W** A camera that drops within 8 s of coming counts as off for those seconds (video-in). | Compare its frames with the cameras'. | held, for the end of the play and for dated pictures |
| P63 | Replays expire oldest first by a logical clock, with their angles, and an origin keeps within `window_mb`, `max_replays` and `replays_mb`. | video-in; venue file | Origins that were apart may exceed the limits for a while. | List and measure the disk. | held, for expiry; `window_mb` beside a hung disk (tests) |
| P64 | An origin that starts carries live video within a second, and is ready only once it has saved all that it knows its peer to have. | video-in | With its peer down it cannot know what it lacks. | `/readyz`, and fans' stalls. | held |
| P65 | A full or hung disk confirms nothing and stops nothing. A replay with no good copy is not listed. | video-in | Past 512 MB the oldest unsaved replays are given up. | Fill the disk, cut, and play. | held; a hung disk (tests) |
| P66 | A bad segment is refused with its reason and the feed goes on. Any PUT under a full name may be repeated. Unfinished uploads push out nothing. | video-in "Another encoder" |  | The ingest API. | held (tests), for malformed and abandoned uploads |
| P67 | A camera may drop and return, at another size too, and the feed resumes by itself. Of two encoders the later keeps the feed. | video-in "Cameras" | The earlier may have it briefly after both origins restart. | Push, stop and push again. | held |

## Operating

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P68 | Any controller's API gives figures at most about a second old, the true state of each node, and the reason for a viewer's rung. Errors are 4xx or 503, in JSON. | api | Figures on viewers are the phones' word. | Compare with the faults applied. | held, for drains |
| P69 | `kestrel replay` and `withdraw` return only when their work is on disk, name the origins that have it, and warn of any other. | video-in |  | Run them with an origin down. | held |
| P70 | Nodes may start in any order, and one that has lost its disk catches up by itself. | operating | A new venue waits for all of its controllers. | Start in random orders. | held |
| P71 | When nodes restart in turn, or links are added or drained, fans who reach two links notice nothing. | operating | Not cameras (P27). | SIGTERM each node in turn: no stall. | held, also in `make restart` |
| P72 | A reload applies the listed keys and drops no connection. A bad file is ignored. | operating; venue file |  | SIGHUP under load. | held |
| P73 | Keys, and the roots, can be replaced during a match, and the old ones then open nothing. | operating | Open connections outlast that. A page outlasts one replacement. | Replace them under load, then try the old ones. | held (tests) |
| P74 | The playbook changes nothing if nothing is to do, and stops before it would leave no majority, no origin, no link or no copy of a replay. | operating | Tried only on containers. | `make test-install`; the night `CanStop`. | held, for `kestrel can-stop` and in `TestInstallAndChange` |
| P75 | A stuck node fails `/healthz` after 5 s. One that lacks its controllers, its origins or a valid certificate fails `/readyz`, and says why. | operating |  | Poll both under faults. | held, for `/readyz` |

## Security

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P76 | Nobody watches without a signed ticket that has not expired. | threat-model | Tickets cannot be revoked, and a connection outlasts its ticket. | Paths and HLS with no, forged and expired tickets. | held |
| P77 | The console, the API, ingest and cameras' ports need their password, key or role, and other origins' requests are refused. | threat-model; api | `ops` ports have no sign-in. RTMP and RTSP are not encrypted. | Call each without. | held (tests) |
| P78 | No input crashes a node, and a peer that floods or never reads holds up only its own connection. | threat-model; protocol "Limits" | Floods under TLS, and strangers behind the same router or on many addresses. | `make fuzz`, `make hostile`. | mended, and not checked again. No node crashed, with no fuzzing |
| P79 | A ticket gets one viewer's share of a link and idle capacity for one screen, whatever it claims. With 5% hostile phones, honest fans wait under 0.5 s and keep 95% of their bitrate. | threat-model | On each link, not in the whole venue. **W** One row kept 94.9%, and the full size failed on full cores. | `make hostile`. | **broken**: in a run of 450 seats, honest fans waited 1.67 s, at 94.6% of their bitrate. The machine fell behind, and [the cause is not settled](check-of-v0.4.0.md#the-last-check). It held in the check before |
| P80 | A stolen link cannot alter video, mint tickets, send plans, publish, operate, or raise the epoch. | threat-model | It can show old footage as live, and serve a withdrawn replay. | Use a link's keys against each. | held (tests), and in the night `ForgedReports` |
| P81 | A stolen link cannot forge or overrule a sealed report, or book another link. | threat-model; controllers | It can with the ticket's secret, and can speak for stock players. | Forge reports, and read the plan. | held |
| P82 | A phone with one honest link plays on, whatever another sends. | protocol; threat-model | At any rung. **W** "a few lies do stop a phone". | A link that lies, beside an honest one. | held in the night `StolenTickets` |
| P83 | No secret is logged, key files are private, and a revoked node cannot connect. | threat-model; venue file | HLS addresses contain the ticket. Revoking refuses new connections only. | Search the logs; connect as a revoked node. | held (tests) |

## The lab

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P84 | A drill leaves no process or namespace behind, and exits 1 on a broken promise. The same scenario always simulates to the same records. | drill; simulation |  | List processes afterwards; compare two simulations. | held |

## Added by a later reading of the same documents

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P85 | A link sends the earliest deadline first, among the viewers that are within their grants and then among the rest. | sending "The tick" | About one part at a time is believed to be urgent. | The time from a tap to its first part, on a full link. | held, for a tap behind a crowd on one link |
| P86 | A bad greeting, or one of another version, is closed with status 1008 and its reason. An HTTP request must arrive whole within 10 s. | protocol "Connecting", "Limits" |  | Send each. | held |
| P87 | A replay that an older version saved still plays, and the playbook takes a venue to a newer version and back. | video-in "What is kept"; operating | Not across a change of protocol without `stop_all`, nor under another ladder. | Start on an old disk; `make test-install`. | held, in the night `Versions` and in `make test-install` |
| P88 | A certificate that runs out touches no data and is named. Phones play on over the other links, and a reload mends it. | operating; players "Limits" | The page cannot be opened from such a link. | Let one run out under a page. | held |
| P89 | The replay desk shows every camera at one instant, and cuts what was marked. A replay has a small picture of at most 3,000 bytes. | video-in "Replays" | An uploaded replay has no picture. | `make desk`. | held. `make desk` failed once, by [a mistake in its test](bugs/README.md) (N-lab-9), and passed after that was mended |
| P90 | The page finds other links when one has been of no use for 2 s, and one bad link can hide no feed from it. | players; threat-model | That link can add false feeds. | Put its links out of reach; have one lie. | held |
| P91 | The page loads nothing from elsewhere, and each control has a name and a state for a screen reader. | players | No screen reader has been tried. | `make page`. | held |
| P92 | The venue's ticketing system can sign tickets of its own, by EdDSA, ES256 or RS256, and seal them. | operating "Tickets" |  | Watch with one of each. | held |
| P93 | `kestrel init` lists every mistake in a venue file, and controllers can be added, removed and renamed. | operating | The second needs a stop of the whole venue. | Do each. | held (tests) |
| P94 | Each alert fires on its fault, from metrics that the nodes serve. | operating "Alerts" | The dashboard has not been opened in Grafana. | Scrape the nodes amid faults. | held |
| P95 | On match night, with 9,000 seats, the slowest 1% wait 0.07 s at quality 0.94, no stall is over 1 s, and screens are 2.5 s behind the camera. | README "Match night" | Drilled on one machine of 32 cores. | `make promises RUNS=match-night`. | **broken**: the mends have made it 0.077 to 0.081 s at 0.93, and one of those two drills had a stall over 1 s. In four more the machine fell behind |

## Added with the mends of this version

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P96 | A path ends within a slot of its ticket's expiry, or of the removal of the key that signed it. | threat-model; changelog | | The night `OwnTickets`. | held |
| P97 | With one controller of three away, plans resume by themselves after the others' processes crash, singly or together. After a restart of a machine they wait, and so they may if both were stopped for over 10 s. | controllers "Coming back" | A machine whose memory is put back with its disk. A container needs `--ipc host`. | The nights `ProvenDisks` and `Resume`. | held |
| P98 | A late call never overwrites a later wish to drain: it gets 409, and one with no version gets 307 and stores nothing. A status tells of drains only if a majority has just confirmed them. | api | | The night `ProvenDisks`. | held |
| P99 | A link that is short of supply is set aside by the leader, and comes back by itself. The loss of all origins sets none aside, and replays that are in the caches play on. | video-in "A link that is short of supply" | It keeps the fans who have no supplied link. | The nights `SetAside` and `SlowRelay`. | held |
| P100 | A cut waits for the end of the play from every camera that is on the air, for 5 s at most, and names any camera of which it lacks some. | video-in "Replays" | Not for a camera that has sent nothing for 3 s. `delay_ms` adds to the 5 s. | The night `LateCamera`. | held |
| P101 | A live viewing outlasts a restart of both origins. A replay that they have lost does not end: after 8 s the Go client says `Missing`, and the gateway answers 404. | protocol "What a phone believes" | | The night `LostReplay`. | held |
| P102 | Data and files of v0.3.0 are read as they are, and that version reads this one's store. | changelog; operating | Every controller must run for the upgrade. The operator's own venue file needs one more line. | The night `Versions`. | held |
| P103 | A withdrawn camera sends nothing again that it filmed before, and links and origins keep a withdrawal on their disks. | video-in; changelog | As P30. | The night `WorseStorms`. | held |
| P104 | A page shows what either of two links lists, so one bad link can hide or change nothing in it, a replay's angles included. | threat-model | It can add feeds, and change their order. | Have one link leave things out of its list. | held |
| P105 | A flipped bit in a controller's store, or a disk that hangs, costs one replica and does not spread. | controllers | Not in a store of v0.3.0. | `go test ./internal/controller/...` | held (tests) |
| P106 | Links keep the name of their newest plan, so a loss of the controllers' store is reported, and no epoch is used twice, though the links restart too. | controllers | Not if the links' disks go back too. | The night `LostStore`. | held |
| P107 | A node refuses a venue file that was cut short or edited. `init` lowers no bound on replays, and lets no revoked node back, unless it is told to. | operating | | `go test ./deploy` | held (tests) |
| P108 | A reload hangs up on nodes that are revoked or whose roots were dropped. After the steps for a theft, nothing that the thief holds works. A link's keys cannot pose as a console. | operating "After a theft" | A page trusts the old keys until it starts again. | `go test ./deploy` | held (tests) |
| P109 | Every port bounds headers, handshakes and connections, and idle connections lock nobody out. The gateway answers no other site's page. | protocol "On every port" | Strangers on many addresses. | `go test ./deploy` | held (tests) |
| P110 | A stolen link cannot hang a node with requests, or have others fetch or hold video without limit. | threat-model | | `go test ./deploy ./lab/attack` | held (tests) |
| P111 | After the origins have stopped or sagged, every fan of 60 links plays within 5 s, and the origins' load comes back. | video-in "Detours"; drill | The origins' wires need three times their load. | `make supply`. | held, in a thin hall: 3.9 s at most |
| P112 | A phone believes of a feed only what an origin has signed. One lying link cannot stop a tap or a seek, end a viewing, or keep a phone busy with signatures. | protocol "What a phone believes" | A statement says what was once true, and not when. | A link that lies, beside an honest one. | mended, and not checked again |
| P113 | Two stock players on one ticket each get a segment at one rung, and no player is given two contents of one segment. | players "Stock HLS" | Each must be given `index.m3u8`. | Two players on one ticket; an encoder that gives the origins different bytes. | held, in the night `Handovers`. No encoder gave the origins different bytes |
| P114 | After 15 s with no request the gateway starts afresh, and its numbers go on from where they were. It plays a feed by its full name. | players "The gateway" | A replay then starts again. | The nights `StoppedPhones` and `GatewayReplays`. | held |
| P115 | Replays play from a disk that has turned read-only, a file on a bad sector is replaced, and a hung disk stalls no live video. | video-in "What is kept" | | `go test ./internal/origin` | held, on real file systems, in the night `BadDisks` |
| P116 | A crowd that stands up, or long jitter, is not taken for a slow wire. A wire that stays slow is not offered in full again, and one that has healed comes back in steps. | sending "What is measured" | An access point that lets first packets overtake its queue. | Shape paths and wires silently. | **broken**: F-5, N-meter-9, N-meter-14, N-meter-15, N-meter-18. Held in a drill of sags |
| P117 | A phone that has slept keeps a grant for no longer than any other, and a path with a round trip of up to 1.95 s connects. | protocol; changelog | | Stop a phone's clock; delay a path. | held in part: paths of 0.8, 1.4 and 1.93 s connected and played, though N-check-9 breaks P5 there. No phone slept |

## Added with the last mends of this version

| Id | Promise | Source | Exception | How to see it from outside | Result |
|---|---|---|---|---|---|
| P118 | A camera's take that a link in reach does not list, or that seems old, begins only once an origin has signed it with the phone's nonce. So no link can start a tap on a standby encoder's take, or on footage from before the origins' clocks were set back. | protocol "Challenges"; threat-model; changelog | Every link in reach is stolen, or an honest link's news is still on its way. | The night `Taps`, for a link that is out of date. For one that lies, `go test ./internal/core/phone`. | held, for links that are out of date. None lied |
| P119 | A link that has live video can get an origin's answer. So while a link in reach is not connected or disputes the take, a tap on a camera takes at most one more round trip and 50 ms. While the links agree and the statement is fresh, nothing is asked. | protocol "Challenges"; threat-model; changelog |  | The nights `Taps` and `TapsWithoutOrigins`, which allow 1 s. | **broken**: N-check-14, for a fan who taps more than twice a second |
| P120 | Replays, seeks and full names are never held up by a dispute. | protocol "Challenges" |  | The night `TapsWithoutOrigins`. | held, for replays |
| P121 | Only one link sends a stock player single parts under its name, and any other lists and sends whole segments. So a player that leaves a link in mid-segment and returns is never given two contents of it. | players "Stock HLS"; changelog | Not if a balancer or a playlist of the venue's own spreads one player over two links. | The night `Handovers`. | held |
| P122 | A redirect hands the right to send parts over, and the player plays on. So does one that follows Content Steering. | players "Stock HLS" | A steered player needs over 2 s of buffer while it is away. | The night `Handovers`; `make players`. | held, in the night and in `TestPlayers` |
| P123 | A cut waits until the dates of its footage are final, for 10 s at most. Only a date of the first 8 s after a camera has come ever moves. | video-in "Dates", "Replays"; changelog | Not if the start of the play is leaving the window. The desk and a change of angle go by the best date so far. | The night `FinalDates`. | held |
| P124 | Footage that a camera's newest 16 dates would misdate by over 50 ms leaves the window. | video-in "Dates"; changelog |  | The night `ManyDrops`. | held |
| P125 | No link or phone can keep an origin busy with challenges: it signs 20 a second for each connection, and a link takes two a second on each path. A phone checks at most four attestations a second of one link. | protocol "Challenges"; threat-model | Each after a burst. | The night `ChallengeFloods`; `go test ./internal/core/link ./internal/edge/cache`. | held, for origins and links. A phone's checks cannot be seen from outside |
| P126 | An overloaded link recovers on a machine that always wakes it a little late. With ticks of 100 ms it tells of a lost leader within 1.6 s, before its grants expire. | sending "Overload"; changelog | It may wait up to 64 s before it tries again. | The night `StarvedLink`. | held, after one overload |
| P127 | A link's cache grows with its rate, so it drops no segment that it is still sending. It needs 512 MB, and 300 MB for each Gbit/s beyond its first. | changelog; operating | Not if the venue file gives `cache_mb`. | The night `ManyFeeds`. | held, at 800 Mbit/s |
| P128 | A link that hears no origin still gives the rungs that its parent brings. | video-in "A link that is short of supply"; changelog | A rung of which nothing has come for 0.4 s is turned to the lowest. Only replays: a link has live video only while it hears an origin. And in a hall of up to 16 links, one segment in eight or more has no parent. | The night `LinkWithoutOrigins`. | held, for replays |
| P129 | A phone is told only what a path has shown, and a crawling path is not handed seconds of bytes. Under long jitter, a path that has healed is soon used again. | sending; changelog |  | Fade and heal paths silently. | **broken**: F-4, N-plan-2, N-plan-10 |
| P130 | The Go client chooses no rung by a grant that expired while it was held up. `Showing` and `Pause` are right before a seek's first picture. | changelog |  | The night `HeldUpClients`; `go test ./viewer ./internal/core/phone`. | held. When a rung was chosen is the client's own word |
| P131 | A phone that reaches more than four links tries the others when the four that it holds are weak. | protocol; changelog | One at a time, and only one that promises twice as much as the weakest. | Drill fans with four weak paths and a strong one. | **broken**: N-phone-69. Held in a drill of 12 fans |
| P132 | A silent sag is seen under loss and jitter, and over far paths. A link takes its wire for slow only if a trial bears that out, and then paces it. | sending "What is measured"; changelog | No trial is made on a link with under four viewers, or for under an eighth of its wire. | Shape a wire silently, under lossy, far and weak paths. | **broken**: F-5, N-check-7, N-meter-9, N-meter-14, N-meter-15, N-meter-17, N-meter-18. Held in a drill of sags |
| P133 | A phone that reaches more than four links returns to a good path that has failed for a moment. | changelog; protocol "Path" |  | Pause and kill the strong link of such a phone. | held, in a drill of 12 fans |
| P134 | A replay that has expired ends its viewings, and a stolen link cannot go on serving it. No old expiry ends a replay that the origins hold again. | changelog; protocol "What a phone believes" | With no origin in reach, the viewing waits, or a stolen link can serve it. **W** Of two origins that are apart, one can end it though the other holds it. | The night `Expiries`; `go test ./internal/core/phone -run Expir`. | held. A tap after the expiry says `Missing`, and does not end |
| P135 | A fan who has waited for a place starts where a tap would, and does not stall again at once. | changelog |  | The night `WaitingFans`. | held |
| P136 | What a phone shows one link of its ticket opens no other, on a path or by HLS. So a stolen link cannot pose as the fan there. | protocol "Tickets"; threat-model; changelog | Not for a fan whose stock player has shown the stolen link its key, or one who took the page or the list of links from it. | The night `StolenTickets`. | held for the Go client; mended for stock players, and not checked again |
| P137 | A ticket that lacks its secret still plays. One that lacks its key is refused. | operating "Tickets"; changelog | Tickets of v0.3.0 have no key. | The nights `Versions` and `OwnTickets`. | changed, and not checked again |
| P138 | Where a hypervisor counts restores, a controller whose machine is put back exits, and comes back as after a restart of the machine. | controllers "Coming back"; changelog | It needs `/dev/vmclock0`, and has been tested only with a file in its place. | The night `CountedRestores`. | held, with such a file. No machine was put back |
| P139 | A link lists a camera's date as `provisional` until it is final. Meanwhile the page changes neither to nor from those pictures, and the desk leaves them out. | video-in "Dates"; players; changelog | If the camera drops again within the 8 s, the change is made as for a feed with no dates. | The night `FinalDates`; `make page`. | held, for the list and the page |
| P140 | A cut over more drops than 16 dates can tell is refused, or lacks that camera's angle and says so. | video-in "Dates"; changelog |  | The night `ManyDrops`. | held in part: long cuts had the right dates, and none was refused |
| P141 | One or two phones that stall on purpose cannot hide the sag of a wire. | sending "What is measured"; changelog | **W** Not if they and the very weak paths are half of those compared (sending). | `go test ./internal/core/link/meter -run Sag`. | **broken**: N-meter-17. Not checked on real processes |
| P142 | A phone that reaches more than four links gives up a path only once the other link has answered. Until then the fifth path is dealt nothing. | protocol "Path"; changelog | A weak spare that answers is tried once (README). | Drill fans with four weak paths, and a strong one that dies or alters bytes. | held in part: in a drill of 12 such fans none had a steady wait or fell two rungs under fair |
| P143 | On a machine that always wakes it a little late, a link recovers as fast after a later overload as after the first. | sending "Overload"; changelog | Not if that comes before its phones have been back at their rungs for 4 s (README). | The night `RepeatedOverloads`. | **broken**: N-supply-12. Held for overloads 25 s apart |

## The tests that guard what the documents promise

| Where | Promise | Guarded by |
|---|---|---|
| [controllers](../docs/controllers.md) | Another leads when the leader is killed, paused or stopped. | `TestAnotherLeadsWhenTheLeaderIsKilledPausedOrStopped` |
| | Or when it is cut from its peers or its links. | `TestWhenAStandbyClaims`; with real cuts, only drills |
| | Or when it is short of processor time, and controllers that all are do not take turns. | `TestAnotherLeadsWhenTheLeaderIsShortOfProcessorTime`, `TestWhoLeadsWhenControllersAreTired`, `TestControllersThatAreEquallyTiredDoNotTakeTurnsForEver` |
| | It does so before grants expire. | `TestAFailoverEndsBeforeTheGrantsDo`, in `make faults`. `TestReplicasDoNotWaitOnConnectionsThatWereCut` guards the one known cause of a slow one, and on some kernels runs only as root. `BenchmarkFailover` and a drill's `plan_gap_max_s` measure it. |
| | A replica with an old or empty disk catches up before it votes. **[One kind of snapshot](bugs/N-controllers-8-snapshot-loses-plans.md) passes for a good disk.** | `TestNoReplicaStartsWithoutThePlan`, `TestAReplicaKnowsThatAnothersDiskIsOld`, `TestADamagedDiskCountsAsEmpty`, `TestBugNoRollbackBehindAHiddenNoteLosesAnEntry`, and those of promise 3 |
| | A majority of good disks resumes by itself, after any order of restarts of their processes. All must answer after a restart of their machines, a step of a wall clock since that replica last committed, or a stop of every one of them for over 10 s. | `TestRandomFaults`, and the tests in `kept_disks_test.go` |
| | Controllers that must wait say for what, and an operator can overrule them. | `TestControllersSayWhatTheyWaitForAndAnOperatorCanOverruleThem` |
| | A full, slow, hung or damaged disk costs one replica. | `TestAFullDiskCostsOneReplica`, `TestASlowDiskCostsOneReplica`, `TestBugTwoGoodControllersGoOnBesideOneWhoseDiskHangs`, `TestBugNoFlippedBitIsBelieved` |
| | A link cannot overrule a sealed report, and one with no seal counts only for the link that brought it. | `TestALinkCannotOverruleAnothersReport`, `TestAReportWithNoSealCountsOnlyForTheLinkThatBroughtIt`, `TestAPlayerMayTurnToAnotherLink` |
| | With every controller running, planning resumes above the links' epoch whatever the disks hold, and a loss is reported. | `TestFoundingAgainStartsAboveTheLinks` |
| [protocol](../docs/protocol.md) | No clocks are compared, and delay only shortens a grant. | `simulation`, `TestAClockNeverRunsAheadOfItsPeer`, `TestAStopWhileALinkReadsMakesNoGrantYounger`; the witness. `TestStepsOfTheWallClocksStopNoPlansAndLoseNothing` steps those of running controllers, and no test steps a running link's or origin's. |
| | A tap needs no controller. | The phone's trace `tap`; the witness |
| | A greeting alone brings video, and a tap takes one round trip. | `TestTheGreetingAloneBringsVideoOrAReason`, `TestRoundTripsFromATapToItsFirstPart`, `TestATapIsForTheFeedsCurrentTake` |
| | The newest subscription replaces all others, and sending it twice does no harm. | `TestTheNewestSubscriptionReplacesAllOthers`, `TestASubscriptionThatIsSentTwiceDoesNoHarm`; the witness |
| | A part is pushed as soon as it is filmed, and can be checked alone. | `TestALivePartIsPushedAsSoonAsItIsFilmed`, `TestEachPartIsCheckedAloneAndAllAddUpToTheSegment` |
| | A part continues the one before, also for a stock player that leaves a link in mid-segment and returns. | `TestBugAPhoneNeverJoinsThePartsOfTwoContents`, `TestBugALinkNeverJoinsThePartsOfTwoContents`, `TestBugAStockPlayerIsNeverSentPartsOfTwoContents`, `TestBugAStockPlayerGetsTheRestOfASegmentOnlyFromTheLinkOfItsLastFirstPart` |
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
| | An origin or relaying link that is slow or short of processor time is passed by. | `TestHowLongAParentIsWaitedFor`, `TestAParentThatSaysItIsWorkingCannotStretchASegment`, `TestBugALinkThatRelaysSlowlyStallsNoFanOfTheOthers` |
| | Links recover after the origins have fallen behind, and go back to the tree. | `TestOriginsThatAreSlowAreNotAskedByEveryLink`, `TestBugSixtyLinksRecoverFromAnyFaultOfTheOrigins`; `make supply` |
| | Fans leave a link that has lost the origins, or whose backhaul is slow. | `TestBugFansPlayOnBesideALinkThatHasLostTheOrigins`, `TestBugFansPlayOnBesideALinkWhoseBackhaulIsSlow` |
| | A link keeps only parts that an origin signed, and loses none with a source. | `TestWhateverAParentSendsALinkGetsTheSignedBytes`, `TestLosingAnOriginOrAParentInMidSegmentLosesNoPart` |
| | An origin's load is flat as links are added. | `TestEveryLinkReachesTheOriginsAndTheirLoadIsFlat` |
| [video in](../docs/video-in.md) | A confirmed replay survives a power cut, and a damaged one is copied again. | `TestWhatWasConfirmedSurvivesAPowerCut`, `TestBytesThatRotOnDiskAreCopiedAgain` |
| | Nothing confirmed is lost, nothing withdrawn comes back, and no name has two contents, whatever the order of crashes, cuts, clock jumps and bad disks. | `lab/sim/origins` |
| | Each angle keeps all that its camera filmed of the play, and the answer says exactly what it lacks. A cut with no end runs up to now. | `TestBugACutKeepsAllThatWasFilmedAndSaysExactlyWhatItLacks`, `TestBugNowMeansNow`, `TestBugACutOverAnEncodersRestartSaysWhatItLacks`, `TestBugACutThatGivesUpOnADateSaysSo` |
| | A cut is made once, however often it is repeated, or is refused in words. | `TestBugEachPressOfCutMakesOneReplay`, `TestBugARepeatedCutGetsItsFirstAnswerThoughTheFootageIsGone`, `TestBugACutThatOriginsMadeApartIsShownOnceAndWithdrawnOnce` |
| | Every angle covers the marks, is on disk when the cut is confirmed, and goes with its lead. | `TestEveryAngleCoversTheMarksWhereverItsKeyFramesAre`, `TestBugACutWaitsForTheCamerasThatAreOnTheAir`, `TestEveryAngleOfAConfirmedCutSurvivesAPowerCut`, `TestAReplayAndItsAnglesCountAsOneAndExpireTogether`. `lab/sim/origins` also cuts angles amid its random faults. |
| | A restarted encoder is a new take, and fans follow it. | `TestAnEncoderThatNumbersAgainIsANewTake`, `TestALiveViewingFollowsARestartOnce` |
| | A settled name stands for one replay, and a withdrawal lasts. | `TestTwoCutsAtOnceNeverShareAName`, `TestAWithdrawalOutlastsTheOnlyOriginThatHeardIt` |
| | Replays expire in the order made, whatever the wall clock says. | `TestReplaysExpireInTheOrderMadeWhateverTheClockSays`, `lab/sim/origins`. Neither uses real files. |
| | An origin keeps within `window_mb` and `replays_mb`. | `TestMemoryAndDiskAreBoundedInBytes`, `TestBugTheWindowKeepsWithinWindowMBThoughSegmentsAreLarge`, `TestBugAnOriginWhoseDiskHangsKeepsWithinItsMemory`, `TestUnfinishedReplaysAreBoundedAndPushOutNothing` |
| | The later of two encoders keeps the feed, and a replay with no good copy is not listed. | `TestTheLaterOfTwoEncodersKeepsTheFeedWhenEveryOriginRestarts`, `TestAReplayWithNoGoodCopyIsBrokenUntilOneReturns` |
| | A camera may drop and return, a stranger cannot push, and a bad segment stops no feed. | `TestAPushedFeedReachesAViewerAlsoAfterItsCameraDropsAndReturns`, `TestBadSegmentsAreRefusedAndTheFeedGoesOn` |
| [operating](../docs/operating.md) | Nodes restart in turn, keys are replaced, and links are added and drained, while fans play. | `TestANightInAnInstalledVenue`; at real rates, `make restart` |
| | The status, the console and the fan page say what is true in a fault, or that they do not know. | `TestBugTheVerdictIsTrueInAFault`, `TestBugBothPagesTellTheTruthInAFault`, `TestBugThePageSaysWhereInTimeItIs` |
| | The roots are replaced during a match, and the old ones then open nothing. | The same; `TestRootsAreReplacedOneNodeAtATime`, `TestNothingThatARetiredKeySignedStaysHeld` |
| | A bad reload is ignored. | `TestABadReloadChangesNothing` |
| | Under overload those who watch go on, and newcomers wait. **A [lack of processor time](bugs/f-o-overload.md) first stalls nearly every fan once, and [a severe one](bugs/n-supply-3-hardly-any-processor-time.md) goes on doing so.** | `TestOverloadSparesThoseWatchingAndThoseElsewhere`, `TestANewcomerIsToldToWaitAndStartsOnceThereIsRoom` |
| [players](../docs/players.md) | The page keeps the five promises, as far as the Go client does; a stock player all but the fifth. | `TestAnEvening`, `TestThePageAmidFaults`, and `npm test` against the Go phone |
| [threat model](../docs/threat-model.md) | Each defence in its table. | The tests that it names |
| [drill](../docs/drill.md) | It leaves no process behind. | `TestDrillLeavesNoProcessBehind` |
| | Phones get the scenario's delay, jitter and loss. | `TestAPhoneGetsTheRoundTripAndTheJitter`, `TestAPhoneGetsTheLossEachWay` |
