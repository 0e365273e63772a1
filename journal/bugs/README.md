# The bugs, by id

Each file says how the bug showed, what caused it, how it was mended or what was tried, what that cost, and which tests show it.
Those that are open, wholly or in part, are in [the known issues](../../docs/known-issues.md).

## The open bugs and their tests

N-check-17's test runs only in `make test-install`. N-link-18's shows the lost disk, and not the one-way cut.

| Id | Marked test |
|---|---|
| F-4 | [`TestVeryWeakPathsAreNotHandedSecondsOfBytes`](../../lab/sim/service/bug_open_test.go) |
| F-5 | [`TestASmallLinkUnderJitterSeesItsWireSag`](../../lab/sim/service/bug_open_test.go) |
| F-B | [`TestWeakPhonesKeepTheirShareOfASlowWire`](../../lab/sim/service/bug_open_test.go) |
| F-C | [`TestPhonesThatNeedAllTheirWeakPathsStayFair`](../../lab/sim/service/bug_open_test.go) |
| H19 | [`TestHlsJSPlaysThroughAHandoverWithLittleInHand`](../../lab/fans/steering_test.go) |
| N-camera-8 | [`TestAPassedThroughPictureThatIsTheFirstInTwoPESIsWhole`](../../internal/camera/tracks/coded_test.go) |
| N-camera-9 | [`TestPartsOfOneFrameShowNoneInTheNextSegment`](../../internal/camera/passthrough/passthrough_test.go) |
| N-camera-10 | [`TestAACThatListsItsCentreKeepsItInMPEGTSByRTP`](../../internal/camera/sound_test.go) |
| N-chance-1 | [`TestTheFirstTrialOfAWeakSpareDoesNotStallAFan`](../../lab/sim/service/bug_paths_test.go) |
| N-chance-2 | [`TestFansWhoseLinkHangsJustBeforeASegmentStallForUnderASecond`](../../lab/sim/service/bug_open_test.go) |
| N-chance-3 | [`TestHostilePhonesAtGuestsDoNotMakeFansWait`](../../lab/sim/guest_test.go) |
| N-check-7 | [`TestAFanWhoNeedsASlowWireStaysFairInAnOrdinaryHall`](../../lab/sim/service/bug_open_test.go) |
| N-check-9 | [`TestFansOnVeryFarPathsDoNotWait`](../../lab/sim/service/bug_open_test.go) |
| N-check-14 | [`TestEveryFastTapBesideADeadLinkTakesOnlyOneMoreRoundTrip`](../../internal/core/phone/bug_taps_test.go) |
| N-check-17 | [`TestFansWhoFillANewVenueAtOnceDoNotStall`](../../lab/install/install_test.go) |
| N-check-20 | [`TestUnlocatedPhonesGetTheirFairRungs`](../../lab/sim/service/unlocated_test.go) |
| N-desk-14 | [`TestAControllerThatIsCutOffTakesNoSessionThatHasEndedSince`](../../internal/controller/console/sessions_test.go) |
| N-doors-10 | [`TestAHolderThatMakesItsOwnProofsHasOneShareOfALink`](../../internal/trust/stock_test.go) |
| N-link-2 | [`TestFansOutlastARunOfOtherTrafficOnARadioThatIsNearlyFullAtTheLowestRung`](../../lab/sim/service/radio_test.go) |
| N-link-3 | [`TestAWeakPhoneOnAnEmptyRadioStaysFairBesideOtherTraffic`](../../lab/sim/service/radio_test.go) |
| N-link-4 | [`TestManyFansWhoFadeTogetherLeaveTheOthersFair`](../../lab/sim/service/radio_test.go) |
| N-link-5 | [`TestNoGatheringPutsAWatcherTwoRungsUnderFair`](../../lab/sim/service/gathering_test.go) |
| N-link-10 | [`TestWatchersOfTwoOverfullLinksKeepTheirPlacesWhenAnEdgeDiesWithNoControllers`](../../lab/sim/seniority_test.go) |
| N-link-16 | [`TestNoOutageOfTheVideoCostsAWatcherOfTwoLinksItsPlace`](../../lab/sim/seniority_test.go) |
| N-link-18 | [`TestASenderThatLosesItsDiskWithNoPlansStillLeavesRoomForThoseWhoLeft`](../../internal/core/link/passes_restart_test.go) |
| N-link-30 | [`TestWatchersOfTwoFullLinksSoonPlaySmoothlyAgain`](../../lab/sim/bug_full_links_test.go) |
| N-meter-5 | [`TestStrongPathsAreUsedInFullUnderLongJitter`](../../lab/sim/service/bug_open_test.go) |
| N-meter-9 | [`TestWeakPathsDoNotMakeARestartedLinkSeemSlow`](../../lab/sim/service/bug_open_test.go) |
| N-meter-14 | [`TestTrialsOfAWholeWireCostFadedFansNoRung`](../../lab/sim/service/bug_open_test.go) |
| N-meter-15 | [`TestAWholeWireIsNotUnderratedWhileEveryPathCrawls`](../../internal/core/link/pathrate/bug_trial_test.go) |
| N-meter-17 | [`TestOnePhoneBesideManyWeakPathsCannotHideASag`](../../internal/core/link/pathrate/bug_trial_test.go) |
| N-meter-18 | [`TestATwelfthOfThePhonesCannotSwayATrialOfFadedPaths`](../../internal/core/link/pathrate/bug_trial_test.go) |
| N-meter-22 | [`TestNoFanOnASlowPathClimbsIntoAWait`](../../lab/sim/service/path_test.go) |
| N-meter-23 | [`TestNoHandoverMisleadsTheMeterOfASlowWire`](../../lab/sim/move_test.go) |
| N-origins-11 | [`TestTheBaseIsOnTimeWhenOriginsSuddenlyHaveTimeForLittleElse`](../../internal/ingest/shed_test.go) |
| N-phone-20 | [`TestFansWhoNeedSeveralCrawlingPathsDoNotWait`](../../lab/sim/service/bug_open_test.go) |
| N-phone-32 | [`TestARescueByAnUnmeasuredPathDoesNotIdleTheMainOne`](../../internal/core/phone/bug_rescue_test.go) |
| N-phone-34 | [`TestFansOnWeakPathsShedNoMoreThanTheyMust`](../../lab/sim/service/bug_open_test.go) |
| N-phone-63 | [`TestAWeakSpareStallsNoFanOnAnyNetwork`](../../lab/sim/service/bug_paths_test.go) |
| N-phone-73 | [`TestFansOnSmallFullLinksDoNotAllBeginAgainInAHeavyScene`](../../lab/sim/service/bug_wild_test.go) |
| N-phone-100 | [`TestAChangeOfEncoderShowsNothingTwice`](../../internal/core/phone/bug_standby_test.go) |
| N-plan-2 | [`TestAPathThatHasHealedIsSoonUsedAgainUnderJitter`](../../lab/sim/service/bug_open_test.go) |
| N-plan-10 | [`TestWeakPathsAreNotReadTooHighUnderLongJitter`](../../lab/sim/service/bug_open_test.go) |
| N-plan-14 | [`TestFansAreFairTenSecondsAfterABlackout`](../../lab/sim/service/bug_paths_test.go) |
| N-plan-17 | [`TestViewersWhomAnotherLinkHoldsBackLowerNobodysFloor`](../../internal/core/solver/bug_floor_test.go) |
| N-rights-2 | [`TestARestartedOriginTakesPicturesFromAfterACutoff`](../../internal/core/catalog/withdrawn_camera_test.go) |
| N-players-5 | [`TestWebKitGTKPlaysOnAfterAnUnderrunOnFullCores`](../../lab/demo/players_test.go) |
| N-players-9 | [`TestWebKitGTKPlaysOnAfterItsFirstPicture`](../../lab/demo/players_test.go) |
| N-players-15 | [`TestASegmentThatIsWithdrawnBeforeItIsReadEndsBetweenTwoParts`](../../internal/edge/half_part_test.go) |
| N-shards-1 | [`TestSeveralSendersStallNoMoreFansThanOneWhenTheirWireSlows`](../../lab/sim/bug_full_links_test.go) |
| N-supply-3 | [`TestSomeFansPlayOnLinksWithHardlyAnyProcessorTime`](../../lab/sim/bug_squeeze_test.go) |
| N-supply-10 | [`TestASqueezedHallKeepsItsLeaderAndAnEighthOfItsFansOnEveryNetwork`](../../lab/sim/bug_squeeze_test.go) |
| N-supply-13 | [`TestAnEdgeThatHangsWhileItIsSwampedStallsNobodyForLong`](../../lab/sim/bug_squeeze_test.go) |
| N-tracks-1 | [`TestHlsJSShowsLiveCaptionsInStep`](../../lab/demo/commentary_test.go) |
| N-trust-3 | [`TestAnEdgeThatSpeaksFirstTakesNoStockPlayerFromItsLink`](../../internal/core/controller/intake/open_bugs_test.go) |
| N-trust-4 | [`TestOriginsSignWhichReplayAnAngleIsOf`](../../internal/core/media/open_bugs_test.go) |
| N-trust-5 | [`TestAnEdgeThatHearsOnlyOtherEdgesAdmitsNoRevokedTicket`](../../lab/fans/missed_revocation_test.go) |
| N-trust-6 | [`TestATicketThatIsGrantedElsewhereRunsNoSecondScreen`](../../internal/core/link/shared_ticket_test.go) |
| N-trust-8 | [`TestAStockPlayersAddressDoesNotStandForItsFansPhone`](../../internal/trust/open_bugs_test.go) |
| T16-3 | [`TestGuestsOnAnOverfullRadioStallNoWatcher`](../../lab/sim/guest_test.go) |
| T34-2 | [`TestAPlayerOnASingleRungIsToldOfOtherEdges`](../../internal/edge/hlsserver/one_rung_test.go) |
| T42-1 | [`TestWatchersWhoWereNotHeardOutlastAChangeOfLeader`](../../internal/core/solver/absence_test.go) |
| T52-1 | [`TestNoWatcherOfAnOverfullWireStallsOnAnyNetworkWhenItsSenderIsCutOff`](../../lab/sim/bug_full_links_test.go) |
| T59-3 | [`TestTwoProcessesOfOneEdgeKeepTheirConnections`](../../internal/net/relay/server_test.go) |

## How often promise 5 breaks

