// A viewer's logic, with no I/O. It is a port of the Go package phone, folder for folder, and that explains every rule. It leaves
// out only what a drill writes down: wasted bytes, and the plan behind each choice. Nor has it spares, since a page
// reaches three links at most. phone.test.ts holds the two together.
import {
  FIRST_GRANT,
  Grade,
  type Kind,
  LAST_MOMENT,
  LEAST_FEED_DELAY,
  MAX_PATHS,
  PHONE_VERSION,
  type Subscription,
} from "../generated";
import { type Header, type Keys, continues } from "../header";
import type { Piece } from "../joiner";
import { type Position, parseID, positionOf } from "../media";
import {
  type Duration,
  type EdgeID,
  type Grant,
  type Kbps,
  type PathReport,
  type PlanID,
  div,
  MILLISECOND,
} from "../plan";
import type { FromLink, FromPhone } from "../proto";
import { shown } from "../seal";
import { Clock } from "./clock";
import type { Dates } from "./feed";
import { Dealer } from "./fetch/deal";
import { Rescuer } from "./fetch/rescue";
import type { Fetch } from "./fetch/segment";
import { follow, identify } from "./follow";
import { unknownEdge } from "./paths/edges";
import type { Route } from "./paths/leg";
import type { Path, Reach } from "./paths/path";
import { Connections } from "./paths/paths";
import { Aim } from "./playout/aim";
import { Programme } from "./programme/programme";
import { Reporter } from "./report";
import { Chooser } from "./rung";
import { type Cue, TAP } from "./seek";
import { Tallier } from "./tally";
import { Viewing } from "./viewing";

export interface Config {
  ticket: string;
  keys: Keys;
  /** The Unix time at which the phone's clock read zero. */
  zeroMs: number;
  /** How many of the lowest rungs the screen wants. Zero means all. */
  rungs: number;
  seed: number;
  /** New for each Phone, and beyond any link's guessing. */
  entropy: string;
  blindDial: boolean;
  /** Those that serve the shared links. */
  edges: EdgeID[];
}

/** A whole, checked part. It was whole at `done`, plays at `plays`, and takes `partTime`. */
export interface Part {
  header: Header;
  /** Its bytes, in order. */
  pieces: Piece[];
  /** The same part of the sound track, unless the take has none, or has its sound inside. */
  sound?: Uint8Array;
  /** The same part of the captions that the fan wants, as WebVTT cues. */
  captions?: Uint8Array;
  done: Duration;
  plays: Duration;
  partTime: Duration;
  /** After a seek or a live tap, how much of its start is only to be decoded. That takes no time. */
  skip: Duration;
}

/** What a phone asks of its caller. */
export class Work {
  readonly sends: (Route & { messages: FromPhone[] })[] = [];
  readonly parts: Part[] = [];
  readonly hangups: Route[] = [];
  readonly dials: Route[] = [];

  constructor(public wake: Duration) {}
}

export interface PhoneStatus {
  ladder: Kbps[];
  /** These two are zero while no fresh grant is in hand. */
  plan: PlanID;
  grant: Grant;
  paths: PathReport[];
  buffer: Duration;
  /** The fan has to wait for capacity. */
  waiting: boolean;
  /** The watched feed's, and 0 until an origin's statement of it has come. */
  kind: Kind;
  /** What the origins hold of it. */
  oldest: Position;
  end: Position;
  /** A replay's last part has been handed over, or an origin has signed the removal of the rest. */
  ended: boolean;
  /** How many angles the grant has room for. */
  angles: number;
  /** How far behind the watched camera screens should be. */
  delay: Duration;
  /** The plan names an edge that the phone has not been told of. */
  unknownEdge: boolean;
}

export class Phone {
  readonly paths: Connections;
  viewing: Viewing;
  /** The side tracks that the fan wants, from the next tap or seek on. */
  sides = 0;
  private readonly programme: Programme;
  private readonly aim = new Aim();
  private readonly dealer = new Dealer();
  private readonly chooser: Chooser;
  private readonly reporter: Reporter;
  private readonly tallier: Tallier;
  private follows = false;
  private work = new Work(0);

