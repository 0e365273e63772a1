// A viewer's logic, with no I/O. It is a port of the Go package phone, file for file, and that explains every rule. It leaves
// out only what a drill writes down: wasted bytes, and the plan behind each choice. phone.test.ts holds the two together.
import {
  ALL_SLICES,
  Grade,
  type Kind,
  LEAVE_AFTER,
  PART_TIME,
  REDIAL_PAUSE,
  REJECTED_PAUSE,
  Stage,
  UNHURRIED,
  type Piece as PieceMessage,
  type Subscription,
  UNLIMITED,
  PHONE_VERSION,
} from "../generated";
import { type Header, type Keys, continues, readHeader } from "../header";
import { type Piece, fits } from "../joiner";
import { type Position, indexOf, parseID, positionOf, seqOf } from "../media";
import { type Duration, type Grant, type Kbps, type EdgeID, type PathReport, type PlanID, div } from "../plan";
import type { FromLink, FromPhone } from "../proto";
import { shown } from "../seal";
import { readStatement } from "../statement";
import { Challenger, withholds } from "./challenge";
import { Clock } from "./clock";
import { Dealer } from "./deal";
import { Steerer, hearStandby, unknownEdge } from "./edges";
import type { Route } from "./leg";
import { follow, identify, skip } from "./follow";
import { Latest } from "./latest";
import { type Path, Paths, type Reach } from "./paths";
import { Aim } from "./playhead";
import { Reporter } from "./report";
import { Rescuer } from "./rescue";
import { Chooser, better } from "./rung";
import { type Cue, cueUp } from "./seek";
import type { Segment } from "./segment";
import { Spares } from "./spares";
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
  done: Duration;
  plays: Duration;
  partTime: Duration;
  /** After a seek, how much of its start is only to be decoded. That takes no time. */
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
  /** The plan names an edge that the phone has not been told of. */
  unknownEdge: boolean;
}

export class Phone {
  readonly paths = new Paths();
  viewing = new Viewing(0, 0, "");
  private readonly latest = new Latest();
  private readonly aim = new Aim();
  private readonly spares: Spares;
  private readonly dealer = new Dealer();
  private readonly chooser: Chooser;
  private readonly reporter: Reporter;
  private readonly challenger: Challenger;
  private readonly tallier: Tallier;
  private work = new Work(0);

  constructor(private readonly config: Config) {
    this.chooser = new Chooser(config.rungs, config.seed);
    this.spares = new Spares(config);
    this.reporter = new Reporter(config.ticket, config.zeroMs);
    this.challenger = new Challenger(config.entropy, config.keys, this.paths, this.latest);
    this.tallier = new Tallier(config.seed);
    this.viewing.partTime = 0;
  }

  move(now: Duration, reach: Reach[]): void {
    const { paths, spares, config } = this;
    if (paths.candidate) this.leave(spares.giveUp(now, paths, paths.candidate));
    for (const left of paths.replace(spares.sort(now, reach, paths), config)) this.leave(left);
    this.chooser.disturb(now);
  }

  private trySpare(c: Clock): void {
    const { paths, spares } = this;
    if (paths.candidate) {
      const loser = spares.settle(c, paths, paths.candidate);
      if (loser) this.leave(loser);
    } else if (this.viewing.active) {
      const ladder = paths.ladder();
      spares.begin(c.now, paths, ladder.length > 0 ? ladder[this.chooser.top(ladder)] : UNLIMITED, ladder[0] ?? 0);
    }
  }

  setEdges(edges: EdgeID[]): void {
    this.config.edges = edges;
  }

  private leave(a: Path): void {
    this.hangUp(a);
    if (a.standby) this.work.hangups.push({ link: a.link, edge: a.standby.edge });
  }

  private hangUp(a: Path): void {
    this.work.hangups.push({ link: a.link, edge: a.edge });
    this.disconnected(a);
  }

  watch(now: Duration, name: string): void {
    this.seek(now, name, { take: 0, atMs: 0, speed: 0, live: true, in: 0 });
  }

  private tap(now: Duration, name: string): void {
    for (const a of this.paths.all) {
      a.forgetViewing();
      [a.outdated, a.checkAt, a.greeted] = [true, 0, false];
      if (this.viewing.name === "") a.heard = now;
    }
    this.reporter.waited += this.viewing.stalled(now);
    this.viewing = new Viewing(now, this.viewing.number + 1, name);
    this.chooser.disturb(now);
  }

  seek(now: Duration, name: string, cue: Cue): void {
    this.tallier.end(now + Math.max(cue.in, 0));
    if (name !== "") this.tallier.begin(now + Math.max(cue.in, 0), parseID(name).feed, cue.take !== 0);
    this.tap(now, name);
    cueUp(this.viewing, now, cue);
  }

  accepted({ link, edge }: Route): void {
    const dialer = this.paths.to(link)?.legTo(edge)?.dialer;
    if (dialer?.stage === Stage.Connecting) dialer.stage = Stage.Handshaking;
  }

