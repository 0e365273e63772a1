# The bugs, by id

Each file says how the bug showed, what caused it, how it was mended or what was tried, what that cost, and which tests show it.
Those that are open, wholly or in part, are in [the README's known issues](../README.md#known-issues).

## Lost data and wrong answers

| Id | What happened | State |
|---|---|---|
| [D1](bug-d1-old-disk.md) | One old disk lost acknowledged plans and a drain while another controller was away | Mended |
| [D2](bug-d2-flipped-bit.md) | One flipped bit on one disk spread to all controllers | Mended |
| [D3](bug-d3-cut-venue-file.md) | A venue file that was cut short destroyed confirmed replays | Mended |
| [D4](bug-d4-late-drain.md) | A confirmed undo was overwritten by an earlier try of the drain | Mended |
| [D5](bug-d5-short-angles.md) | Confirmed angles lacked the end of the play, with no warning | Mended |
| [D6](bug-d6-saved-but-refused.md) | A cut was reported as not saved, though one origin had saved it | Mended |
| [D7](bug-d7-withdrawn-footage.md) | A withdrawn camera's footage came back, and links did not sync their withdrawals | Mended |
| [D8](bug-d8-two-players-one-ticket.md) | Two stock players on one ticket got the parts of one segment at two rungs | Mended |
| [D9](bug-d9-link-joins-two-contents.md) | A link joined the parts of two contents into one segment | **Open** |
| [D9](bug-d9-phone-joins-two-contents.md) | A phone joined the parts of two contents into one segment | **Open** |
| [D10](bug-d10-page-drops-segments.md) | The page dropped whole segments of a replay | Mended |
| [D11](bug-d11-stale-drains.md) | A controller's status gave wrong drains after a restart, a cut or a pause | Mended |
| [D12](bug-d12-clock-put-back.md) | One old disk outranked two good ones after the clocks had been put back | Mended |
| [D13](bug-d13-grants-above-the-declaration.md) | Phones held grants of 16,000 kbit/s on a link that declared 4,875 | Mended |
| [D14](bug-d14-queued-past-the-plan.md) | A link began a segment above the lowest rung after its plan had expired | Mended |
| [D14](bug-d14-sleeping-phone.md) | A grant lasted 3.6 s on a phone that had slept | Mended |
| [D15](bug-d15-camera-dates.md) | A camera whose sound stopped was dated half a second late | Mended |
| [D15](bug-d15-showing.md) | Showing and Pause were 1.8 s ahead of the screen before a short segment | Mended |
| [D16](bug-d16-edge-of-the-window.md) | A cut at the window's edge failed, or lost an angle | Mended |
| [D17](bug-d17-read-only-disk-and-bad-sector.md) | Saved replays did not play from a read-only disk, and a file on a bad sector was never replaced | Mended |
| [D18](bug-d18-earlier-ladder.md) | After the ladder had changed, a settled name went to a second replay, and old files never expired | Mended |
| [D19](bug-d19-failed-init.md) | A failed `init --new-roots` replaced the roots, and the next locked the operator out | Mended |
| [D20](bug-d20-key-frame-mark.md) | Whole segments from ffmpeg lost the mark of their key frame | Mended |
| [D21](bug-d21-angle-expires-alone.md) | While its lead's file was unreadable, an angle expired alone | Mended |
| [D22](bug-d22-links-forget.md) | A loss went unreported if the links restarted too, and adding controllers raised a false alert | Mended |
| [D23](bug-d23-mended-replay-hidden.md) | A link that reconnected to a cut-off origin hid a replay that the other had mended | Mended |

## Crashes and hangs

| Id | What happened | State |
|---|---|---|
| [H1](bug-h1-stampede-at-the-origins.md) | A 2 s stop of the origins blacked out the hall | Mended |
| [H2](bug-h2-slow-parent.md) | A slow relay that answered its probes was never left | Mended |
| [H3](bug-h3-viewings-end.md) | Every live viewing ended for good when both origins restarted | Mended |
| [H4](bug-h4-link-without-supply.md) | A link that had lost the origins stayed in the plan | Mended |
| [H5](bug-h5-hung-disk.md) | One hung disk and one routine restart stopped all plans | Mended |
| [H6](bug-h6-removed-controller.md) | Removing or renaming a controller crashed the others at every start | Mended |
| [H7](bug-h7-malformed-boxes.md) | A malformed part of 24 bytes made both origins loop and grow without end | Mended |
| [H8](bug-h8-lost-footage.md) | A rewound fan froze for 10 to 54 s at footage that the origins had lost | Mended |
| [H9](bug-h9-hung-origin-disk.md) | An origin's hung disk took it past its memory, stalled replays and stopped live video | Mended |
| [H10](bug-h10-playlist-fails-at-a-new-take.md) | Ffmpeg exited when an encoder restarted, and a playlist's numbers could go back | Mended |
| [H11](bug-h11-stock-player-left-hanging.md) | A stock player hung for 6 s when the controllers went, and an overloaded link refused it | Mended |
| [H12](bug-h12-links-leak-paths.md) | Links kept phones that had left, and paths that had closed | Mended |
| [H13](bug-h13-page-stops.md) | The page stopped after a decoder error, hung on a withdrawn angle, and took video while hidden | Mended |
| [H13](bug-h13-seek-to-the-end.md) | A seek to a replay's end never ended | Mended |
| [H14](bug-h14-gateway-numbers-and-names.md) | The gateway's numbers went back after a pause, and it found no feed by its full name | Mended |
| [H15](bug-h15-far-behind.md) | An encoder that was away for 1 s cost 3.7 s, and a phone that had been stopped stayed far behind | Mended |
| [H16](bug-h16-venues-that-cannot-run.md) | A link hung on the fan page after a reload, and `init` accepted venues that cannot run | Mended |
| [H17](bug-h17-window-and-abandoned-upload.md) | `window_mb` counted nominal sizes, and an abandoned upload stayed listed | Mended |
| [H18](bug-h18-vlc-and-webkit.md) | VLC loses a second at each change of rung, and WebKitGTK waited for a tap after an underrun | **Open** |

## Security

| Id | What happened | State |
|---|---|---|
| [S1](bug-s1-tiny-fields.md) | A stranger with no ticket took a link from 29 to 607 MB | Mended |
| [S2](bug-s2-empty-keys.md) | An empty password file signed anyone in | Mended |
| [S3](bug-s3-free-headers.md) | One ticket took half a link with pieces that had no video | Mended |
| [S4](bug-s4-stolen-links-fetches.md) | One stolen link hung the origins and other links, and filled their memory | Mended |
| [S5](bug-s5-thief-stays.md) | A thief could not be put out | Mended |
| [S6](bug-s6-lying-link.md) | One lying link stopped every tap and seek of a phone that had an honest link | Mended |
| [S7](bug-s7-old-footage.md) | A liar showed old footage as live without end, served a withdrawn replay, or ended a viewing | Mended |
| [S8](bug-s8-bad-signatures.md) | One frame of bad signatures froze the page for 12 s | Mended |
| [S9](bug-s9-idle-connections.md) | Idle connections locked out the console, the metrics and cameras | Mended |
| [S10](bug-s10-old-ticket-any-host.md) | A path outlasted its ticket, and the gateway answered any host | Mended |
| [S11](bug-s11-hostile-drill.md) | `make hostile` failed at full size, and could not say whose fault that was | Mended |
| [S12](bug-s12-claimed-slow-motion.md) | A phone that claimed slow motion could burst and fetch by two rungs more | Mended |
| [S12](bug-s12-keys-folder-and-ticket-key.md) | The keys' folder was not ignored, and tickets were signed that no link would take | Mended |

## Promise 5 on honest evenings

| Id | What happened | State |
|---|---|---|
| [F-1](bug-f-1-small-link.md) | A small link never said that it was busy | Mended |
| [F-2](bug-f-2-weak-phones-jam.md) | Weak phones made an idle link say that it was jammed | Mended |
| [F-3](bug-f-3-fast-path-full-link.md) | A phone counts on a fast path to a full link | **Open** |
| [F-4](bug-f-4-weak-path-believed-fast.md) | A weak path was believed to be fast | **Open** |
| [F-5](bug-f-5-jitter.md) | Jitter was taken for a slow wire | **Open** |
| [F-6](bug-f-6-long-round-trip.md) | A path with a round trip of over 250 ms never connected | Mended |
| [F-7](bug-f-7-phone-unsettles-itself.md) | A phone unsettles itself | **Open** |
| [F-8](bug-f-8-estimate-stays-low.md) | A path's estimate stays too low | **Open** |
| [F-9](bug-f-9-heavy-scene.md) | A fan stalls where one rung under fair does not fit | **Open** |
| [F-A](bug-f-a-standing-crowd.md) | A crowd that stood up was taken for a slow wire | Mended |
| [F-B](bug-f-b-wire-stays-slow.md) | A wire that stayed slow was declared fast again | **Open** |
| [F-C](bug-f-c-thin-paths.md) | Phones that need all their weak paths fall two rungs under | **Open** |
| [F-O](bug-f-o-overload.md) | Fans who are told to wait make the others stall | **Open** |

## Found while those were mended and checked

| Id | What happened | State |
|---|---|---|
| [N-check-1](bug-n-check-1-live-viewing-stays-behind.md) | A live viewing stays 7 s behind the camera after an outage | **Open** |
| [N-check-2](bug-n-check-2-healed-link-turns-players-away.md) | A link whose backhaul was well again turned stock players away for up to a minute | Mended |
| [N-check-3](bug-n-check-3-origin-beside-a-hung-peer.md) | An origin that starts beside a hung peer takes over a second to carry live video | **Open** |
| [N-controllers-1](bug-n-controllers-1-proof-left-behind.md) | A proof that was left behind vouched for a backup | Mended |
| [N-controllers-2](bug-n-controllers-2-volume-snapshot.md) | A proof that was left behind vouches for a snapshot of the volume | **Open** |
| [N-deploy-1](bug-n-deploy-1-raced-phones.md) | The night in an installed venue failed now and then, on stalls in its first seconds | Mended |
| [N-meter-1](bug-n-meter-1-wire-slow-from-the-start.md) | A slow wire that filled little by little was never seen | Mended |
| [N-meter-2](bug-n-meter-2-slow-wire-far-paths.md) | A wire that is slow from the start is still seen late, or never, where paths are far | **Open** |
| [N-meter-3](bug-n-meter-3-liar-on-a-small-link.md) | On a busy link with under 12 viewers, one lying phone lowers its neighbours' ceiling | **Open** |
| [N-meter-4](bug-n-meter-4-one-phone-outvotes.md) | One phone can still outvote the probes of neighbours who rest seldom | **Open** |
| [N-origins-1](bug-n-origins-1-late-file-forgotten.md) | A confirmed replay whose file was read late did not play until the next restart | Mended |
| [N-phone-1](bug-n-phone-1-empty-probe.md) | A path that had been wrong once stayed down for good at a segment that ends short | Mended |
| [N-phone-2](bug-n-phone-2-old-footage-in-a-break.md) | A stolen link filled a camera's break with old footage | Mended |
| [N-phone-3](bug-n-phone-3-old-expiry.md) | A stolen link stopped every tap on a replay that had once expired | Mended |
| [N-phone-4](bug-n-phone-4-lost-replay.md) | The Go client and the gateway waited without a word for a replay that the origins had lost | Mended |
| [N-phone-5](bug-n-phone-5-first-segment.md) | A stolen link that answers a tap first can start it with old footage | **Open** |
| [N-phone-6](bug-n-phone-6-old-rival.md) | After the origins had restarted in turn, an old take outranked the camera's | Mended |
| [N-phone-7](bug-n-phone-7-clocks-set-back.md) | After the origins lose everything with their clocks set back, a stolen link can keep a phone from the camera | **Open** |
| [N-phone-8](bug-n-phone-8-one-link-holds-the-name.md) | One link can keep a feed's name from passing to a take of a lower order | **Open** |
| [N-phone-9](bug-n-phone-9-expired-replay-served.md) | A stolen link can go on serving a replay that has expired | **Open** |
| [N-phone-10](bug-n-phone-10-old-footage-goes-on.md) | Old footage that begins while no honest link answers goes on when one is back | **Open** |
| [N-phone-11](bug-n-phone-11-gateway-holds-a-lost-replay.md) | A player that kept asking held the gateway to a lost replay | Mended |
| [N-phone-12](bug-n-phone-12-statement-in-a-reused-buffer.md) | The Go client read a statement from a buffer that another message had taken | Mended |
| [N-players-1](bug-n-players-1-statuses-repeat.md) | A link whose declaration rises again sends every phone 20 statuses a second | **Open** |
| [N-supply-1](bug-n-supply-1-slow-link-tries-again.md) | A fan beside a link whose backhaul stayed slow could stall for over a second | Mended |
| [N-venue-1](bug-n-venue-1-edited-and-cut.md) | `init` takes a venue file that was edited and then cut short | **Open** |
| [N-venue-2](bug-n-venue-2-older-file-cut.md) | A node's file of v0.3.0 loads though its last lines are cut off | **Open** |