  constructor(private readonly config: Config) {
    this.paths = new Connections(config, () => this.viewing);
    this.viewing = new Viewing(0, 0, "", TAP, this.paths);
    this.viewing.partTime = 0;
    this.programme = new Programme(config.entropy, config.keys, this.paths);
    this.chooser = new Chooser(config.rungs, config.seed, this.paths, this.aim);
    this.reporter = new Reporter(config.ticket, config.zeroMs);
    this.tallier = new Tallier(config.seed);
  }

  move(now: Duration, reach: Reach[]): void {
    this.reporter.calm = 0;
    this.paths.move(reach);
    this.chooser.disturb(now);
  }

  setEdges(edges: EdgeID[]): void {
    this.config.edges = edges;
  }

  /** Makes it one of so many angles on a ticket, which share its grant equally. One of them leads, and reports for all. */
  share(angles: number, leads: boolean): void {
    [this.chooser.angles, this.follows] = [Math.min(Math.max(angles, 1), MAX_PATHS), !leads];
  }

  watch(now: Duration, name: string): void {
    this.seek(now, name, TAP);
  }

  seek(now: Duration, name: string, cue: Cue): void {
    const [v, at] = [this.viewing, now + Math.max(cue.in, 0)];
    this.tallier.playsOn(now, at);
    if (v.ended && cue.in > 0 && cue.take === v.feed.take && cue.atMs * MILLISECOND >= v.next * v.usualTime) {
      v.due = at;
      return;
    }
    this.tallier.end(at);
    if (name !== "") this.tallier.begin(at, parseID(name).feed, cue.take !== 0);
    this.paths.tap(now, name, v.name !== "");
    this.chooser.disturb(now);
    this.reporter.waited += v.stalled(now);
    this.viewing = new Viewing(now, v.number + 1, name, cue, this.paths);
    this.viewing.sides = this.sides;
    if (cue.take === 0 && !this.viewing.rewound) this.viewing.lead = this.paths.sinceKey(at - this.aim.extra(now));
  }

  accepted(route: Route): void {
    this.paths.accepted(route);
  }

  greeting(now: Duration, route: Route): FromPhone[] {
    const [a, s] = [this.paths.greet(now, route), this.paths.to(route.link)?.standby];
    return [
      { type: "hello", version: PHONE_VERSION, ticket: shown(this.config.ticket, route.edge), stamp: now },
      ...(a ? [this.subscription(now, a)] : s?.scouts && s.edge === route.edge ? [this.enquiry(now)] : []),
    ];
  }

  lost(now: Duration, route: Route, rejected: boolean): void {
    this.paths.lost(now, route, rejected);
  }

  receive(now: Duration, route: Route, m: FromLink): void {
    const v = this.viewing;
    if (m.type === "welcome") {
      v.answerableAt = Math.max(v.answerableAt, now);
      this.reporter.welcomed();
      this.tallier.welcomed(now);
    }
    const a = this.paths.hear(now, route, m, v.number);
    if (!a) return;
    if (m.type === "status") this.hearFeed(new Clock(now), a);
    if (m.type === "attestation") this.programme.hear(now, v.progress(now), a, m);
    if (m.type === "piece" && m.viewing === v.number) v.takePiece(now, a, m, this.config.keys);
  }

