# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures are from the commit and machine that the entry names, and are not kept up to date. Start with the first.

[The bugs](bugs/README.md) have an index of their own. [What their mends cost](cost-of-the-mends.md) and [the errors of the judge](judge-errors.md) have a page each.

## The aim, and the research

- [The main job](main-job.md): match night, why the number is the wait of the slowest 1%, and its target.
- [Where the time goes](where-the-time-goes.md): match night at full size, phase by phase beside its limit, and what gives way past it.
- [Versions](versions.md): `v0.1.0` to `v0.3.0`, the floor under the wait, and the runs of each.
- [The figures of v0.6.0](figures-of-v0.6.0.md): every full-size run beside v0.5.3, v0.1.0 and nginx, and the earlier tables that they replace.
- [Fair allocation](research-fair-allocation.md): why raising everyone a rung at a time beats prices and linear programs.
- [Fenced failover](research-fenced-failover.md): why store and link both check the epoch, and why that is not enough.

## Phones and links

- [Subscriptions and parts](parts.md): the protocol, both sides of four trade-offs, and what each rule buys.
- [The first part](first-part.md): why drills waited twice as long as simulations, and why a few fans fell two rungs under loss.
- [Shedding](shedding.md): a link's ceiling, against a plan that books less.
- [A second path](second-path.md): a late part is asked for twice, and not moved.
- [Round trips](round-trips.md): one for a tap and three for a cold phone, where there were two and six.
- [Four parts of a link, and one list](one-list.md): the split of `Link`, why one budget for all without a grant lost, and what each rule of admission buys.
- [The order of sending](link-order.md): deadline order, against equal shares and pacing.
- [Dialling](phone-dialling.md): two clients' rules for redialling became one, in the phone's core.
- [One choice of rung](one-choice-of-rung.md): one forecast of the buffer in place of four sets of rules, and what each remaining rule buys.
- [Six wrong forecasts](phone-forecasts.md): lost footage, useless helpers, heavy scenes and failed links, and what lost.
- [Where the quality goes](where-quality-goes.md): taps and the ends of replays, and four cures that gained nothing.
- [Spares](spares.md): a phone holds more paths than a plan can use, and gives none up to try another.
- [One proof of what is current](one-proof.md): smaller, but slower for cold phones and dearer on the air. It lost.
- [How near the camera](near-the-camera.md): why the default is still 2.5 s, and why phones report as often as before. Its rule for falling back has been replaced.
- [On schedule](on-schedule.md): a tap lands at the delay and screens stay in step, what that costs, why it cannot start at its fair rung, and rules for radios that were taken back.
- [Bytes beyond a partition](bytes-beyond-a-partition.md): why no rule bounds what two edges send while they cannot hear each other.
- [Limits of the defences](limits-of-the-defences.md): what a stranger, a ticket or a stolen edge can still do, and which of that has a mend.
- [Edges and links](edges-and-links.md): a server is not a bottleneck, and what each of them keeps.
- [Placement](placement.md): which edge sends on a link, judged by what its phones get; overload; roaming.
- [A drained link as the last resort](drained-links.md): places are given out first, and fans are moved afterwards.
- [Faults at one second](faults-at-one-second.md): why a dead radio and a sagging wire cost seconds, who gives way on an overfull radio, and what each rule gained.
- [Rooms](rooms.md): where the seconds went when half the edges fell silent, and what each cure gained.
- [Shards](shards.md): several senders on a large link, their check of promise 1, and a wire that slows under them.
- [Handovers](handovers.md): the fence between two edges, and how a planned move came to cost no rung.
- [A standby connection](standby-connection.md): a standing one against a dial on failure, and why quicker detection beat both.
- [The locator's sources](locator.md): dating facts by when they began.
- [Rates to senders](rates-to-senders.md): an edge of a large venue reads only the rates that it needs.
- [What messages cost on the air](cost-of-messages-on-air.md): 12% of a narrow radio and 25% of a wide one, in ns-3, and what gathering writes gained.
- [The link's meter](link-meter.md): keeping the queue in the link, and measuring wire and paths.
- [Who owns a path](who-owns-a-path.md): the kernel's window against our own, and the estimator that replaced that meter.
- [The dial storm](dial-storm.md): why the full hall fell over when an edge died, and why phones now dial later. Its limit of one handshake for each tick is replaced.
- [A storm of reconnections](reconnection-storm.md): a reset was taken for a failed edge, and held handshakes brought more dials. Its limit on handshakes by time is replaced by the next entry.
- [A storm of dials that feeds itself](storm-that-feeds-itself.md): handshakes began faster than an edge finished them, and starved its plans. Edges now share their cores, and phones back off.
- [The roofline](roofline.md): what a Gbit/s costs on edges, the floors of cost and wait, short trains, and a machine that stands still.
- [The edge's process](few-threads.md): huge pages, TLS records of our own, as few workers as the load needs, and why 0.30 is missed.
- [Visits](visits.md): fewer writes, statuses, polls and reports, and why half the writes is far from half the time.
- [What one link carries](link-throughput.md): about 3 Gbit/s a core, and why one process should be told less.
- [The cost in CPU](cpu-cost.md): what a full house costs, and where it goes. The link's part is replaced by [the tick](link-tick.md).
- [Hashing once](seams.md): pieces are checked at the seams of the segment's own hash.
- [The Go client's buffers](client-buffers.md): video stays where it was read, and no signature is checked twice.
- [Statements and challenges](statements.md): what a phone believes of a feed, and how it proves that a camera is live.
- [Hostile phones](hostile-phones.md): what a few liars could make a link believe, and what stops them now.
- [The viewer in a browser](players-in-the-browser.md): hls.js gets one level, which lists only what has arrived. The fan page has left hls.js: see the next.
- [Parts in the browser](media-source.md): straight to Media Source, kept to the phone's time, with a codec made from the Go.
- [Seeks, slow motion and angles](seeking.md): all are a tap with a start and a speed, and what starting between key frames costs.
- [Clients on edges](clients-on-edges.md): which requests are redirected, how steering renames a player, and whose word on an edge counts.
- [The doors](doors.md): edges sign tickets for viewers of their own, and what the rush costs.
- [Screens near the camera](screens-near-the-camera.md): the element keeps to each part's time, the gateway serves parts, and angles divide one grant. It replaces the rule for speed in the last.
- [Stock players and the gateway](players-stock.md): plain HLS goes through the same queue as any phone, and the link picks its rung.
- [The link's core](link-core.md): every decision in a pure state machine, and who carries out its work. That driver is replaced by [the tick](link-tick.md).
- [A link that runs on a tick](link-tick.md): no goroutine for a phone, where the processor time still goes, and BBR on a real kernel.
- [What a link and the crowd could still save](cost-of-parts.md): fingerprints in place of signatures, a crowd that shares its checks, and why the link misses its aim.
- [A link's lock](link-lock.md): one HLS request froze a link, so a response's own goroutine now writes it.
- [One ticket, one screen](one-ticket.md): idle capacity is rationed in playing time.
- [The list of feeds](programme.md): pages get the newest replays, as changes, from two links.
- [HLS across takes](hls-takes.md): the origins shift a take whose seqs go back, so all edges number alike.
- [Airtime](airtime.md): planning and sending on radios, with one window for all of a radio's phones.
- [Promise 5 on radios](floors-on-radios.md): floors by the usual time, and the other causes of broken evenings.
- [Where promise 5 stands at v0.5.3](promise-5-at-v0.5.3.md): the counts, and the causes on Wi-Fi.
- [Promise 5 on radios, a third tracing](runs-on-sparse-radios.md): the causes that are left, and seven rules that lost.
- [Rates that jump](jumps-in-rates.md): how an edge sees a fade that nobody reports, and its end.
- [Equal turns, and runs of other traffic](turns-on-radios.md): the breaches on radios by cause, and what halved them. Its window and its lagging paths are replaced by the next.
- [Borrowed airtime](borrowed-airtime.md): when a radio takes turns from other traffic, who waits for whom, and thirty rules measured in random combinations.
- [Who gives way on a radio](who-gives-way.md): weak phones cut off to refill buffers, guests with no window, and why random Wi-Fi evenings still break promise 5.
- [The window on wires](window-on-wires.md): why wires keep their trials.
- [Solo rates](solo-rates.md): two ways to learn each phone's rate without being told.

## The solver

- [Its method](solver-method.md): every plan is rebuilt from the lowest rung up, so nobody is evicted.
- [Splits](solver-splits.md): how far a viewer's split is bent for someone else's rung.
- [Steady plans](solver-steadiness.md): wobbling readings, climbing, and turns at the odd rung.
- [Its scale](solver-scale.md): sectors side by side, for 100,000 and 1,000,000 viewers.

## The controllers

- [Failover](controller-failover.md): every controller hears every link, so a standby plans at once.
- [Restarts](controller-restarts.md): the members never change, and a replica that returns copies a log before it votes.
- [Empty and old disks](controller-disks.md) (replaced by the entry above): a replica rejoined as a learner.
- [Witnesses](witnesses.md): quorums share two machines, so one restored snapshot loses no drain. Its Paxos is replaced by the next.
- [Marks and confirmation](marks-and-confirmation.md): an undo names what it undoes, copies join by union, and a change acts before the witnesses confirm it.
- [A power cut needs nobody](power-cut.md): witnesses vouched for two disks of three. Replaced: that lost plans, so [controllers wait](power-cut.md#the-return-is-withdrawn).
- [Levels](levels.md): edges sum up each radio and deal its grants, so a slot's cost goes by the links.
- [One slow edge at a time](one-slow-edge-at-a-time.md): short origins made the leader put all links on one edge.
- [A stadium's slot](controller-slot.md): a true benchmark, sectors cut by the graph, and where the time still goes. On radios it is replaced by [levels](levels.md).
- [Their scale](controller-scale.md): the slot at 100,000 viewers, and where it is first missed.
- [Real machines](real-machines.md): every run with packets of 1,500 bytes, two collapses of the origins, and where a stadium's slot goes.
- [The hall and a race meeting on separate machines](real-servers.md): shared edges through a power cut and a room's loss, and a storm of dials that did not end.
- [Stops of the network](network-stops.md): link, plan and phone all wait a second before they give up rungs.
- [Overload](overload.md): packets, not bytes, why stalls fed themselves, and what a link then shed. Its governor is replaced by the next entry.
- [Giving way by slack](slack-loop.md): where a starved edge's time went, and how half of it now keeps the hall playing. Its silences are replaced by [visits](visits.md).
- [Tired nodes](tired-nodes.md): a process that is short of processor time says so, and others lead for it. Its part on origins and relays is replaced by [the relay's own rule](supply-parts.md).
- [The console](console.md): any replica answers, and the page asks every slot.
- [A link that lies](lying-links.md): signed plan IDs instead of votes, and tickets as proof for reports (replaced by the seal alone).
- [Sealed reports](sealed-reports.md): why no rule at the controller can tell a phone from a link that has its ticket, and the secret that does.
- [What links say for themselves](links-own-word.md): that a plan omits a viewer, and what each path carries.
- [Health, locks and certificates](health.md): counting missed checks, what a peer could hold up, and naming what has expired.
- [The limits of the defences](limits-of-the-defences.md): what a stranger or one ticket can still do, and why.
- [Trust](trust.md): roles in certificates, three roots, and a password for browsers.

## From camera to link

- [Commentaries and captions](commentaries.md): why a change of sound is a seek, and why stock variants are silent when there are several.
- [Tracks](tracks.md): rungs, sound and captions apart, a take's own part length, and why sound rides in the picture's piece.
- [Encoders and origins shed](origins-shed.md): the base's delay as a price, and why fewer calls mattered more than fewer bytes.
- [Fewer calls to a short origin](fewer-calls.md): 6 of its 29 calls a second brought video; what each cut gained, and the late first second that remains.
- [The encoder's outbox](outbox.md): footage that slow origins have not taken is kept, and the hole is filled after the newest.
- [Cutting segments](camera-cutting.md): ffmpeg only encodes, so a feed has no seam when its camera drops.
- [Following a source](camera-sources.md): stamps, tracks and colours are decided between ffmpeg's decoder and its encoder, and a gap is a hole. Its RTSP is replaced by [RTP as packets](rtp-as-packets.md).
- [A delay for each feed, and short parts](short-parts.md): where the encoder's time went, what an origin pays for a part, and why polls starved a short origin. It replaces what [pass-through](pass-through.md) says of sound.
- [Pass-through](pass-through.md): segments follow the encoder's key frames, and sound and captions follow the picture's stamps.
- [RTP as packets](rtp-as-packets.md): RTSP and WHIP without ffmpeg, and why the camera did not get smaller.
- [Whole pictures](whole-pictures.md): where a live picture waited before it was decoded, and why not every source is remuxed into one path.
- [Sound alone](sound-alone.md): when an encoder takes a source for a radio.
- [A standby encoder](standby-encoder.md): it keeps its last seconds, and begins a take with them.
- [Cameras' keys and passwords](cameras-keys.md): each role gets only its secrets, each camera its own key, and why SRT moved to gosrt.
- [Stated capture times](stated-capture-times.md): a source's own time of day where it is plausible, and else its arrival, labelled so.
- [Capture times](capture-times.md): a date is right or in doubt, and the doubt goes before its part.
- [What a source must state](what-a-source-must-state.md): which channels fans hear, both fields of a frame, and when a URL is live.
- [Playlists as cameras](camera-playlists.md): only a playlist that grows is live, and it plays at a fixed lag.
- [Titles, events and clips](events-and-edits.md): changes that origins can merge, in whatever order they come.
- [What a cut is of](cut-of-an-interval.md): an interval of the venue's time, spliced from every take, and made once.
- [What origins save](origin-what-is-saved.md): replays go to disk, and live feeds stay in memory.
- [Old data](old-data.md): what is migrated, and why old footage is left as it is.
- [Who settles a name](origin-names.md): makers draw takes, origins settle short names, and a logical clock orders replays. Its order of expiry has been replaced.
- [Only an exact name or a known order deletes](known-order.md): a cut is known by its request, doubt holds a replay, and lineages order expiry.
- [What a short name may touch](short-names.md): only full names are withdrawn, and an angle's name follows its replay's.
- [The origins' log](origin-log.md): withdrawals, unsettled names and first disks are a set that a majority of the controllers keep, and a count orders a camera's withdrawals.
- [The supply tree](supply-tree.md): links relay stripes, so the origins' traffic does not grow with the venue. Its fetching ahead and its patience are replaced by the next entry.
- [Angles](angles.md): encoders date their pictures, each angle is a replay of its own, and the origin makes the small picture.
- [Parts from camera to link](supply-parts.md): who ends a segment short, old replays, and half a second that ffmpeg was holding.
- [Blackouts and rights](rights.md): a blackout is a cutoff that hides, and that encoders carry; one gate holds clients to their tickets; logins and a watched folder store nothing.

## Running a venue

- [The walk test](walk-test.md): results and the log of actions are sets of lines that origins copy from each other, and what is heard is not stored.
- [The club's app](club-app.md): the npm package is the script that edges serve, a rewound camera is another address, and why there is no AAR.
- [The planner](planner.md): one call of the solver for made-up phones, and how near that comes to simulated evenings.
- [The report of the night](report-of-the-night.md): running totals, so that no loss or failover changes a count. Its sums were replaced by [a function of facts](report-from-facts.md).
- [A report that counts late viewings](report-gaps.md): dated tallies, and doubts for what is lost.
- [Seeing a camera that falls behind](slow-cameras.md): the growth of its least lag, and stalls from tallies.
- [What a yes of `can-stop` rests on](can-stop.md): only what was heard after the question.
- [Fans who leave during a fault](fans-who-leave-in-a-fault.md): goodbyes, and what nobody can know. Replaced by [silent fans, from facts that merge](silent-fans.md).
- [Installing](installing.md): the playbook asks each process what it runs, and the controllers whether a node can stop.

## How it is checked

- [The check of v0.6.0](check-of-v0.6.0.md): match night beside the last release, the bugs' scripts, and the suite's time.
- [Emulating a venue](drill-emulation.md): namespaces and shaped paths that are cheap and leave nothing behind. (Its phones' ports on many machines are [replaced](drill-many-machines.md).)
- [Edges and radios in the drill](drill-edges-and-radios.md): a wire that edges share, packets that wait for airtime, radios taken for wires, and every full-size run.
- [No hooks for the lab](lab-hooks.md): corrupting, taping and killing are done from outside the product.
- [Edges and radios on many machines](drill-many-machines.md): one emulated network over tunnels, each link on one machine, and how it compares with one machine. (A large link is now [one wire for each shard](shards.md#in-the-drill), and rooms are played.)
- [Delay, jitter and loss](drill-delay.md): a real round trip on a kernel without netem, and what it costs a full hall. (Its loss and its cores set aside are replaced by the next entry.)
- [A drill that measures Kestrel](drill-instrument.md): a crowd that ticks, a clock for each path, loss that cuts few trains, and what a full hall still costs.
- [One clock, and power cuts](drill-clocks.md): uptime in place of dates, and what a machine loses with its power.
- [The judge](drill-judge.md): every verdict comes from the records, by code that trusts no node.
- [The baseline](drill-baseline.md): nginx and stock-style players, tuned until they were worth beating.
- [Random faults](drill-random-faults.md): twenty evenings, every run, and what broke.
- [Checking the promises](promise-checks.md): the earlier independent checks, and verdicts on tests that were changed.
- [The list of promises](promise-list.md), with stable ids, and the checks of [v0.5.2](check-of-v0.5.2.md), [v0.5.1](check-of-v0.5.1.md), [v0.5.0](check-of-v0.5.0.md) and [v0.4.0](check-of-v0.4.0.md).
- [Testing the mends of v0.5.3](tests-of-v0.5.3.md): the finds of each pass, what the mends cost, and [the tests that changed](changed-tests-of-v0.5.3.md). [A second review](second-review-of-v0.5.3.md) also judges the claims that no fix is possible, [a third](third-review-of-v0.5.3.md) the tests that were removed, and [a fourth](fourth-review-of-v0.5.3.md) the last changes.
- [The check of replays for v0.6.0](check-of-v0.6.0-replays.md): upgrades, restores and withdrawals on real processes, five finds, and the tests that changed.
- [The check of players, the console and reports for v0.6.0](check-of-v0.6.0-screens.md): sound in step in each client, four finds, and the tests that changed.
- [The check of video in for v0.6.0](check-of-v0.6.0-video-in.md): real senders, slow origins, four finds, and the tests that changed.
- [The check of encoders for v0.6.0](check-of-v0.6.0-encoders.md): pass-through, RTSP, WHIP and the standby with real senders, seven finds, and the tests that changed.
- [The check of cameras and origins for v0.6.0](check-of-v0.6.0-camera.md): short parts under faults, other muxers, four finds, and the tests that changed.
- [The check of changed tests for v0.6.0](check-of-v0.6.0-tests.md): the link's, the drill's, eight marked simulations, and those that are gone.
- [The check of drains and revocations for v0.6.0](check-of-v0.6.0-control.md): an upgrade, random faults, two finds with no majority, and the tests that changed.
- [The check of levels, rooms and shards for v0.6.0](check-of-v0.6.0-rooms.md): two drills, an old store, reloads, three finds, and the checks that changed.
- [The check of shortages for v0.6.0](check-of-v0.6.0-short.md): the squeeze on new seeds, faults during one, a narrow uplink, and the tests that changed.
- [The check of rights for v0.6.0](check-of-v0.6.0-rights.md): blackouts and tickets under faults, six finds, and the tests that changed.
- [The check of the walk test, the planner and apps for v0.6.0](check-of-v0.6.0-venue.md): rewinds across blackouts, tickets and restarts, five finds, and the tests that changed.
- [The check of taps, angles and the gateway for v0.6.0](check-of-v0.6.0-near.md): hls.js through drops and blackouts, five finds, and the tests that changed.
- [The check of the edge for v0.6.0](check-of-v0.6.0-edge.md): TLS, links that change worker, a record of clients under faults, three finds, and the tests that changed.
- [The check of the promises for v0.6.0](check-of-v0.6.0-promises.md): recorded runs under faults, held against each promise, with tracks, blackouts, rights and rooms.
- [The review of v0.6.0's last changes](check-of-v0.6.0-review.md): two finds, three side effects, and the tests that changed.
- [A first reading of the v0.6.0 manual](check-of-v0.6.0-manual.md): where a model that followed it was stopped, and each mend.
- [Upgrading, installing and the optional targets](release-v0.6.0.md): what a restore lost, why Shaka showed no frame, and each `make` target's result.
- [Where the documents disagreed](contradictions.md): 25 contradictions of v0.5.2, and which remain.
- [The simulation](simulation.md): thousands of orders of faults, and the mutants that prove that it can fail.
- [A whole evening in virtual time](simulated-evening.md): a model of TCP, segments without bytes, and how near the drill it comes.
- [Wild nights](wild-nights.md): evenings at the limits of the scenario format, and the causes behind the worst.
- [Testing the cores that play parts](testing-parts.md): what the old tests found in the new cores, which bounds moved, and one report for each viewer.
- [One rig](one-rig.md): what the tests' halls now share, which stay apart, and why few tests can leave the real clock.
- [The time that tests take](test-time.md): the linters run while the tests wait, to fit ten minutes on 2 cores. Replaced.
- [Two tiers of tests](test-tiers.md): tests declare what they need, light ones share lanes, and simulations take the time that is left.

## Replaced: phones that fetched whole segments

- [Scale](scale-whole-segments.md): the hall on 90 machines and the stadium on 728, with large packets.
- [The protocol](protocol.md): 32 pieces, reports over one path, news on ticks.
- [The first rung](first-rung.md): the lowest, the granted, or the highest that comes in 70 ms.
- [Time in hand](time-in-hand.md): a live viewing that is too near the camera for its rung pauses once.
- [Booking](booking.md): how much of a link a plan may grant, and what each point costs.
- [Filling the wire](link-fill.md): a link serves only as many paths as fill it, or a tap gets just an equal share.
- [Rescue](rescue.md): when a phone moves a piece to another path, and when it starts again at a lower rung.
- [One link's word](one-links-word.md): a phone keeps each link's claims apart, and believes the one that can be tested.
- [Who answers for a late segment](distrust.md): a link fails only by its own word, which replaced a rule for each lie.
- [Pieces and transport](pieces-and-transport.md): 32 pieces or 8, and what carries them.