| Runs | That broke it |
|---|---|
| Simulated, random Wi-Fi | [7 of the last 93](../who-gives-way.md), before that [13 of 200](../borrowed-airtime.md#new-seeds), and 13 of 100 in v0.5.3 |
| Simulated, busy Wi-Fi | [8 of 16](../runs-on-sparse-radios.md#new-seeds) |
| Simulated, extreme wired venues | [8 of 150](../promise-5-at-v0.5.3.md) |
| Simulated, ordinary wired venues | [0 of 222](../borrowed-airtime.md#new-seeds) |
| Drilled, the full hall on edges | [1 of the last 3](../figures-of-v0.6.0.md#match-night-on-wires), whose host withheld six cores |
| Drilled, the full hall on Wi-Fi | [3 of the last 3](../figures-of-v0.6.0.md#match-night-on-wi-fi), on machines that fell behind at times |
| Drilled, two rooms, and the full hall 1 s behind the camera | [1 of 1 each](../figures-of-v0.6.0.md#harder-evenings) |
| Drilled on separate machines, with two rooms | [1 of 1](../real-servers.md#3-the-race-meeting) |
| Drilled, small halls on Wi-Fi | [1 of the last 3](../main-job.md#the-runs-for-v050), in which the machine fell behind, and [2 of 3](../drill-edges-and-radios.md) before |
| Drilled, with a process for each link | [One match night, and 3 of 12 ordinary evenings](../cost-of-the-mends.md) |

Most of the drills' breaches were not traced, and have no test. Nor have three of [the check of v0.5.2](../check-of-v0.5.2.md).

| Bug | How often, in the hall of its test |
|---|---|
| N-link-5 | About one evening in 25 |
| N-link-16 | About one in 20 |
| N-phone-63 | About one in 100 |
| N-chance-1 | One in ten in the worst such hall, and 1 to 3 in 100 in others |
| N-supply-10 | About one in 80 severe overloads |
| N-tracks-1 | One run of seven |

## Lost data and wrong answers

| Id | What happened | State |
|---|---|---|
| [D1](d1-old-disk.md) | One old disk lost acknowledged plans and a drain while another controller was away | Mended |
| [N-link-1](n-link-1-guests-beside-the-sender.md) | Edges that were not a link's sender sent beside its whole budget | Mended. A full partition is [a limit](../bytes-beyond-a-partition.md). A one-way cut and a lost disk are **open**, as N-link-18 |
| [D2](d2-flipped-bit.md) | One flipped bit on one disk spread to all controllers | Mended |
| [D3](d3-cut-venue-file.md) | A venue file that was cut short destroyed confirmed replays | Mended |
| [Revocations](late-try-of-a-revocation.md) | A late try undid a confirmed revocation | Mended |
| [etcd](a-new-etcd-began-empty.md) | A new etcd or prefix began empty, and made two leaders | Mended |
| [Read errors](controller-took-a-read-error-for-empty.md) | A controller took a read error for an empty disk | Mended |
| [Clocks](old-disk-outranked-a-majority.md) | An old disk outranked a majority, if the clocks had gone back | Mended |
| [T35-1](T35-1-seal-key-ended-the-proof.md) | A new seal key ended a controller's proof | Mended |
| [D4](d4-late-drain.md) | A confirmed undo was overwritten by an earlier try of the drain | Mended |
| [D5](d5-short-angles.md) | Confirmed angles lacked the end of the play, with no warning | Mended |
| [D6](d6-saved-but-refused.md) | A cut was reported as not saved, though one origin had saved it | Mended |
| [D7](d7-withdrawn-footage.md) | A withdrawn camera's footage came back, and links did not sync their withdrawals | Mended |
| [D8](d8-two-players-one-ticket.md) | Two stock players on one ticket got the parts of one segment at two rungs | Mended |
| [D9](d9-link-joins-two-contents.md) | A link joined the parts of two contents into one segment | Mended |
| [D9](d9-phone-joins-two-contents.md) | A phone joined the parts of two contents into one segment | Mended |
| [D10](d10-page-drops-segments.md) | The page dropped whole segments of a replay | Mended |
| [D11](d11-stale-drains.md) | A controller's status gave wrong drains after a restart, a cut or a pause | Mended |
| [D12](d12-clock-put-back.md) | One old disk outranked two good ones after the clocks had been put back | Mended |
| [D13](d13-grants-above-the-declaration.md) | Phones held grants of 16,000 kbit/s on a link that declared 4,875 | Mended |
| [D14](d14-queued-past-the-plan.md) | A link began a segment above the lowest rung after its plan had expired | Mended |
| [D14](d14-sleeping-phone.md) | A grant lasted 3.6 s on a phone that had slept | Mended |
| [D15](d15-camera-dates.md) | A camera whose sound stopped was dated half a second late | Mended |
| [D15](d15-showing.md) | Showing and Pause were 1.8 s ahead of the screen before a short segment | Mended |
| [D16](d16-edge-of-the-window.md) | A cut at the window's edge failed, or lost an angle | Mended |
| [D17](d17-read-only-disk-and-bad-sector.md) | Saved replays did not play from a read-only disk, and a file on a bad sector was never replaced | Mended |
| [D18](d18-earlier-ladder.md) | After the ladder had changed, a settled name went to a second replay, and old files never expired | Mended |
| [D19](d19-failed-init.md) | A failed `init --new-roots` replaced the roots, and the next locked the operator out | Mended |
| [D20](d20-key-frame-mark.md) | Whole segments from ffmpeg lost the mark of their key frame | Mended |
| [D21](d21-angle-expires-alone.md) | While its lead's file was unreadable, an angle expired alone | Mended |
| [D22](d22-links-forget.md) | A loss went unreported if the links restarted too, and adding controllers raised a false alert | Mended |
| [D23](d23-mended-replay-hidden.md) | A link that reconnected to a cut-off origin hid a replay that the other had mended | Mended |
| [W2, W7, W8](W2-stamps-sound-and-colours.md) | A jump in a camera's stamps destroyed the window, and sound, colours and shape were silently wrong | Mended |
| [T19-1](T19-1-a-track-that-catches-up.md) | A track that dropped frames to catch up left sound out of step for good | Mended. A jump that looks the same is flagged: a limit |
| [T19-4, T19-6, T19-7](T19-4-seams-of-a-recording.md) | Sound crossed the seams of a looped or joined file, or held its feed up | Mended |
| [T19-5, T19-8](T19-5-stale-colour-tags.md) | Colours were wrong after tags were dropped by RTSP or in a file, or if only the container had them | Mended |
| [T19-10](T19-10-a-gap-between-tracks-far-apart.md) | One gap put sound out of step for good, if the tracks were sent over a second apart | Mended |
| [T5-7 to 9, 13, 15](T5-7-cuts-of-the-wrong-time.md) | Cuts took a late picture for now, old footage for the play, or footage that had gone | Mended |
| [X6](X6-signatures.md) | Links that each asked for their allowed signatures could together take the cameras off the air | Mended |
| [O1](O1-video-that-never-comes.md) | Two fans on a replay that would never be finished held all live fans at the lowest rung | Mended |
| [O2](O2-origin-from-the-past.md) | An origin with an old venue file or disk deleted replays, or vouched for what it had not read | Mended |
| [O3](O3-withdrawals-that-missed.md) | A withdrawal missed angles and takes that its origin did not know | Mended |
| [O4](O4-offsets.md) | An upload muxed with `omit_tfhd_offset` lost its sound | Mended |
| [O5](O5-not-known-yet.md) | A restarted edge answered 404 for a confirmed replay | Mended |
| [O6](O6-ladders.md) | Nodes with different ladders worked together, and meant different bitrates by a rung | Mended |
| [W9](W9-all-is-well.md) | The status and the console said that all was well with full disks or dead cameras | Mended |
| [W11](W11-figures-in-a-fault.md) | The console's figures misled in a fault | Mended |
| [W12](W12-live-but-behind.md) | The page said "Live" while seconds behind, skipped with no word, and lost places and tickets | Mended |
| [X3](X3-first-camera.md) | New fans opened on a dead camera | Mended |
| [W10](W10-full-disks-called-absent.md) | Controllers with full disks were called absent, with advice that would have wiped a majority | Mended |

## Crashes and hangs

| Id | What happened | State |
|---|---|---|
| [H1](h1-stampede-at-the-origins.md) | A 2 s stop of the origins blacked out the hall | Mended |
| [H2](h2-slow-parent.md) | A slow relay that answered its probes was never left | Mended |
| [H3](h3-viewings-end.md) | Every live viewing ended for good when both origins restarted | Mended |
| [H4](h4-link-without-supply.md) | A link that had lost the origins stayed in the plan | Mended |
| [H5](h5-hung-disk.md) | One hung disk and one routine restart stopped all plans | Mended |
| [H6](h6-removed-controller.md) | Removing or renaming a controller crashed the others at every start | Mended |
| [H7](h7-malformed-boxes.md) | A malformed part of 24 bytes made both origins loop and grow without end | Mended |
| [H8](h8-lost-footage.md) | A rewound fan froze for 10 to 54 s at footage that the origins had lost | Mended |
| [H9](h9-hung-origin-disk.md) | An origin's hung disk took it past its memory, stalled replays and stopped live video | Mended |
| [H10](h10-playlist-fails-at-a-new-take.md) | Ffmpeg exited when an encoder restarted, and a playlist's numbers could go back | Mended |
| [H11](h11-stock-player-left-hanging.md) | A stock player hung for 6 s when the controllers went, and an overloaded link refused it | Mended |
| [H12](h12-links-leak-paths.md) | Links kept phones that had left, and paths that had closed | Mended |
| [H13](h13-page-stops.md) | The page stopped after a decoder error, hung on a withdrawn angle, and took video while hidden | Mended |
| [H13](h13-seek-to-the-end.md) | A seek to a replay's end never ended | Mended |
| [H14](h14-gateway-numbers-and-names.md) | The gateway's numbers went back after a pause, and it found no feed by its full name | Mended |
| [H15](h15-far-behind.md) | An encoder that was away for 1 s cost 3.7 s, and a phone that had been stopped stayed far behind | Mended |
| [H16](h16-venues-that-cannot-run.md) | A link hung on the fan page after a reload, and `init` accepted venues that cannot run | Mended |
| [H17](h17-window-and-abandoned-upload.md) | `window_mb` counted nominal sizes, and an abandoned upload stayed listed | Mended |
| [H18](h18-vlc-and-webkit.md) | VLC loses a second at each change of rung, and WebKitGTK waited for a tap after an underrun | Mended for WebKitGTK. For VLC it is a limit |
| [X1](X1-slow-takeovers.md) | Controllers on too few cores evicted each other, and sent no plan | Mended |

## Security

| Id | What happened | State |
|---|---|---|
| [S1](s1-tiny-fields.md) | A stranger with no ticket took a link from 29 to 607 MB | Mended |
| [S2](s2-empty-keys.md) | An empty password file signed anyone in | Mended |
| [S3](s3-free-headers.md) | One ticket took half a link with pieces that had no video | Mended |
| [S4](s4-stolen-links-fetches.md) | One stolen link hung the origins and other links, and filled their memory | Mended |
| [S5](s5-thief-stays.md) | A thief could not be put out | Mended |
| [S6](s6-lying-link.md) | One lying link stopped every tap and seek of a phone that had an honest link | Mended |
| [S7](s7-old-footage.md) | A liar showed old footage as live without end, served a withdrawn replay, or ended a viewing | Mended |
| [S8](s8-bad-signatures.md) | One frame of bad signatures froze the page for 12 s | Mended |
| [S9](s9-idle-connections.md) | Idle connections locked out the console, the metrics and cameras | Mended |
| [S10](s10-old-ticket-any-host.md) | A path outlasted its ticket, and the gateway answered any host | Mended |
| [S11](s11-hostile-drill.md) | `make hostile` failed at full size, and could not say whose fault that was | Mended |
| [S12](s12-claimed-slow-motion.md) | A phone that claimed slow motion could burst and fetch by two rungs more | Mended |
| [S12](s12-keys-folder-and-ticket-key.md) | The keys' folder was not ignored, and tickets were signed that no link would take | Mended |

## Promise 5 on honest evenings

| Id | What happened | State |
|---|---|---|
| [F-1](f-1-small-link.md) | A small link never said that it was busy | Mended |
| [F-2](f-2-weak-phones-jam.md) | Weak phones made an idle link say that it was jammed | Mended |
| [F-3](f-3-fast-path-full-link.md) | A phone counts on a fast path to a full link | Mended |
| [F-4](f-4-weak-path-believed-fast.md) | A weak path was believed to be fast | **Open** |
| [F-5](f-5-jitter.md) | Jitter was taken for a slow wire | **Open** |
| [F-6](f-6-long-round-trip.md) | A path with a round trip of over 250 ms never connected | Mended |
| [F-7](f-7-phone-unsettles-itself.md) | A phone unsettles itself | Mended |
| [F-8](f-8-estimate-stays-low.md) | A path's estimate stayed too low | Mended |
| [F-9](f-9-heavy-scene.md) | A fan stalls where one rung under fair does not fit | Mended |
| [F-A](f-a-standing-crowd.md) | A crowd that stood up was taken for a slow wire | Mended |
| [F-B](f-b-wire-stays-slow.md) | A wire that stayed slow was declared fast again | **Open** |
| [F-C](f-c-thin-paths.md) | Phones that needed all their weak paths fell two rungs under | **Open** |
| [F-O](f-o-overload.md) | Fans who are told to wait made the others stall | Mended |

## Found while those were mended and checked

| Id | What happened | State |
|---|---|---|
| [N-check-1](n-check-1-live-viewing-stays-behind.md) | A live viewing stays 7 s behind the camera after an outage | Mended |
| [N-check-2](n-check-2-healed-link-turns-players-away.md) | A link whose backhaul was well again turned stock players away for up to a minute | Mended |
| [N-check-3](n-check-3-origin-beside-a-hung-peer.md) | An origin that starts beside a hung peer takes over a second to carry live video | Mended |
| [N-check-4](n-check-4-one-link-hides-angles.md) | One lying link could hide a replay's angles from the page | Mended |
| [N-check-5](n-check-5-cached-replay-stalls.md) | With no origin, a phone stalls on a replay that its links hold at the lowest rung | Mended |
| [N-check-6](n-check-6-seek-skips-a-gap.md) | A change of angle skipped footage that one origin still held | Mended |
| [N-check-7](n-check-7-slow-wire-in-an-ordinary-hall.md) | In an ordinary hall, a fan who needs a slow wire falls two rungs under fair | **Open** |
| [N-check-8](n-check-8-full-lossy-links.md) | On full, lossy links, a fan has a segment two rungs under fair while another link hangs | Mended |
| [N-check-9](n-check-9-very-far-paths.md) | Over a round trip of a second or more, a live fan mostly waits | **Open** |
| [N-check-10](n-check-10-expiry-never-outdone.md) | One old expiry ended every viewing, once the origins' time had passed it | Mended |
| [N-check-11](n-check-11-expiry-while-a-link-is-away.md) | One old expiry ended a viewing while the honest link was away for a moment | Mended |
| [N-check-12](n-check-12-spare-written-off.md) | A good spare whose link stopped during its trial was given up for good | Mended |
| [N-check-13](n-check-13-fifth-weak-path.md) | A fifth weak path makes a fan wait | Mended |
| [N-check-14](n-check-14-fast-taps.md) | Beside a dead link, fast taps wait for up to half a second | **Open** |
| [N-check-15](n-check-15-lost-window.md) | A fan in slow motion stalls for over a second when both origins lose their windows | Mended |
| [N-check-16](n-check-16-nights-in-the-wrong-folder.md) | `make promises` could not pass the nights `Alerts` and `Versions` | Mended |
| [N-check-17](n-check-17-stall-as-a-new-venue-fills.md) | A fan stalled for 38 ms as a new venue filled | **Open** |
| [N-controllers-1](n-controllers-1-proof-left-behind.md) | A proof that was left behind vouched for a backup | Mended |
| [N-controllers-2](n-controllers-2-volume-snapshot.md) | A proof that was left behind vouches for a snapshot of the volume | Mended |
| [N-controllers-3](n-controllers-3-machine-snapshot.md) | A snapshot of a whole machine brings its proof back, and lost a drain | Mended by [witnesses](../witnesses.md), given four machines |
| [N-controllers-8](N-controllers-8-snapshot-loses-plans.md) | The same snapshot loses acknowledged plans | Mended for disks. With memory, [a limit](../marks-and-confirmation.md#plans): such plans are shown as not yet confirmed |
| [N-controllers-4](n-controllers-4-origin-spared-too-soon.md) | `kestrel can-stop` spared an origin while the other was taking stock | Mended |
| [N-controllers-5](n-controllers-5-a-test-raced-its-link.md) | A test raced with its own link | Mended |
| [N-controllers-6](n-controllers-6-a-restored-leader-wrote.md) | A restored leader wrote to its log before it exited | Mended |
| [N-controllers-7](n-controllers-7-generation-zero.md) | A hypervisor's count of zero passed for no count | Mended |
| [N-deploy-1](n-deploy-1-raced-phones.md) | The night in an installed venue failed now and then, on stalls in its first seconds | Mended |
| [N-lab-1](n-lab-1-fallen-grant.md) | A phone went on with a segment that its fallen grant could not bring | Mended |
| [N-lab-2](n-lab-2-restarts-waste.md) | Under loss, a phone threw away most of a segment to save a little | Mended |
| [N-lab-3](n-lab-3-rough-seek-lands-far-off.md) | A rough seek in a hall that was short of capacity landed 14 s from its instant | Mended |
| [N-lab-4](n-lab-4-greeting-not-yet-sent.md) | The test of certificates looked for a greeting before the link was back | Mended |
| [N-lab-5](n-lab-5-edge-port-in-use.md) | A test's proxy could not listen on the port that had been found free for it | Mended |
| [N-lab-6](n-lab-6-slow-parent-wins-by-a-moment.md) | A slow relay that beat the origin by a moment got its whole second again | Mended |
| [N-lab-7](n-lab-7-a-thread-took-controllers-with-it.md) | The test of power cuts could kill the controllers of the tests beside it | Mended |
| [N-lab-8](n-lab-8-replay-ran-out-while-judged.md) | A test's replay ran out while the test waited for the origins' records | Mended |
| [N-lab-9](n-lab-9-camera-taken-for-the-replay.md) | The desk's test took the camera's first picture for a replay's last | Mended |
| [N-meter-1](n-meter-1-wire-slow-from-the-start.md) | A slow wire that filled little by little was never seen | Mended |
| [N-meter-2](n-meter-2-slow-wire-far-paths.md) | A wire that is slow from the start was seen late, or never, where paths were far | Mended |
| [N-meter-3](n-meter-3-liar-on-a-small-link.md) | On a busy link with under 12 viewers, one lying phone lowered its neighbours' ceiling | Mended |
| [N-meter-4](n-meter-4-one-phone-outvotes.md) | One phone could still outvote the probes of neighbours who rest seldom | Mended |
| [N-meter-5](n-meter-5-strong-path-under-jitter.md) | Under long jitter a strong path delivers only a few Mbit/s | **Open** |
| [N-meter-6](n-meter-6-lost-link-skips.md) | Fans who lost their main link stalled, and then left out more picture than they had stalled | Mended |
| [N-meter-7](n-meter-7-hang-before-a-segment.md) | A link that hangs just before a segment plays can cost a fan just over a second | Mended |
| [N-meter-8](n-meter-8-far-sag.md) | Over far, lossy paths a silent sag is blamed on the paths | Mended |
| [N-meter-9](n-meter-9-restart-beside-weak-paths.md) | A link that restarts beside very weak paths takes its wire for slow | **Open** |
| [N-meter-10](n-meter-10-sag-under-a-little-loss.md) | Under a little loss, a link misses a silent sag for as long as it lasts | Mended |
| [N-meter-11](n-meter-11-ordinary-evening-sag.md) | On an ordinary evening, a fan waited 1.8 s long after its link had silently sagged | Mended |
| [N-meter-12](n-meter-12-a-liar-hides-a-sag.md) | One or two phones can hide the sag of a very small link | Mended |
| [N-meter-13](n-meter-13-two-liars-keep-a-wire-slow.md) | Two phones could keep a healed wire paced | Mended |
| [N-link-2](n-link-2-runs-of-other-traffic.md) | Runs of other traffic stall fans on a radio that is nearly full at the lowest rung | **Open** |
| [N-link-3](n-link-3-two-under-beside-other-traffic.md) | Beside other traffic, a segment is two rungs under fair | **Open** |
| [T7-1](T7-1-drained-radio.md) | A fan who came to a drained radio got no video | Mended |
| [T7-10](T7-10-odd-rung-on-a-full-link.md) | On one overfull wire in four, everybody stalled | Mended |
| [N-meter-14](n-meter-14-trials-under-fades.md) | Where most paths have faded, trials of a whole wire cost fans a rung | **Open** |
| [N-meter-15](n-meter-15-every-path-crawls.md) | A whole wire is underrated while every path over it crawls | **Open** |
| [N-meter-16](n-meter-16-weak-paths-hide-a-sag.md) | Where most paths are weak, a link misses a sag of its wire | Mended |
| [N-meter-17](n-meter-17-a-liar-beside-weak-paths.md) | Beside many weak paths, one lying phone can hide a sag | **Open** |
| [N-meter-18](n-meter-18-a-twelfth-sways-a-trial.md) | Where every path has faded, a twelfth of the phones can make a whole wire seem slow | **Open** |
| [N-meter-19](n-meter-19-standing-queue.md) | A fan asked for the lowest rung beside a slow wire, where 2 or 3 was fair | Mended |
| [N-origins-1](n-origins-1-late-file-forgotten.md) | A confirmed replay whose file was read late did not play until the next restart | Mended |
| [N-origins-1](n-origins-1-tombstones-at-the-start.md) | An origin's start waited for its disk to take tombstones | Mended |
| [N-origins-2](n-origins-2-first-answer.md) | A stolen link that answers a tap first can start it with footage that no statement yet shows to be wrong | Mended |
| [N-origins-3](n-origins-3-time-at-its-limit.md) | A stolen origin key could stop every camera, beyond the cure of new keys | Mended |
| [N-origins-4](n-origins-4-young-window.md) | A seek skipped the oldest footage of an origin whose window was not yet full | Mended |
| [N-origins-5](n-origins-5-provisional-date.md) | Two cuts gave one segment two dates | Mended |
| [N-origins-6](n-origins-6-lost-dates.md) | In a long window, footage from before a drop was given the wrong date | Mended |
| [N-origins-7](n-origins-7-first-seconds.md) | In a camera's first seconds, a change of angle shows another instant | Mended |
| [N-origins-8](n-origins-8-more-drops-than-dates.md) | A replay that was cut over more than 16 drops was misdated | Mended |
| [N-origins-9](n-origins-9-short-source.md) | A source that drops before ffmpeg has caught up stays dated too late | Mended |
| [N-origins-10](n-origins-10-seems-caught-up.md) | A short source that only seemed to have caught up stayed dated too late | Mended |
| [N-phone-1](n-phone-1-empty-probe.md) | A path that had been wrong once stayed down for good at a segment that ends short | Mended |
| [N-phone-2](n-phone-2-old-footage-in-a-break.md) | A stolen link filled a camera's break with old footage | Mended |
| [N-phone-3](n-phone-3-old-expiry.md) | A stolen link stopped every tap on a replay that had once expired | Mended |
| [N-phone-4](n-phone-4-lost-replay.md) | The Go client and the gateway waited without a word for a replay that the origins had lost | Mended |
| [N-phone-5](n-phone-5-first-segment.md) | A stolen link that answers a tap first can start it with old footage | Mended |
| [N-phone-6](n-phone-6-old-rival.md) | After the origins had restarted in turn, an old take outranked the camera's | Mended |
| [N-phone-7](n-phone-7-clocks-set-back.md) | After the origins lose everything with their clocks set back, a stolen link can keep a phone from the camera | Mended |
| [N-phone-8](n-phone-8-one-link-holds-the-name.md) | One link can keep a feed's name from passing to a take of a lower order | Mended |
| [N-phone-9](n-phone-9-expired-replay-served.md) | A stolen link can go on serving a replay that has expired | Mended |
| [N-phone-10](n-phone-10-old-footage-goes-on.md) | Old footage that begins while no honest link answers goes on when one is back | Mended |
| [N-phone-11](n-phone-11-gateway-holds-a-lost-replay.md) | A player that kept asking held the gateway to a lost replay | Mended |
| [N-phone-12](n-phone-12-statement-in-a-reused-buffer.md) | The Go client read a statement from a buffer that another message had taken | Mended |
| [N-phone-20](n-phone-20-crawling-paths.md) | Fans who need several crawling paths wait | **Open** |
| [N-phone-30](n-phone-30-picture-left-out-wrongly.md) | A viewing leaves out picture of a replay, or on one link's word | Mended |
| [N-phone-31](n-phone-31-far-link-sags.md) | A fan who needs a far link does not get its share after a silent sag | Mended |
| [N-phone-32](n-phone-32-rescue-idles-main-path.md) | A rescue by an unmeasured path idles the main one | **Open** |
| [N-phone-33](n-phone-33-needless-shedding.md) | Fans go two rungs under fair in a heavy scene that their buffers would outlast | Mended |
| [N-phone-34](n-phone-34-weak-paths-shed-too-far.md) | Fans on weak paths go further under fair than they must | **Open** |
| [N-rights-1](n-rights-1-thin-buffer-after-a-return.md) | Fans who waited for a camera keep a thin buffer | Mended |
| [N-phone-40](n-phone-40-slow-motion-begins-again.md) | Slow motion threw away segments that would have come in time | Mended |
| [N-phone-50](n-phone-50-cache-too-small.md) | A fast link drops segments that it is still sending | Mended |
| [N-phone-51](n-phone-51-under-the-floor-and-still-stalling.md) | A fan who went under its floor went only to a rung that still stalled it | Mended |
| [N-phone-52](n-phone-52-restart-for-cut-parts.md) | A segment began again at a lower rung for the sake of parts that would not play | Mended |
| [N-phone-60](n-phone-60-silent-at-the-tap.md) | A good path that was silent at the tap was given up for good | Mended |
| [N-phone-61](n-phone-61-trials-of-a-dead-link.md) | Trials of a dead link stalled a fan who needed all its other paths | Mended |
| [N-phone-62](n-phone-62-spare-written-off.md) | A spare whose link failed before it had shown a rate was never tried again | Mended |
| [N-phone-63](n-phone-63-first-trial.md) | The first trial of a weak spare can stall a fan who needs all its paths | **Open** |
| [N-phone-64](n-phone-64-old-statement-outdates-expiry.md) | A statement from before the clocks were set back kept an expired replay playing | Mended |
| [N-phone-66](n-phone-66-far-spare.md) | A spare with a round trip of half a second or more was never taken | Mended |
| [N-phone-67](n-phone-67-attested-expiry-undone.md) | A stock of old statements undid an attested expiry | Mended |
| [N-phone-68](n-phone-68-tap-on-a-replay-that-is-gone.md) | A tap on a replay that is gone neither ended nor said so | Mended |
| [N-phone-69](n-phone-69-spare-slow-to-greet.md) | A spare that is slow to greet is never taken | Mended |
| [N-phone-70](n-phone-70-small-full-links.md) | On small, full links, fans wait when the picture grows heavier | No longer shows |
| [N-phone-71](n-phone-71-overtaken-by-the-window.md) | A rewound fan whom the origins' window overtakes waits, or loses picture | Mended |
| [N-phone-72](n-phone-72-first-heavy-segment.md) | The first segment of a much heavier scene stalls a fan whose path has little room | Mended |
| [N-phone-73](n-phone-73-heavy-scene-on-full-links.md) | On small, full links, a heavy scene's forecast makes fans wait | **Open** |
| [N-phone-74](n-phone-74-dated-by-the-tap.md) | A later segment is recorded as asked for at the tap | Mended |
| [N-plan-1](n-plan-1-paths-unmeasured-in-doubt.md) | A link that doubted its wire measured no path, and so never stopped doubting | Mended |
| [N-plan-2](n-plan-2-healed-under-jitter.md) | Under long jitter a healed path is found again too slowly | **Open** |
| [N-plan-3](n-plan-3-picture-left-out-on-busy-links.md) | On ordinary evenings, fans who had never stalled lost picture | Mended |
| [N-plan-4](n-plan-4-estimate-too-high.md) | Paths were measured about a tenth too high | Mended |
| [N-plan-5](n-plan-5-fade-on-a-slow-wire-with-room.md) | A fade was put down to a slow wire that had room | Mended |
| [N-plan-6](n-plan-6-fades-on-a-slow-wire.md) | Fans wait where paths fade on a wire that has sagged | Mended |
| [N-plan-7](n-plan-7-hope-told-as-a-rate.md) | Phones were told that a faded path had healed, and waited for it | Mended |
| [N-plan-8](n-plan-8-fifth-link.md) | A phone that reached more than four links never tried the others | Mended |
| [N-plan-9](n-plan-9-late-admission.md) | A fan who was told to wait started late | Mended |
| [N-plan-10](n-plan-10-weak-paths-under-jitter.md) | Under long jitter, weak paths read too high | **Open** |
| [N-plan-11](n-plan-11-good-path-given-up.md) | A good path that failed for a moment was given up for good | Mended |
| [N-plan-12](n-plan-12-one-phone-fakes-jitter.md) | One phone could make a wire seem to have jitter | Mended |
| [N-plan-13](n-plan-13-strong-spare-found-late.md) | A strong fifth or sixth path was found late | Mended |
| [N-plan-14](n-plan-14-after-a-blackout.md) | Long after a blackout, a fan on a lossy link is two rungs under fair | **Open** |
| [N-plan-15](n-plan-15-small-full-links.md) | Fans on small, full links stall with no fault | Mended |
| [N-plan-16](n-plan-16-tight-by-a-poorer-link.md) | A link that only just misses a lower rung makes higher grants tight | Mended |
| [N-plan-17](n-plan-17-floor-beside-weak-paths.md) | A floor is two rungs under fair where most paths are weak | **Open** |
| [N-plan-18](n-plan-18-bystanders-floors.md) | A dead edge put the viewers of other edges two rungs under fair | Mended |
| [N-meter-20](n-meter-20-weak-after-one-late-write.md) | One late write had a strong path on a radio called weak for 2 s | Mended |
| [N-meter-21](n-meter-21-healed-wire-stays-underrated.md) | A wire that had healed stayed underrated for 30 s | Mended |
| [N-meter-22](n-meter-22-short-parts-on-a-slow-path.md) | Short parts made a slow path seem healed | **Partly open** |
| [N-meter-23](n-meter-23-handovers-on-a-slow-wire.md) | Handovers misled the meter of a slow wire | **Partly open** |
| [T52-3](T52-3-places-beside-a-dead-edge.md) | When one link's edge died, watchers of another link lost their places | Mended |
| [N-check-18](n-check-18-judge-misses-short-overlaps.md) | The judge passed a link that was booked twice for a second | Mended |
| [N-check-19](n-check-19-judge-narrower-than-promise-5.md) | The judge was narrower than promise 5 | Mended |
| [N-check-20](n-check-19-judge-narrower-than-promise-5.md) | Unlocated phones stay two rungs under fair | **Open** |
| [N-link-5](n-link-5-gathering.md) | Watchers lost their places when others roamed onto their radio | Mended, but for the fastest crowds |
| [N-link-6](n-link-6-removed-edge.md) | An edge that had left the venue file sent on a whole link beside its sender | Mended |
| [N-link-7](n-link-7-places-with-no-plans.md) | With no controllers, watchers lost their places to those who waited | Mended |
| [N-link-8](n-link-8-slow-motion-waits-for-fetches.md) | Slow motion waited for seconds for the link to fetch | Mended |
| [N-link-9](n-link-9-idle-stock-connections.md) | Stock players' idle connections kept half a link unused after a handover | Mended |
| [N-phone-80](n-phone-80-dials-beside-failed-edges.md) | Phones were slow to find the edge that worked | Mended |
| [N-phone-81](n-phone-81-healthy-links-called-unreachable.md) | A camera that was gone made healthy links unreachable | Mended |
| [N-phone-82](n-phone-82-isolated-edge.md) | A fan ran dry at an edge that had lost the other servers | Mended |
| [N-phone-83](n-phone-83-older-epoch.md) | A phone went back to an older epoch's grant | Mended |
| [N-phone-84](n-phone-84-32-bit-code.md) | The phone's tests failed as 32-bit code | Mended |
| [N-phone-85](n-phone-85-dial-behind-a-queue.md) | A phone on a jammed radio gave up each dial too soon | Mended |
| [N-phone-86](n-phone-86-dip-after-a-small-fall.md) | A short dip in a rate counted at once if a small fall came before it | Mended |
| [N-phone-87](n-phone-87-seek-to-an-unheard-take.md) | A seek lost its point if no link had heard of its take | Mended |
| [T33-1](T33-1-radio-and-second-link.md) | A phone on a radio was never granted its second link | Mended |
| [T42-1](T42-1-cut-off-watchers-lost-their-places.md) | Watchers at a cut-off sender lost their places for good | Mended, but for a change of leader |
| [T42-2](T42-2-withdrawn-take-denied-a-camera.md) | A cut-off edge denied a camera that had once been withdrawn | Mended |
| [N-players-1](n-players-1-statuses-repeat.md) | A link whose declaration rose again sent every phone 20 statuses a second | Mended |
| [N-players-2](n-players-2-shaka-on-a-drained-link.md) | Shaka stood still for as long as its link was drained | Mended |
| [N-players-3](n-players-3-grant-in-a-sleeping-phone.md) | A phone woke up with a grant that had run out while it slept | Mended |
| [N-players-4](n-players-4-sent-to-a-dead-neighbour.md) | A draining link sends stock players to a neighbour that is down | Mended |
| [N-players-5](n-players-5-webkit-hangs-in-a-seek.md) | WebKitGTK once took 12 s over a seek | **Open** |
| [N-players-6](n-players-6-alerts-night.md) | The night of alerts did not apply the fault of `KestrelSlotsSlow` | Mended |
| [N-players-7](n-players-7-renamed-segments.md) | Hls.js gave up its link when a drain redirected its playlist | Mended |
| [N-players-8](n-players-8-stale-pause-button.md) | A page that was seen again said "Play" for a moment, while it played | Mended |
| [N-players-9](n-players-9-webkit-stops-after-its-first-picture.md) | WebKitGTK once stopped just after its first picture | **Open** |
| [N-security-1](n-security-1-repeated-nonce.md) | A thief that repeated a fan's nonce took its answer, and kept it black | Mended |
| [N-security-2](n-security-2-challenge-not-passed-on.md) | A tap waited for up to 2 s, since its challenge had reached no origin | Mended |
| [N-security-3](n-security-3-answer-passed-over.md) | A thief could have a phone pass over the honest link's answer | Mended |
| [N-security-4](n-security-4-dealt-to-the-wrong-link.md) | A tap that left a thief's take asked the thief for the true one | Mended |
| [N-security-5](n-security-5-pushed-out.md) | A thief with a fan's ticket can keep the fan off an honest link | Mended |
| [N-security-6](n-security-6-old-expiry.md) | After a total loss with the clocks set back, a thief's old expiry ends a replay | Mended |
| [N-security-7](n-security-7-left-as-lacking.md) | A tap that came back to the camera's take counted the honest link as lacking it | Mended |
| [N-security-8](n-security-8-ticket-with-no-key.md) | A thief can pose as a fan whose ticket has no key | Mended |
| [N-security-9](n-security-9-stock-player-sent-on.md) | A stock player that is sent on to a stolen link shows it the ticket's key | Mended |
| [X2](X2-rush-for-the-page.md) | A rush for the page failed on an idle link | Mended |
| [X4](X4-tickets-at-the-controllers.md) | Controllers were sent whole tickets | Mended |
| [N-supply-1](n-supply-1-slow-link-tries-again.md) | A fan beside a link whose backhaul stayed slow could stall for over a second | Mended |
| [N-supply-2](n-supply-2-slow-return-of-the-origins.md) | Beside a link that is cut off, fans took nearly 5 s to play again after the origins had stopped | Mended |
| [N-supply-3](n-supply-3-hardly-any-processor-time.md) | On links with hardly any processor time, the few fans who play still stall | **Open** |
| [N-supply-4](n-supply-4-overloaded-links-keep-a-useless-leader.md) | Overloaded or stuttering links kept a useless leader in place | Mended |
| [N-supply-5](n-supply-5-busy-link-stays-at-the-lowest-rung.md) | A link that is usually busy stayed at the lowest rung after an overload | Mended |
| [N-supply-6](n-supply-6-stock-player-neither-served-nor-refused.md) | A stock player that waited was neither served nor refused while the plan was late | Mended |
| [N-supply-7](n-supply-7-crawling-link-tells-late.md) | A badly overloaded link tells late of a leader that it has lost | Mended |
| [N-supply-8](n-supply-8-late-machine-stays-at-the-lowest-rung.md) | On a machine that always wakes it late, a link stays at the lowest rung after an overload | Mended |
| [N-supply-9](n-supply-9-deaf-link-fed-by-its-parent.md) | A link that hears no origin lowers a fan to whom it could send the higher rung | Mended |
| [N-supply-10](n-supply-10-squeeze-on-other-networks.md) | A severe overload now and then had too many fans wait, or cost an epoch | **Open** |
| [N-supply-11](n-supply-11-stale-time-after-an-input.md) | A phone that was held up chose a rung by a grant that had expired meanwhile | Mended |
| [N-supply-12](n-supply-12-late-machine-recovers-slowly.md) | On a late machine, a link recovers ever more slowly from repeated overloads | Mended |
| [N-supply-13](n-supply-13-overloaded-edge-hangs.md) | An edge that hangs while it is overloaded stalls its fans for seconds | **Partly open** |
| [W1, W3, W6](W1-cut-loses-the-play.md) | A cut silently lost the start of the play, took a dead camera's old footage for it, or kept a provisional date | Mended |
| [W4](W4-cut-dropped-or-doubled.md) | A press of Cut was dropped, or made two replays | Mended |
| [W13](W13-short-segments.md) | Short segments were listed as 2 s, and an upload that ended with one was refused | Mended, [also for cameras](T5-12-hlsjs-after-a-drop.md) |
| [W14](W14-misread-venue-file.md) | `init` silently misread numbers, colours and titles | Mended |
| [N-venue-1](n-venue-1-edited-and-cut.md) | `init` takes a venue file that was edited and then cut short | Mended |
| [N-venue-2](n-venue-2-older-file-cut.md) | A node's file of v0.3.0 loads though its last lines are cut off | Mended |
| [N-venue-3](n-venue-3-older-default.md) | `init` took a whole venue file of v0.3.0 for one that was cut short | Mended |
| [N-venue-4](n-venue-4-second-document.md) | `init` passes over what follows `---` in a venue file | Mended |
| [P1](P1-early-key-frame.md) | On the page, a seek lost 2 s of a take whose key frames are early | Mended |
| [P2](P2-edge-without-controllers.md) | Fans stayed at an edge that had lost the controllers and the origins | Mended |
| [P3](P3-instants-across-a-restart.md) | The page lost its place in time when an encoder restarted or returned | Mended |
| [O1](O1-can-stop-says-yes.md) | `can-stop` said yes when the node that would take over was deaf, had no capacity, was renamed or had just gone | Mended |
| [O2](O2-cookie-after-sign-out.md) | The console's cookie still worked after sign-out | Mended |
| [O3](O3-drains-after-a-rollback.md) | Drains that v0.4.0 confirmed after a rollback were lost at the next upgrade | Mended |
| [O4](O4-witnesses-livelock.md) | Two crossing drains could keep every drain from being read or set for over a minute | Mended |
| [O5](O5-witnesses-on-bad-disks.md) | Two full origin disks stopped every drain, unnoticed; votes lapsed with the roots; a witness could take its own node's port | Mended |
| [O6](O6-status-on-edges.md) | On edges, the status lost fans who were stuck at a lost edge, called a needed link safe to stop, and kept a removed link | Mended |
| [G1](G1-gateway-replays.md) | The gateway lost parts of replays, served withdrawn ones, and numbered from 0 | Mended |
| [G2](G2-replay-at-the-lowest-rung.md) | Ffmpeg got a whole replay at the lowest rung | Mended |
| [T4-11](T4-11-stranded-with-no-controller.md) | With no controller, fans stayed at an edge that had no video | Mended |
| [T4-13](T4-13-removed-link-kept-its-phones.md) | A link that a reload removed kept its phones | Mended |
| [T4-2](T4-2-senders-that-seemed-well.md) | Edges kept links that they served badly | Mended |
| [T4-5](T4-5-planned-moves-cost-rungs.md) | A move with no fault cost seated fans their rung, or their place | Mended |
| [T4-8](T4-8-link-kept-its-old-governor.md) | A link that changed worker was granted nothing | Mended |
| [T6-6](T6-6-older-release-could-not-read-the-plan.md) | After a rollback, the stored plan could not be read | Mended |
| [T9-6](T9-6-can-stop-and-unheard-nodes.md) | `can-stop` said yes about a node that one controller did not hear | Mended |
| [T9-7](T9-7-status-of-a-half-cut-controller.md) | A controller that missed one edge called its fans cut off | Mended |
| [T11-1](T11-1-leader-cut-off-before-the-power.md) | Good disks waited if the leader was cut off just before the power failed | Mended |
| [T11-2](T11-2-touched-folder-counted-as-a-copy.md) | A chown, or taking a backup, made the next power cut wait | Mended |
| [T11-3](T11-3-can-stop-and-unreached-witnesses.md) | `can-stop` counted witnesses that only the stopping controller reached | Mended |
| [T11-6](T11-6-idle-disk-counted-as-current.md) | A controller that stopped while no plan was made counted as up to date | Mended, but for N-controllers-8 |
| [T9-5](T9-5-can-stop-and-witnesses.md) | `can-stop` and the status ignored the witnesses | Mended |
| [T9-8](T9-8-reports-across-a-new-event.md) | A pause or a cut across a new event spoilt both reports, on every controller | Mended |
| [T9-2](T9-2-handovers-counted-as-viewings.md) | A stock player's handover counted as a viewing with no wait | Mended |
| [T9-1](T9-1-backup-lacked-the-radius-secret.md) | The backup lacked the RADIUS secret | Mended |
| [T9-3](T9-3-mistakes-that-init-took.md) | `init` took files that it misread, or that no node could run | Mended |
| [T7-9](T7-9-status-of-fans-in-passing.md) | The status misjudged fans who were cut off, or had just arrived | Mended |
| [W1](W1-edges-disagree-on-a-place.md) | Edges disagreed on a phone's radio | Mended |
| [H19](H19-hlsjs-at-a-handover.md) | hls.js stood for a second at a planned handover | **Open** in part |
| [T9-9](T9-9-edge-misses-an-origin.md) | An edge that missed an origin denied that origin's replay | Mended. For stock players it is a limit |
| [T47-3](T47-3-stock-players-in-an-outage.md) | A camera's outage gave stock players' places away | Mended |
| [T10-7](T10-7-gateway-changes-a-duration.md) | The gateway changed a listed segment's duration | Mended |
| [T10-6](T10-6-cut-off-files.md) | Half of a WMV or an AVI was published as if it were whole | Mended |
| [T11-4](T11-5-report-in-a-half-cut.md) | A cut between two servers, with a new event in it, made the report lose half of the fans | Mended |
| [T11-5](T11-5-report-in-a-half-cut.md) | A controller gave up fans that only it had counted | Mended |
| [T8-5](T8-5-gap-longer-than-its-stamps.md) | A gap that is longer than its stamps say misdates the next 10 s | Mended where the camera states its times, and else a limit |
| [T12-1](T12-1-empty-list-passed-for-current.md) | An edge that had yet to hear an origin gave its empty list of feeds as current | Mended |
| [T12-2](T12-2-guests-on-a-tight-wire.md) | Fans whom their sender cannot reach stall on a tight wire | Mended |
| [T12-4](T12-4-planned-move-on-an-overfull-wire.md) | A planned move on an overfull wire costs watchers their places | Mended |
| [T16-1, T16-2](T12-2-guests-on-a-tight-wire.md#fans-with-several-links-t16-1-t16-2) | Guests were lent too little beside fans with several links | Mended |
| [T16-4](T12-2-guests-on-a-tight-wire.md#on-real-processes-t16-3-t16-4) | A sender that loses all its phones stalls them | Mended |
| [T13-2](T12-2-guests-on-a-tight-wire.md#guests-who-tap-t13-2) | Guests who tapped stalled the sender's fans | Mended |
| [T12-3](T12-3-page-keeps-an-old-address.md) | The page never learned an edge's new address | Mended |
| [T12-5](T12-5-lengths-of-clips.md) | Whole AVIs were refused, slides were cut short, and a half-zeroed MOV passed | Mended |
| [T12-6](T12-6-withdrawn-replay-returns.md) | A withdrawn replay came back to an open page | Mended |
| [N-publish-1](n-publish-1-interrupted-upload-keeps-its-name.md) | An interrupted upload keeps its name | Mended |
| [T14-6](n-locator-leases-forgotten.md) | Leases that did not change were forgotten after 12 hours | Mended |
| [Commands](n-commands-small-faults.md) | Small faults of the commands and the encoder's log | Mended |
| [T13-1](T13-1-signed-out-cookie-returns.md) | A signed-out cookie worked again at a failover | Mended |
| [T13-3](T13-3-phone-stays-unlocated.md) | A phone stayed unlocated though its updates named it | Mended |
| [T14-2](T14-2-late-after-a-hole.md) | A camera that was slow to catch up after a hole was dated late | Mended where the camera states its times, and else a limit |
| [T14-3](T14-3-new-camera-taken-for-stopped.md) | A tap on a new camera skipped the wait for its date | Mended |
| [T14-4](T14-4-zeros-in-a-clip.md) | Clips with zeros for pictures were published | Mended |
| [T13-4 to T13-6](T13-4-places-and-revocations.md) | Places that were not passed on, and revocations that failed each other | Mended |
| [T13-7](T13-7-standby-rested-through-the-first-plan.md) | A phone stayed at the wrong edge after plans returned | Mended |
| [T14-1](T14-1-backup-with-a-new-address.md) | Clients did not learn their backup's new address | Mended |
| [T15-1](T15-1-witness-with-a-bad-disk.md) | A witness whose disk had turned read-only passed for well | Mended |
| [T15-2](T15-2-dropped-roots-end-tickets.md) | Dropping the old roots ended every ticket from open doors | Mended |
| [T14-5](T14-5-hostapd-after-a-short-pause.md) | After a short pause of the locator, a phone stayed on its old radio | Mended |
| [T14-7](T14-7-gateway-segment-with-no-parameters.md) | hls.js died if it joined a gateway just after holes | Mended |
| [T14-8](T14-8-older-list-preferred.md) | The page preferred an older list of feeds | Mended |
| [T15-5](T15-5-viewings-of-an-unnamed-feed.md) | Fans who came before a camera counted under "(other)", and were never saved | Mended |
| [Newer peers](n-proto-absent-last-field.md) | A status could not gain a field | Mended |
| [N-publish-2](T14-4-zeros-in-a-clip.md#n-publish-2) | Clips with damage other than zeros were published | Mended |
| [T21-3](T21-3-one-origin-answered-for-the-venue.md) | An origin with an old or empty disk answered for the venue | Mended |
| [T19-2, T19-3](T19-2-the-last-seconds.md) | Cuts ended early, or lacked an angle, with no word | Mended |
| [T21-5, T21-6](T21-5-a-restore-lost-newer-replays.md) | A restore lost the replays that were made since | [Mended](../known-order.md) |
| [T19-9](T19-2-the-last-seconds.md) | An encoder's last parts were never copied | Mended |
| [N-cut-1](n-cut-1-slow-refusal.md) | A cut of footage that had gone took 5 s to be refused | Mended |
| [N-link-4](../jumps-in-rates.md#what-is-left) | Many phones fade together, unreported | **Open** |
| [T18-1, T18-2, T16-3](T18-slow-motion-and-fades.md) | Slow motion counted as a stall, unreported fades, and an overfull radio | **Open** in part |
| [NearLive, P164, P195, T20-3 to T20-5](T20-players-and-places.md) | A live player served at the last moment, new places behind old ones, a gateway's 404, and stock players' viewings | Mended |
| [A stop](n-edge-stop-drops-new-connections.md) | An edge that stopped hung up on connections that it had just accepted | Mended |
| [T21-7](T21-7-controllers-in-bursts.md) | Controllers that ran in short bursts made no plans | Mended |
| [T20-1, T20-2, T20-6](T20-tallies.md) | The report counted slow motion as a wait, and lost a replay's end | Mended |
| [T21-1, T21-2](T21-1-a-cut-off-server-answers.md) | A server that was cut off called the venue dead, and denied a report | Mended |
| [T21-4](T21-4-fans-with-no-picture-vanish.md) | Fans with no picture vanished from the status of a venue with edges | Mended |
| [T29-3](T29-3-link-that-flaps.md) | Fans on a link that flaps dropped out of the count of those cut off (also K22) | Mended |
| [K23](K23-report-across-a-split.md) | The report's peaks and events were wrong after a split | Mended |
| [K10](K10-can-stop-and-a-silent-origin.md) | `can-stop` spared an origin that might have the only copy of a replay | Mended |
| [K11](K11-restore-loses-drains.md) | A restore lost drains, revocations and the last report (also T44-1) | Mended |
| [N-desk-11](K24-witnesses-in-the-status.md) | The status hid faults of witnesses, and can-stop spared an edge that some fans needed | Mended |
| [N-witness-1](K24-witnesses-in-the-status.md) | A machine with two host names votes twice | **Open** in part |
| [N-desk-11](K24-witnesses-in-the-status.md) | The status hid faults of witnesses | **Open** in part |
| [N-witness-1](K24-witnesses-in-the-status.md) | A machine with two host names votes twice | [Mended](../marks-and-confirmation.md#machines) |
| [T37-4](T37-4-cut-stops-two-controllers.md) | Two controllers that were cut apart did not resume | Mended |
| [K6](K6-old-disk-and-clocks-that-went-back.md) | An old disk won if the clocks had gone back and no edge called | Mended |
| [K31](K31-plan-under-dropped-roots.md) | An edge whose plan was signed under dropped roots had to be restarted | Mended |
| [K44](K44-metrics-hang.md) | `/metrics` did not answer with a million viewers | Mended |
| [N-desk-9](n-desk-9-pass-with-no-majority.md) | The last controller refused a desk's pass | Mended |
| [N-desk-10](n-desk-10-loss-after-a-clean-move.md) | A clean move of etcd said that drains may have been lost | Mended |
| [T44-3](T44-3-move-to-a-used-store.md) | A move to a store that had been used before lost drains and revocations | Mended |
| [T44-4](T44-4-etcd-certificate.md) | A refused certificate of etcd was named nowhere | Mended |
| [T46-1](T46-1-what-the-new-report-broke.md) | What the report from facts broke (also T46-2, T46-3) | Mended |
| [N-report-2](n-report-2-stall-that-was-given-up.md) | A stall that the fan gave up on was never reported | Mended |
| [N-stock-report](n-stock-report-last-event.md) | A stock player that came just after a new event counted in the last one too | Mended |
| [N-leader-1](n-leader-1-replaced-as-a-cut-heals.md) | A healthy leader was replaced when a cut healed | Mended |
| [T49-1](T49-1-renumbered-controller.md) | A controller that a reload gave another address lost its fellows or its proof (also T49-3) | Mended |
| [N-desk-12](n-desk-12-waking-controller-blames-another.md) | A controller that had just woken called a healthy one unwell | Mended |
| [T50-2](T50-2-move-during-a-rollback.md) | A move during a rollback brings an undone drain back | Mended |
| [N-report-1](n-report-1-minutes-missing.md) | A kill soon after the last fan lost minutes of the report | Mended |
| [T20-7](T20-7-a-proof-lapses-between-two-starts.md) | Plans resume 10 s late after a stop of about 11 s | Superseded: they now wait for an operator |
| [T22-5](T22-5-rtsp-dial-taken-by-a-child.md) | A camera that pushed by RTSP was sometimes locked out for a minute | Mended |
| [T23-6](T21-5-a-restore-lost-newer-replays.md#t23-6) | A restored event split the night's report | Mended |
| [T27-1, T27-4](T27-1-one-clip-deleted-every-replay.md) | One clip deleted every replay, and a report kept a wrong number | Mended |
| [T27-2](T21-5-a-restore-lost-newer-replays.md) | A backup's pending replays outlive newer ones | [Mended](../known-order.md) |
| [T27-3](T27-3-a-removed-camera-stays.md) | A camera that has left the venue file stays listed | Mended |
| [WorseStorms](n-phone-stuck-at-the-camera.md) | A fan who joined a camera at its first picture could never climb | Mended |
| [Joined files](n-publish-joined-files.md) | Of files that were joined end to end, only the first was published | Mended |
| [T26-1, T26-2](T26-1-live-cameras-by-http.md) | A camera by HTTP or TCP got wrong dates, and one of JPEG the wrong speed | Mended |
| [T26-4, T26-5](T26-4-cameras-that-push.md) | RTSP over UDP never came on the air, and RTMP lost some AAC | Mended |
| [A test's camera](n-console-test-camera-stops.md) | The console's browser test failed if the browser was slow | The test was wrong |
| [T25-5 to T25-7, T27-5 to T27-7](T25-5-a-withdrawn-cut-came-back.md) | A withdrawn cut came back, and cuts that were made were refused | Mended |
| [T30-1](T25-5-a-withdrawn-cut-came-back.md#what-makes-two-takes-twins) | A backup's withdrawal deleted tonight's cut of the same request | Mended |
| [N-twins-1](T25-5-a-withdrawn-cut-came-back.md#what-remains) | A late repeat of a cut counts as another replay | [Mended](../known-order.md) |
| [T30-3](T25-5-a-withdrawn-cut-came-back.md#what-remains) | A withdrawal that only edges know misses a cut's second take | [Mended](../known-order.md) |
| [T25-3, T25-4](T25-3-video-beyond-a-partition.md) | One partition between servers stalled fans who could reach an edge with video | Mended |
| [T31-1 to T31-5](T31-1-passes.md) | In a partition, honest phones got 1.7 times a link, and left the video for an edge that had restarted | Mended; T31-4 only bounded |
| [T28-3](T28-3-counted-pictures.md) | A camera with no time stamps began at the wrong speed | Mended |
| [T28-6](T26-1-live-cameras-by-http.md) | A camera in fragmented MP4, HLS or DASH is paced like a recording | Mended |
| [T28-7](n-publish-joined-files.md) | MPEG-TS that is joined to another format was left out | Mended |
| [N-desk-1](n-desk-1-goal-lost-with-its-controller.md) | A marked goal was lost with the console's controller | Mended |
| [N-desk-2](n-desk-2-silent-sign-out.md) | A sign-out failed in silence | Mended |
| [N-desk-3](n-desk-3-lines-that-outlast-their-truth.md) | The console went on saying what was no longer so | Mended |
| [N-desk-4](n-desk-4-presses-and-dead-ends.md) | Double presses, dead ends and a broken layout in the console | Mended |
| [N-desk-5](n-desk-5-old-title-in-the-report.md) | The report kept a replay's old title | Mended |
| [N-desk-6](n-desk-6-top-rung-with-no-video.md) | A viewer with no video was said to have the top rung | Mended |
| [N-desk-7](n-desk-7-can-stop-and-a-lapsed-edge.md) | Can-stop spared an edge for one whose certificate had lapsed | Mended |
| [N-fan-1](n-fan-1-withdrawn-replay-stays.md) | A withdrawn replay stayed on a paused page, and left a playing one with no word | Mended |
| [N-fan-2](n-fan-2-words-rewind-and-small-screens.md) | A revoked fan was told to scan again, a stopped camera could not be rewound twice, and short screens hid the titles | Mended |
| [N-roam-1](n-roam-1-old-radios-stop.md) | The old radio's Stop took a roamed phone off its new one | Mended |
| [N-roam-2](n-roam-2-place-by-address.md) | A place by address outranked later roams, and the reverse | Mended |
| [N-roam-3](n-roam-3-answers-to-accounting.md) | Accounting was answered before it was kept, and from another address | Mended |
| [N-app-1](n-app-1-two-networks.md) | An app with two networks asked over the dead or unserved one | Mended |
| [N-app-2](n-app-2-good-ticket-called-refused.md) | A good ticket was said to be refused | Mended |
| [Cameras](n-camera-gap-after-a-backlog.md) | A gap after a backlog was taken for a jump | Mended |
| [Cameras](n-camera-reload-keeps-the-take.md) | A reload gave one segment two contents | Mended |
| [Cameras](n-camera-password-in-the-log.md) | A camera's password was logged | Mended |
| [Cameras](n-camera-dead-playlist.md) | A dead HLS camera looped its last seconds as live | Mended |
| [Cameras](n-camera-withdrawn-store.md) | A relay's store brought withdrawn footage back | Mended |
| [Cameras](n-camera-withdrawal-swaps-encoders.md) | A withdrawal handed the feed to the earlier encoder | Mended |
| [Cameras](n-camera-late-reports.md) | An RTSP camera's sound stayed 0.6 s late | Mended |
| [Cameras](n-camera-http-by-suffix.md) | MPEG-TS by HTTP was known only by its suffix | Mended |
| [Cameras](n-camera-rtmp-sound.md) | An RTMP camera's sound never returned after its decoder died | Mended |
| [Cameras](n-camera-hang-at-connect.md) | A camera that hung as it connected was lost for a minute | Mended |
| [Cameras](n-camera-rtsp-digest.md) | With Digest, an RTSP camera was asked for a loopback address | Mended |
| [Cameras](n-camera-rtmp-forms.md) | RTMP aggregates were dropped, and high chunk streams hung up on | Mended |
| [Cameras](n-camera-mute-still.md) | A recording with no sound lost its still time | Mended |
| [Cameras](n-camera-odd-sound.md) | Sound of 12 channels cost a camera its picture | Mended |
| [Cameras](n-camera-transparency.md) | A transparent logo became a white screen | Mended |
| [Cameras](n-camera-interlacing.md) | Wide pictures, and those that only the container marks, stayed combed | Mended |
| [Cameras](n-camera-avi-delay.md) | B-frames in AVI made the sound early | Mended |
| [Cameras](n-camera-title-sets-length.md) | A chapter's title set a clip's length | Mended |
| [Cameras](n-camera-lost-ends.md) | MPEG-TS with a lost end, and short losses, were published | Mended |
| [Cameras](n-camera-loop-skips-joined.md) | A loop skipped files that were joined to it | Mended |
| [Cameras](n-camera-slow-pictures.md) | A camera with 2 pictures a second was dated 2 s late | Mended |
| [Cameras](n-camera-many-slices.md) | An origin refused pictures of over 50 slices | Mended |
| [N-camera-2 to N-camera-6](n-camera-what-cannot-be-told.md) | What a source does not show | Limits, which the manual states |
| [Cameras](n-camera-never-missing.md) | A camera that no edge had was never `Missing` | Mended |
| [Cameras](n-camera-lost-middle.md) | MPEG-TS that had lost packets from its middle was published | Mended |
| [Cameras](n-camera-zero-tags.md) | Colour tags of all zeros cost a camera its picture | Mended |
| [Cameras](n-camera-rtsp-forms.md) | Two forms of RTSP were misread | Mended |
| [Cameras](T43-1-forms-of-rtmp-and-rtsp.md) | T43-1, T43-5, T43-6: three forms of RTSP and RTMP cost a camera its picture | Mended |
| [Cameras](T43-3-unordered-channels.md) | T43-3: 4, 8 or 16 channels in no stated order were all mixed in | Mended |
| [Cameras](T43-2-early-sound-in-a-cut.md) | T43-2: a cut of another maker's camera froze for 1.7 s on the page | Mended |
| [Cameras](n-camera-doubts-on-the-real-system.md) | A hang-up put all of a camera in doubt, and the built page showed no doubt | Mended |
| [Cameras](T45-4-long-store.md) | T45-4: a camera with over 12 s in store was paced as a recording | Mended |
| [Cameras](T43-7-turned-fields.md) | T43-7: an interlaced clip that was turned by a quarter stayed combed | Mended |
| [Cameras](n-camera-lone-stamp.md) | Sound fell silent after a change of its sample rate | Mended |
| [Cameras](n-camera-starved-dates.md) | An encoder that was short of processor time dated late | Mended |
| [T53-5](T53-5-dash-goes-back.md) | A DASH camera repeated 14 s, and stayed that late | Mended |
| [T53-7](T53-7-playlists-drift.md) | HLS and DASH cameras were dated once | Mended |
| [T56-1](T56-1-dash-in-jerks.md) | DASH with a long window came in jerks (also T64-1 to T64-7) | Mended |
| [K16 to K21](K16-to-K21-cameras.md) | Limits of cameras that had no test | Mended, or **open** under other ids |
| [T61-3](T61-3-whole-clips-refused.md) | `kestrel publish` refused two whole files | Mended |
| [T53-8](T53-8-rate-near-25.md) | A JPEG camera at 24.7 a second was in doubt for good | Mended |
| [N-camera-1](n-camera-1-recording-rushes.md) | A recording of no stated length rushed its first 12 s | Mended |
| [N-camera-5](n-camera-5-dash-lag.md) | DASH was dated seconds late | Mended. Where no segment can be found, it is flagged |
| [N-camera-7](../check-of-v0.6.0-video-in.md#left) | AAC that lists its channels lost its centre by RTSP or from a playlist | Mended, but for MPEG-TS inside RTP |
| [N-camera-6](n-camera-6-restart-replays-a-playlist.md) | A restarted encoder played an ended playlist again | Mended |
| [Cameras](n-camera-doubts-come-late.md) | A doubt missed early cuts, and never reached fans | Mended |
| [T34-1](T34-1-app-and-a-silent-edge.md) | No app could start while the first edge at the doors was silent | Mended |
| [T34-3](T34-3-hlsjs-skips-a-paused-replay.md) | The library with hls.js left out a minute of a paused replay | Mended |
| [T34-4](T34-4-element-paused.md) | The library skipped as much as its element had been paused for | Mended |
| [T34-6](T34-6-second-radio-dropped.md) | The Go client dropped its second radio in silence | Mended |
| [T34-7](T34-7-paused-viewer-forgets.md) | The Go client forgot its place once paused | Mended |
| [T34-9](T34-9-b-frames-in-the-gateway.md) | The gateway stamped B-frames as shown before they were decoded | Mended |
| [T34-10](T34-10-gateway-stays-silent.md) | The gateway stayed silent after a take with no sound | Mended |
| [T34-13](T34-13-new-alias-is-a-roam.md) | A new alias moved a phone back to a radio that it had left | Mended |
| [T34-14](T34-14-gateway-hangs-a-replay.md) | The gateway hung a replay's segment once its ticket had ended | Mended |
| [N-alert-1](n-alert-1-camera-off-after-a-restart.md) | No alert came for a camera that stayed off after a restart | Mended |
| [Cameras](n-camera-first-rtsp-picture.md) | An RTSP camera's first picture was shown before its time | Mended |
| [T35-5](T35-5-no-plans-at-a-start-of-prometheus.md) | Each start of Prometheus paged that there were no plans | Mended |
| [N-desk-8](n-desk-8-changes-of-addresses.md) | The playbook cannot add an origin, or move a node that others dial | Mended |
| [N-fan-3](n-fan-3-rewind-past-a-restart.md) | A fan cannot rewind past an encoder's restart | Mended |
| [N-app-3](n-app-3-gateway-numbers-go-back.md) | A restarted gateway's numbers can go back | Mended |
| [T33-7](T33-7-half-a-last-segment.md) | The gateway passed half a replay's last segment for a whole one | Mended |
| [T38-1 to T38-6](T38-1-what-the-playlist-mends-broke.md) | What the mends of cameras broke | Mended |
| [N-replays-5](n-replays-5-heavy-upload.md) | One heavy upload expired every other replay | Mended |
| [N-replays-6](n-replays-6-repeated-command.md) | A repeated command left a withdrawn cut playing | Mended |
| [N-replays-7](n-replays-7-twins-counted-twice.md) | A repeated cut expired a replay early | Mended |
| [N-replays-8](n-replays-8-unread-disk.md) | An origin that had not read its disk answered as if it were empty | Mended |
| [N-replays-9](n-replays-9-forgotten-event.md) | A passing read error made the origins forget the event | Mended |
| [N-replays-10](n-replays-10-missing-file.md) | A replay that had lost a file was not reported | Mended |
| [N-replays-11](n-replays-11-newest-left-the-list.md) | Older replays pushed the newest out of the fans' list | Mended |
| [N-replays-12](n-replays-12-uploads-refused-or-cut.md) | Uploads were refused, shortened or dropped wrongly | Mended |
| [N-replays-13](n-replays-13-cutoff-by-clock.md) | A camera's withdrawal went by wall clocks | Mended |
| [N-replays-14](n-replays-14-wrong-lists.md) | The list showed a withdrawn replay, and an origin that lacked an angle | Mended |
| [N-replays-15](n-replays-15-restored-event.md) | After a restore, origins and edges were in different events | Mended |
| [N-replays-16](n-replays-16-full-disk-expiry.md) | A lone origin with a full disk expired replays by limits that might be old | Mended |
| [N-replays-17](n-replays-17-venue-changes.md) | A change of the venue file cost replays their playback, or kept a camera off | Mended |
| [N-replays-18](n-replays-18-cuts-misstated.md) | A cut misstated what it lacked | Mended |
| [N-replays-1](n-replays-1-short-name.md) | A short name could delete another replay than was meant | Mended |
| [N-replays-2](n-replays-2-forgotten-withdrawal.md) | A withdrawal is undone if every node that knew it is down or wiped | Mended; the loss of every copy is a limit |
| [N-replays-3](n-replays-3-pause-costs-an-angle.md) | A pause between settling and cutting could cost an angle | Mended |
| [N-replays-20](n-replays-20-held-angle.md) | An angle that was held alone could not be offered | Mended |
| [N-replays-21](n-replays-21-cut-off-controller.md) | A controller that was cut off held up a cut | Mended |
| [N-replays-22](n-replays-22-bad-while-saving.md) | The status was bad while both origins saved a replay | Mended |
| [N-replays-23](n-replays-23-rollback-to-v0.2.md) | A rollback to v0.2.0 expires replays early | Mended |
| [T43-4](T43-4-cut-across-new-settings.md) | A cut across new settings did not say where its end was | Mended |
| [N-replays-4](n-replays-4-earlier-encoder.md) | After the origins restarted, the earlier of two encoders could have the feed | Mended |
| [T29-2, T34-5](T29-2-edges-number-differently.md) | A restarted edge numbered a camera's segments differently | Mended |
| [T48-3](T48-3-returning-origin-renumbers.md) | An origin that returned alone took HLS numbers back | Mended |
| [T50-4](T48-3-returning-origin-renumbers.md) | So does one with an empty disk that hears no edge for 30 s | Mended |
| [T52-2](T52-2-withdrawal-denied-in-a-new-partition.md) | In a partition's first seconds, a withdrawal by full name got 404 | Mended |
| [T36-6](T36-6-false-links-in-a-backup.md) | A backup lost replays that were retitled while it ran | Mended |
| [T36-3](T36-3-expiry-during-a-backup.md) | A replay that expired during a backup kept a restored origin unready | Mended |
| [T36-2](T36-2-two-plays-as-one.md) | Two plays with one name were listed as one | Mended |
| [T36-4](T36-4-rollback-offers-a-held-take.md) | A rollback offered a held take | Mended |
| [T38-1 to T38-7](T38-1-what-the-playlist-mends-broke.md) | What the mends of cameras broke | Mended |

## Edges and doors

| Id | What happened | State |
|---|---|---|
| [N-doors-1](n-doors-1-subject-with-a-line-end.md) | `revoke` said Done, and the ticket played | Mended |
| [N-doors-2](n-doors-2-video-outlasts-its-ticket.md) | A stock player's video outlasted its ticket | Mended |
| [N-doors-3](n-doors-3-damaged-or-unread-files.md) | An edge took a damaged or unread file at its word | Mended |
| [N-doors-4](n-doors-4-following-the-key-set.md) | An edge lost track of `doors.jwks` | Mended |
| [N-doors-5](n-doors-5-verdict-before-the-facts.md) | A returning edge judged tickets on old facts | Mended |
| [N-doors-6](n-doors-6-revoked-nodes.md) | An edge's revocation did nothing, or did not last | Mended |
| [N-doors-7](n-doors-7-long-replay.md) | One long replay kept a restarted edge dark | Mended |
| [N-doors-8](n-doors-8-hung-disk-slows-the-edge.md) | A replay on a hung disk dropped live fans to the lowest rung | Mended |
| [N-doors-9](n-doors-9-open-by-default.md) | Ports were open on every interface | Mended |
| [N-doors-10](n-doors-10-a-viewer-for-each-edge.md) | One ticket was a viewer for each edge | **Open** in part |
| [N-doors-11](n-doors-11-flood-takes-places.md) | A flood of tickets took a watcher's place | Mended |
| [N-doors-12](n-doors-12-cut-off-edge-keeps-players.md) | An edge that was cut off kept hls.js frozen | Mended |
| [N-doors-13](n-doors-13-radius-secret.md) | The steps after a break-in left the access points' secret | Mended |
| [N-doors-14](n-doors-14-slips-in-the-venue-file.md) | `init` blamed the wrong line, and took a doors' address that nobody could dial | Mended |
| [N-doors-15](n-doors-15-shared-clip-cache.md) | Two first starts of the demo both failed | Mended |
| [T34-2](T34-2-one-rung-has-no-steering.md) | hls.js on a single rung ended when its edge was killed | Mended at a new address; **open** at the old |
| [N-players-13](n-players-13-hung-edge.md) | A stock player waits at an edge that hangs | A limit |
| [N-players-14](n-players-14-second-init-segment.md) | ffmpeg 5.1 is garbled by an encoder's new settings | Mended |
| [T60-1](T60-1-player-opened-after-a-withdrawal.md) | A player that was opened just after a camera's withdrawal quit | Mended |
| [T61-2](T61-2-angle-lacks-the-instant.md) | A replay's angle that lacked the instant jumped without a word | Mended |
| [N-players-10](n-players-10-killed-encoder-garbles-ffmpeg.md) | A killed encoder garbled ffmpeg for good | Mended |
| [N-players-11](n-players-11-withdrawal-ends-ffmpeg.md) | Withdrawing a camera ended ffmpeg for good | Mended |
| [N-players-12](n-players-12-takeover-repeats-footage.md) | Stock players saw footage again when another encoder took over | Mended |
| [T36-8](T36-8-dead-pass-in-a-second-tab.md) | A desk kept the pass of a session that another tab had ended | Mended |
| [T40-1](T40-1-heir-that-was-not-asked.md) | Can-stop counted on an origin that did not run | Mended |
| [T40-2](T40-2-replay-thrown-away-off-the-wifi.md) | The gateway threw a replay away on a network that is on no link | Mended |
| [T40-3](T40-3-repeated-start-pins-a-phone.md) | A repeated Start pinned a phone to its first radio | Mended |
| [Cameras](n-camera-race-detector.md) | Under the race detector, a camera's colours could not keep up | Mended |
| [Controllers](n-controllers-ci-full-lane-and-lost-volume.md) | Two tests of the controllers failed now and then | Mended |
| [N-replays-19](n-replays-19-settled-twin.md) | A withdrawal that only edges knew missed a settled twin | Mended |
| [T40-7](T40-7-slow-start-with-no-ipv6.md) | An app started slowly where IPv6 is lost | Mended |
| [T40-8](T40-8-gateway-watches-for-nobody.md) | The gateway went on fetching a replay for nobody | Mended |
| [T41-1](T41-1-too-many-places-with-no-plans.md) | With no plans, an overfull link can give out too many places (also T41-2) | Open |
| [T44-2](T44-2-prometheus-restart-pages.md) | A restart of Prometheus pages that every camera has stopped | Mended |
| [T44-5](T44-5-undo-by-barcode.md) | A long barcode does not undo its ticket's revocation | Mended |
| [T41-1, N-link-10](T41-1-too-many-places-with-no-plans.md) | With no plans, an overfull link gave out too many places (also T41-2) | Mended, but for an edge that dies meanwhile |
| [T45-2](T45-2-replaced-take-ends-now.md) | A fan who rewinds past a restart skips ahead, and is told a wrong time | Mended |
| [N-fan-taps](n-fan-taps-flood.md) | Links hung up on a page that changed camera too fast | Mended on the page |
| [N-fan-rewind](n-fan-rewind-two-restarts.md) | A fan who rewound past two restarts skipped the take between them | Mended |
| [T49-2](T49-2-public-by-reload.md) | Apps do not learn a public address that a reload has changed | Mended |
| [T48-2](T48-2-upgraded-gateway.md) | A gateway's numbers go back at the upgrade | Mended for `kestrel camera`'s feeds |
| [N-gateway-1](n-gateway-1-shift-of-over-31-bits.md) | An app on a 32-bit phone lost a camera whose HLS numbers had passed 2^31 | Mended |
| [K32](K32-gateway-ticket.md) | A gateway or an app that had walked in stopped for good when its ticket ended | Mended |
| [T53-1](T53-1-page-plays-a-withdrawn-replay.md) | The page played on a replay whose signed withdrawal it had | Mended |
| [T53-3](T53-3-gateway-numbers-run-ahead.md) | A second encoder put the gateway's numbers ahead, so they went back at its restart | Mended |
| [T53-4](T53-4-gateway-serves-withdrawn-camera.md) | The gateway served a withdrawn camera's footage without end (also T57-3) | Mended |
| [T53-9](T53-9-page-across-a-hole.md) | Across a camera's hole the page told a wrong time, and changed instant without a word (also T57-2) | Mended |
| [T53-10](T53-10-dead-scrubber.md) | A fan who paused as an encoder restarted had no time and a dead scrubber | Mended |
| [T60-4](T60-4-dark-in-a-three-way-partition.md) | Phones stayed dark in a three-way partition | Mended |
| [T53-11](T53-11-change-to-a-slower-camera.md) | A change to a slower camera showed an earlier instant | Mended; a live fan is told |
| [T49-5](T49-5-bound-to-a-lost-address.md) | A node stays bound to an address that its machine has lost | Mended |
| [T49-6](T49-6-certificate-of-a-refused-move.md) | A refused reload takes the new address's certificate | Mended |
| [N-desk-13](n-desk-13-tab-stays-signed-out.md) | A console stays at its form after another tab has signed in | Mended |
| [T54-3](T54-3-write-to-an-emptied-etcd.md) | A revocation was lost as an outside etcd came back empty | Mended |
| [T54-1](T54-1-restore-beside-a-stale-witness.md) | A restore dropped drains and revocations that were in the backup | Mended |
| [T54-2](T58-1-copies-of-two-histories.md) | A controller that had missed a move overwrote all that was confirmed since | [Mended](../marks-and-confirmation.md#an-outside-etcd) |
| [T53-2](T53-2-password-stays-in-the-form.md) | After a sign-out the console's form still held the password | Mended |
| [T54-4](T54-4-empty-disk-in-a-move.md) | A controller with an empty disk opened the new store before a move | Mended |
| [T53-6](T53-6-monitor-stays-dead.md) | A camera's monitor at the replay desk stayed dead after a short drop | Mended |
| [N-link-12](n-link-12-short-stop-drops-edges.md) | After a short stop, the leader planned without edges that were dialling again | Mended |
| [T51-3](T51-3-places-of-a-silent-edge.md) | With no controllers, fans who had waited took the places of a dead edge's watchers | Mended for one link, but for 1 evening in 160 |
| [N-link-13](n-link-13-higher-rungs-beside-a-lone-edge.md) | A sender keeps its higher rungs beside an edge that it cannot hear | A limit |
| [N-link-14](n-link-14-goodbye-at-a-change-of-edge.md) | A change of edge excuses a silence that begins within a second | Mended |
| [N-trust-2 to -8](n-trust-2-what-is-not-defended.md) | Gaps of the threat model that had no test | **Open** |
| [T54-5](T54-5-copy-from-before-a-loss.md) | A controller that returned after a restore overwrote what had been confirmed since | Mended |
| [T54-7](T54-7-restored-report-stays.md) | A restored report kept viewers' numbers for good | Mended |
| [T54-8](T54-8-late-restore-of-a-report.md) | A restore after the event had closed spoiled two reports | Mended |
| [T54-9](T54-9-links-down-while-fans-play.md) | After a power cut the status called links down while fans played on them | Mended |
| [T54-10](T54-10-etcd-endpoints.md) | `init` took endpoints of etcd that nobody could dial | Mended |
| [T52-1](T52-1-cut-off-sender-of-an-overfull-link.md) | An overfull link stayed jammed after its sender was cut off | **Open** in part |
| [N-playbook-1](n-playbook-1-moves-and-disks.md) | A move could take another node's disk, or leave a stopped origin's behind | Mended |
| [N-link-15](n-link-15-empty-proof.md) | An event's empty proof was read in two ways | Mended |
| [T55-1, T55-6](T55-1-faults-of-the-histories.md) | Faults in and beside the naming of histories | Mended |
| [N-link-16](n-link-16-two-links-after-an-outage.md) | With no plans, watchers of two overfull links lose places after an outage | **Open** in part |
| [T57-1](T57-1-healed-fans-stay-dark.md) | A fan whose path had healed stayed dark on an idle wire | Mended |
| [T57-4](T57-4-killed-apps-at-a-lone-edge.md) | At a lone edge, killed apps kept their places for 32 s | Mended, but for the first 10 s of the fault |
| [T59-3](T59-3-two-processes-of-one-edge.md) | Two processes of one edge throw each other off | **Open** |
| [T59-1, -2, -4, -5, T63-3](T59-2-playbook-and-disks.md) | The playbook deleted disks on its own machine, or left them behind with `stop_all` | Mended |
| [T58-1, T58-2](T58-1-copies-of-two-histories.md) | A returning copy's revocations, or a backup's drains after a move, were dropped | Mended |
| [T62-1](K24-witnesses-in-the-status.md) | `can-stop` counted a witness with two names twice | Mended |
| [T62-2](T62-2-rollback-with-a-snapshot.md) | A copy's old undo beat a later drain of v0.5.2 | Mended |
| [T62-3](T62-3-revocation-behind-many-others.md) | A returning controller's only copy of a revocation was dropped behind 512 others | [Mended](../marks-and-confirmation.md) |
| [T62-4](T62-2-rollback-with-a-snapshot.md) | A restored copy's undo beat a later drain of v0.5.2 | Mended |
| [N-witness-2](n-witness-2-write-that-was-passed-over.md) | A write was confirmed though the store never had it | Mended |
| [N-link-17](n-link-17-wait-for-a-dead-edge.md) | After a short stop, controllers waited for an edge that had died before it | Mended |
| [N-desk-14](n-desk-14-sign-out-beyond-a-partition.md) | A controller that is cut off takes a session that has ended since | **Open** |
| [T59-6](T59-6-revoked-and-playing.md) | A revocation by the API, or of several tickets, was confirmed and missed its ticket | Mended |
| [T59-7](T59-7-ops-on-loopback.md) | The manual did not say that `ops` may listen on loopback | Mended in the manual |
| [T60-2, T63-1, T63-2](T60-2-ends-that-nobody-heard.md) | The report lost viewings that ended while an edge heard no controller | Mended |
| [T61-1](T61-1-desk-in-a-hole.md) | In a camera's hole, its monitor showed another instant | Mended |
| [Two paths](two-paths-lost-together.md) | The Go client panicked when two paths dropped together | Mended |
| [RADIUS and JWKS](radius-and-key-sets.md) | Lawful accounting, leases and keys were refused | Mended |
| [A radio's reserve](radio-turns-away-fans-that-fit.md) | A radio turned away fans whom it could carry | Mended |
| [N-chance-1 to -3](n-chance-tests-that-passed-by-luck.md) | Eight simulations passed only on their own dice, and fail since messages changed size | **Open** |
| [N-camera-8 to -10](n-camera-8-changing-muxers.md) | A muxer that changed its PES lost video, and misaligned B-frames played out of order | Mended, but for three narrow cases that are **open** |
| [N-check-30](n-check-30-shards-epochs.md) | The judge read only the sum of a link's shards | Mended |
| [N-players-16](n-players-16-hlsjs-in-an-outage.md) | hls.js on an edge ended at a blackout, or in a long drop | Mended |
| [N-players-15](n-players-15-half-a-part.md) | A withdrawal can garble ffmpeg for good | **Open** |
| [N-app-10, N-app-11](n-app-10-rewinds.md) | The gateway would not rewind again after a blackout, and the page rewound past its ticket | Mended |
| [N-link-30](n-link-30-two-full-links.md) | Watchers of two full links keep stuttering after a rush or an edge's death | **Open** |
| [N-shards-1](n-shards-1-slow-wire.md) | Several senders are slow to see that their wire has slowed | **Open** |
| [N-desk-20](n-desk-20-actions-with-no-origin.md) | Actions were not logged while both origins were away | Mended |
| [A missed approval](a-missed-approval.md) | An origin that had missed an approval ended the replay's viewings | Mended |
| [N-hostile-1](n-hostile-1-scraper.md) | One scraper took 5% of a full link | Mended, but `make hostile` still fails on few cores |
| [N-phone-100](n-phone-100-standby-repeats.md) | A change of encoder shows footage again | **Open** |
| [N-origins-11](../fewer-calls.md#what-stands-in-the-way) | The lowest rung is seconds late when origins suddenly lose most of their processor time | **Open** |
| [N-rights-2](n-rights-2-restart-after-a-lift.md) | An origin that restarts just after a lift refuses footage from after it | **Open** |