  advance(now: Duration): Work {
    const { viewing: v, paths, work } = this;
    const c = new Clock(now);
    paths.dial(c, v.name !== "", Math.max(0, now - work.wake));
    for (const a of paths.all) {
      if (a.statements.length > 0) this.hearFeed(c, a);
      if (a.latest) this.programme.latest.read(now, v.progress(now), a, this.config.keys);
    }
    paths.scouted(c, (a, has, shown) =>
      this.programme.latest.showsNewer(now, v.progress(now), a, this.config.keys, has, shown),
    );
    paths.steer(c, v.name !== "", v.inHand(c.now));
    if (v.active) {
      this.follow(c);
      this.play(c);
      this.fetch(c);
    }
    if (v.ended) this.tallier.end(Math.max(now, v.due));
    this.send(c);
    work.hangups.push(...paths.hangups.splice(0));
    work.dials.push(...paths.dials.splice(0));
    [work.wake, this.work] = [c.wake, new Work(c.wake)];
    return work;
  }

  status(now: Duration): PhoneStatus {
    const [{ plan, grant }, { paths, viewing: v }] = [this.paths.granted(now), this];
    const waiting = (grant.waiting || paths.resting()) && v.stalled(now) > 0;
    const ladder = paths.ladder();
    const angles = ladder.length > 0 ? div(ladder[Math.min(grant.rung, ladder.length - 1)], ladder[0] || 1) : 1;
    return {
      ladder,
      angles: Math.min(angles, MAX_PATHS),
      delay: this.aim.delay,
      plan,
      grant,
      paths: paths.describe(),
      buffer: v.inHand(now),
      waiting,
      kind: v.feed.kind,
      oldest: positionOf(v.feed.oldest),
      end: div(v.feed.end, v.perSegment / positionOf(1)),
      ended: v.ended,
      unknownEdge: unknownEdge(paths),
    };
  }

  private hearFeed(c: Clock, from: Path): void {
    const v = this.viewing;
    if (!this.programme.readStatements(c, v.takes, from) || !identify(v, from.status.feed)) return;
    v.doubted = this.doubts(c);
    this.paths.outdate();
  }

  private doubts(c: Clock): boolean {
    return this.programme.doubts(c, this.viewing.progress(c.now));
  }

  private follow(c: Clock): void {
    const { viewing: v, paths, aim } = this;
    if (v.takes.stated.size > 1) v.takes.choose(c.now, paths);
    v.doubted = this.doubts(c) || (v.doubted && v.superseded);
    aim.delay = Math.max(paths.liveDelay() || aim.delay, LEAST_FEED_DELAY);
    const { take } = v.feed;
    if (follow(v, c, paths, aim)) paths.outdate();
    if (v.feed.take === take) return;
    v.doubted = this.doubts(c);
    if (v.started) return;
    for (const { status } of paths.all) {
      status.lacks = status.feed.take === take || (status.lacks && status.feed.take !== v.feed.take);
    }
    paths.grade(c, true);
  }

  private dates(): Dates {
    const v = this.viewing;
    return v.takes.dates(v.feed, this.aim.delay, v.next, this.paths);
  }

  private play(c: Clock): void {
    const v = this.viewing;
    while (!v.ended) {
      const waits = v.lands(c.now) && v.land(c, this.aim, this.dates(), v.supply);
      v.landing = waits && !v.started;
      if (waits || v.doubted) return;
      const part = v.playable(c);
      if (!part || v.tooNear(c, this.aim, v.inHand(c.now))) return;
      if (v.nextIndex === 0 || continues(part.header!, v.last!)) {
        this.handOver(c.now, part);
      } else {
        v.skip(v.nextSeq + 1);
        this.paths.outdate();
      }
    }
  }