  greeting(now: Duration, { link, edge }: Route): FromPhone[] {
    const a = this.paths.to(link);
    const leg = a?.legTo(edge);
    if (leg) leg.heard = now;
    return [
      { type: "hello", version: PHONE_VERSION, ticket: shown(this.config.ticket, edge), stamp: now },
      ...(a && leg === a ? [this.subscription(now, a)] : []),
    ];
  }

  lost(now: Duration, { link, edge }: Route, rejected: boolean): void {
    const a = this.paths.to(link);
    const leg = a?.legTo(edge);
    if (!a || !leg || leg.dialer.stage === Stage.Idle) return;
    const canWait = leg !== a && a.grade !== Grade.Down && a.missedAt === 0;
    leg.dialer.lost(now, rejected ? REJECTED_PAUSE : canWait ? UNHURRIED : REDIAL_PAUSE);
    if (leg === a) this.disconnected(a);
  }

  receive(now: Duration, { link, edge }: Route, m: FromLink): void {
    const a = this.paths.to(link);
    if (a?.standby?.edge === edge) return hearStandby(a, a.standby, now, m);
    if (a?.edge !== edge || !a.hear(now, m, this.viewing.number)) return;
    if (m.type === "status") this.takeStatements(new Clock(now), a);
    if (m.type === "attestation") this.challenger.hear(now, this.viewing, a, m);
    if (m.type === "piece" && m.viewing === this.viewing.number) this.takePiece(now, a, m);
  }

  advance(now: Duration): Work {
    const { viewing: v, paths, work } = this;
    const [c, watching] = [new Clock(now), v.name !== ""];
    this.trySpare(c);
    for (const a of paths.all) {
      a.heard = Math.min(now, a.heard + Math.max(0, now - work.wake));
      if (a.dialer.giveUp(c, watching && a.connected && c.reached(a.hangUpAt))) this.hangUp(a);
      if (a.dialer.dial(c, a.standby?.dialer)) work.dials.push({ link: a.link, edge: a.edge });
      if (a.statements.length > 0) this.takeStatements(c, a);
      if (a.latest) this.latest.read(now, v, a, this.config.keys);
    }
    paths.grade(c, watching);
    const steerer = new Steerer(c, paths, this.config.edges, work, (a) => (a.blamed && v.disown(a), this.hangUp(a)));
    for (const a of paths.all) if (a.shared) steerer.steer(a, watching);
    if (v.active) {
      this.follow(c);
      this.play(c);
      const rescuer = new Rescuer(c, v, paths);
      if (rescuer.rescue() || v.undealt) this.chooseAgain(now);
      this.forestall(now);
      if (
        v.wantsAnother(c, paths) &&
        ((paths.best < Grade.Down && paths.granted(now).plan.epoch !== 0) ||
          c.reached(v.plays(now, v.start(v.segments.length)) - div(this.aim.at(now), 2)))
      ) {
        v.set(v.segments.length, this.choose(now));
        v.trim(now, this.aim.at(now), this.aim.furthest(), this.paths);
        for (const a of paths.all) a.outdated ||= a.probe !== undefined && v.segments.length === 1;
      }
      this.dealer.deal(now, v, paths);
      rescuer.watch();
    }
    if (v.ended) this.tallier.end(Math.max(now, v.due));
    this.send(c);
    [work.wake, this.work] = [c.wake, new Work(c.wake)];
    return work;
  }

  status(now: Duration): PhoneStatus {
    const [{ plan, grant }, { paths, viewing: v }] = [this.paths.granted(now), this];
    const waiting = (grant.waiting || paths.resting()) && v.stalled(now) > 0;
    return {
      ladder: paths.ladder(),
      plan,
      grant,
      paths: paths.describe(),
      buffer: v.inHand(now),
      waiting,
      kind: v.feed.kind,
      oldest: positionOf(v.feed.oldest),
      end: v.feed.end,
      ended: v.ended,
      unknownEdge: unknownEdge(paths, this.config.edges),
    };
  }

  private disconnected(a: Path): void {
    a.forgetConnection();
    this.viewing.withdraw(a, 0);
  }

  private takeStatements(c: Clock, from: Path): void {
    const v = this.viewing;
    if (from.statements.length > 0 && !c.reached(from.checkAt)) return;
    for (const signed of from.statements) {
      const s = readStatement(signed);
      if (!s || !v.takes.isNews(s)) continue;
      from.checkAt = c.now + PART_TIME;
      if (!this.config.keys.open(signed)) {
        this.blame(c.now, from);
        break;
      }
      this.latest.hear(c.now, s, signed);
      v.takes.hear(s);
      v.takes.choose(c.now, this.paths);
    }
    from.statements = [];
    if (!identify(v, from.status.feed)) return;
    v.doubted = this.doubts(c);
    this.paths.outdate();
  }