  private handOver(now: Duration, part: Fetch): void {
    const { viewing: v, paths } = this;
    const [header, skip] = [part.header!, Math.min(v.lead, v.usualTime)];
    this.reporter.waited += v.stalled(now);
    if (v.started) this.aim.raise(now, v.stalled(now));
    const hasRoom = paths.reach() > div(v.needs(v.segments[0].choice.bitrate) * 5, 4);
    v.steer(now, this.aim, this.dates(), v.inHand(now), header.rung, hasRoom);
    const plays = v.pass(now);
    const skipped =
      v.last?.take === header.take && !v.rewound ? Math.max(0, v.firstOf(header.seq) + header.index - v.played) : 0;
    [v.played, v.last, v.ended] = [v.next, header, v.next === v.firstOf(header.length)];
    if (v.longest > 0 || this.chooser.missing(v, header.seq + 1) & 1) v.longest = Math.max(v.longest, header.bytes);
    this.tallier.play(now, { rung: header.rung, from: plays, until: v.due }, skipped * v.usualTime);
    if (header.bytes > 0)
      this.work.parts.push({
        header,
        pieces: part.pieces,
        sound: part.sound,
        captions: part.captions,
        done: part.done,
        plays,
        partTime: v.partTime,
        skip,
      });
  }

  private fetch(c: Clock): void {
    const [{ viewing: v, paths, aim }, { now }] = [this, c];
    const rescuer = new Rescuer(c, v, paths);
    this.chooser.leaveMissing(now, v);
    this.chooser.reconsider(now, v, rescuer.rescue() || v.undealt);
    const n = v.segments.length;
    const planless = v.segments.at(-1)?.rung === 0 && !paths.planned();
    const informed = paths.best < Grade.Down && (paths.granted(now).plan.epoch !== 0 || planless);
    const plays = v.plays(now, v.start(n));
    const by = Math.max(
      plays - div(aim.at(now), 2),
      Math.min(plays - LAST_MOMENT - 2 * paths.nearest(), v.tappedAt + FIRST_GRANT),
    );
    if (v.goesOn && (n === 0 || !v.landing) && v.wantsAnother(c) && (informed || c.reached(by))) {
      v.set(n, this.chooser.choose(now, v, n, false));
      v.trim(now, aim, this.dates(), v.start(n + 1));
      for (const a of paths.all) a.outdated ||= a.probe !== undefined && n === 0;
    }
    this.dealer.deal(now, v);
    rescuer.watch();
  }

  private subscription(now: Duration, a: Path): Subscription {
    const v = this.viewing;
    a.outdated = false;
    return {
      type: "subscription",
      stamp: now,
      viewing: v.number,
      feed: v.name,
      take: v.feed.take,
      behind: this.aim.extra(now),
      signalKbps: a.signalKbps,
      seen: a.seen,
      cadence: v.feed.cadence,
      partTime: v.partTime,
      wishes: v.wishes(now, a),
      rewound: v.rewound,
      sides: v.sides,
    };
  }

  /** A scout's subscription. */
  private enquiry(now: Duration): Subscription {
    return {
      type: "subscription",
      stamp: now,
      viewing: 0,
      feed: this.viewing.name,
      take: 0,
      behind: 0,
      signalKbps: 0,
      seen: 0,
      cadence: 0,
      partTime: 0,
      wishes: [],
      rewound: false,
      sides: 0,
    };
  }

  private send(c: Clock): void {
    const { viewing: v, paths, reporter } = this;
    const wants = v.wantsGrant(c);
    if (!this.follows) reporter.note(c.now, paths, v, this.chooser.usable(v));
    const carrier = this.follows ? undefined : reporter.carrier(c, paths, wants, v.plannedSpeed);
    const [{ programme }, progress] = [this, v.progress(c.now)];
    programme.renew(c, progress);
    for (const a of paths.all) {
      const messages: FromPhone[] = [];
      if (a.subscribes) messages.push(this.subscription(c.now, a));
      messages.push(...programme.latest.offer(c.now, progress, a), ...programme.ask(c.now, progress, a));
      if (a === carrier || (!carrier && !wants && !this.follows && a.connected && a.grade <= paths.best))
        messages.push(...this.tallier.tally(c.now, paths.describe()));
      if (a === carrier) messages.push(reporter.report(c, wants, paths, v, this.chooser.usable(v)));
      if (messages.length > 0) this.work.sends.push({ link: a.link, edge: a.edge, messages });
    }
    if (!wants && !this.follows) this.tallier.remind(c);
  }
}