  private takePiece(now: Duration, from: Path, { slices, video, signed }: PieceMessage): void {
    const [piece, header] = [{ link: from.link, slices, video }, readHeader(signed)];
    const [probing, { keys }] = [from.probe !== undefined, this.config];
    if (!header || !fits(piece, header) || (probing && !from.takeProbe(header, piece, keys)))
      return this.blame(now, from);
    const part = this.viewing.find(header, from.status);
    if (!part || probing || !part.wants(piece, from)) return;
    if (!part.vouched(header, keys)) return this.blame(now, from);
    this.viewing.weight = this.viewing.weight.see(header, this.paths.ladder());
    part.take(header, piece, from, this.paths);
    if (part.have !== ALL_SLICES) return;
    for (const link of part.check()) this.blame(now, this.paths.to(link));
    part.done = now;
    this.viewing.undealt ||= !part.whole;
  }

  /** Puts a path that has sent wrong bytes on probation, if it is still in reach. */
  private blame(now: Duration, a: Path | undefined): void {
    a?.wrong(now);
  }

  private follow(c: Clock): void {
    const { viewing: v, paths, aim } = this;
    if (v.takes.stated.size > 1) v.takes.choose(c.now, paths);
    v.doubted = this.doubts(c) || (v.doubted && v.superseded);
    aim.venue = paths.liveDelay() || aim.venue;
    const { take } = v.feed;
    if (follow(v, c, paths, aim.at(c.now))) paths.outdate();
    if (v.feed.take === take) return;
    v.doubted = this.doubts(c);
    if (v.started) return;
    for (const { status } of paths.all) {
      status.lacks = status.feed.take === take || (status.lacks && status.feed.take !== v.feed.take);
    }
    paths.grade(c, true);
  }

  private doubts(c: Clock): boolean {
    return withholds(this.viewing, c, this.paths) || this.latest.doubts(c.now, this.viewing);
  }

  private play(c: Clock): void {
    const v = this.viewing;
    for (let part = v.playable(c, this.paths); part; part = v.playable(c, this.paths)) {
      if (indexOf(v.next) > 0 && !continues(part.header!, v.last!)) {
        skip(v, seqOf(v.next) + 1);
        this.paths.outdate();
        continue;
      }
      this.reporter.waited += v.stalled(c.now);
      if (v.started) this.aim.raise(c.now, v.stalled(c.now));
      const [header, lead, plays] = [part.header!, Math.min(v.lead, PART_TIME), v.advance(c.now, this.aim, this.paths)];
      this.tallier.play(c.now, { rung: header.rung, from: plays, until: v.due });
      if (header.bytes > 0)
        this.work.parts.push({ header, pieces: part.pieces, done: part.done, plays, partTime: v.partTime, skip: lead });
    }
  }

  private choose(now: Duration): Segment {
    return this.chooser.choose(now, this.paths, this.viewing, this.aim.at(now));
  }

  private chooseAgain(now: Duration): void {
    const v = this.viewing;
    v.segments.forEach((segment, i) => {
      const fresh = this.choose(now);
      if (v.start(i) < v.next || !better(fresh, segment, v.plays(now, v.start(i)) - now, v.inHand(now), this.paths))
        return;
      v.set(i, fresh);
      this.paths.outdate();
    });
  }

  /** Begins a segment again whose end would come so late as to be given up. */
  private forestall(now: Duration): void {
    const { viewing: v, paths } = this;
    if (v.inHand(now) >= div(2 * this.aim.at(now), 3) || paths.best === Grade.Down) return;
    const [most, ladder] = [paths.most((bitrate) => v.needs(bitrate)), paths.ladder()];
    v.segments.forEach((segment, i) => {
      const lead = (s: Segment) => s.lacks(most, v.speed, v.kept(i)).lead;
      const needs = lead(segment);
      if (v.start(i) < v.next || needs <= v.plays(now, v.start(i)) - now + LEAVE_AFTER) return;
      const fresh = this.choose(now);
      const { choice } = fresh;
      while (choice.rung > 0 && v.needs(choice.bitrate) > div(2 * paths.reach(), 3))
        choice.bitrate = ladder[--choice.rung];
      if (fresh.rung >= segment.rung || lead(segment.afresh(choice)) + LEAVE_AFTER >= needs) return;
      v.set(i, fresh);
      paths.outdate();
    });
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
      partTime: v.partTime,
      wishes: v.wishes(now, a),
      rewound: v.rewound,
    };
  }

  private send(c: Clock): void {
    const { viewing: v, paths, reporter } = this;
    const wants = v.wantsGrant(c);
    const carrier = reporter.carrier(c, paths, wants);
    this.challenger.renew(c, v);
    for (const a of paths.all) {
      const messages: FromPhone[] = [];
      if (a.subscribes) messages.push(this.subscription(c.now, a));
      messages.push(...this.latest.offer(c.now, v, a), ...this.challenger.ask(c.now, v, a));
      if (a === carrier) messages.push(...this.tallier.tally(c.now, paths.describe()));
      if (a === carrier) messages.push(reporter.report(c, wants, paths, v, this.chooser.top(paths.ladder())));
      if (messages.length > 0) this.work.sends.push({ link: a.link, edge: a.edge, messages });
    }
  }
}
