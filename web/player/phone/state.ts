// All that a phone knows. In Go each of these types stands beside the code that changes it. Here they are gathered, with
// path.ts and viewing.ts, under the files that decide, so that no two files import each other.
import { Joiner } from "../joiner";
import { Layout, type Pieces, type Ref } from "../media";
import {
  type Duration,
  GRANT_LIFE,
  type Grant,
  type Kbps,
  type LinkID,
  MILLISECOND,
  PathState,
  type PlanID,
  type Rung,
  SECOND,
} from "../plan";
import type { FromPhone } from "../proto";
import { type Granted, NO_GRANT, type Offer, REPAIR_TIME, Path } from "./path";
import { Viewing } from "./viewing";

export const MARGIN = 400 * MILLISECOND;
export const LAST_MARGIN = 100 * MILLISECOND;
const LINGER = 4 * SECOND;

export interface Config {
  ticket: string;
  /** The Unix time at which the phone's clock read zero. It dates sealed reports. */
  zeroMs: number;
  manifestKeys: Uint8Array[];
  /** How many of the lowest rungs the screen wants. Zero means all. */
  rungs: number;
  /** 32 bits, which decide the random part of the pauses between dials. */
  seed: number;
  /** The caller cannot see TCP's handshake, and so never reports "accepted". */
  blindDial: boolean;
}

/** A whole, checked segment. */
export interface Segment {
  viewing: number;
  ref: Ref;
  bytes: Uint8Array<ArrayBuffer>;
  requested: Duration;
  done: Duration;
  /** The latest of done, the end of the viewing's previous segment, and the end of a pause. */
  plays: Duration;
  plan: PlanID;
  grantedRung: Rung;
  /** The bytes kept from each link. */
  links: Map<LinkID, number>;
  /** The link that brought each piece. */
  sources: LinkID[];
  wasted: number;
}

/** The work that a phone hands its caller, to be done in the order of the fields. */
export interface Output {
  sends: { link: LinkID; message: FromPhone }[];
  segments: Segment[];
  hangups: LinkID[];
  dials: LinkID[];
  /** Call advance no later than this. */
  wake: Duration;
}

/** One path's part in a fetch. */
export class Lane {
  id = 0;
  pieces: Pieces = 0;
  asked: Pieces = 0;
  ever: Pieces = 0;
  manifest = false;
  turn: Duration = 0;
  lateness: Duration = 0;
  refused: Duration = 0;
  since: Duration = 0;
  standing = { answerBy: 0, vouched: false, delivering: false };

  constructor(readonly path: Path) {}
}

/** One segment at one rung on its way. */
export class Fetch {
  readonly ref: Ref;
  readonly layout: Layout;
  readonly joiner: Joiner;
  readonly lanes: Lane[] = [];
  remindAt: Duration;

  constructor(
    feed: string,
    readonly offer: Offer,
    readonly rung: Rung,
    public requested: Duration,
    public plan: PlanID,
    public grantedRung: Rung,
  ) {
    this.ref = { feed, take: offer.take, seq: offer.seq, rung };
    this.remindAt = (offer.proven ? requested : offer.chosen) + REPAIR_TIME;
    this.layout = new Layout(offer.sizes[rung]);
    this.joiner = new Joiner(this.layout);
  }

  lane(a: Path): Lane {
    if (!this.lanes.some((l) => l.path === a)) this.lanes.push(new Lane(a));
    return this.lanes.find((l) => l.path === a)!;
  }
}

export class Reporter {
  home?: Path;
  allUntil: Duration = 0;
  reportAt: Duration = 0;
  reported: Duration = 0;
  inPlan = false;
  admitted = false;
  waited: Duration = 0;
}

/** What the floor, and the holding of it, depend on besides the present grant. */
export class RungHistory {
  recentBest: Rung = 0;
  recentUntil: Duration = 0;
  healthyAt: Duration = 0;
  belowFloor = false;
}

export class State {
  paths: Path[] = [];
  now: Duration = 0;
  out: Output = { sends: [], segments: [], hangups: [], dials: [], wake: Infinity };

  granted = NO_GRANT;
  viewing = new Viewing(0, "", 0, 0);
  fetch?: Fetch;
  /** The viewing's segments that are whole, and not yet handed over. */
  held: Segment[] = [];
  lastID = 0;
  wasted = 0;
  reporter = new Reporter();
  rungHistory = new RungHistory();

  seed: number;

  constructor(readonly config: Config) {
    this.seed = config.seed;
  }

  wakeAt(t: Duration): void {
    this.out.wake = Math.min(this.out.wake, t);
  }

  /** Whether it is time t yet. If not, the phone wakes then. */
  reached(t: Duration): boolean {
    if (this.now < t) this.wakeAt(t);
    return this.now >= t;
  }

  send(to: Path, message: FromPhone): void {
    if (to.connected) this.out.sends.push({ link: to.link, message });
  }

  holdsGrant(): boolean {
    return fresh(this, this.granted);
  }

  /** The grant in hand, or zeros. */
  grant(): { plan: PlanID; grant: Grant } {
    return this.holdsGrant() ? this.granted : NO_GRANT;
  }

  ladder(): Kbps[] {
    return this.paths.reduce<Kbps[]>((most, a) => (a.connected && a.ladder.length > most.length ? a.ladder : most), []);
  }
}

export const up = (p: State, a: Path): boolean => a.state(p.now) === PathState.Up;

export const pathTo = (p: State, link: LinkID) => p.paths.find((a) => a.link === link);

export function sendWatch(p: State, to: Path): void {
  if (!to.connected) return;
  for (const message of watchFor(p, to)) p.send(to, message);
  to.expectAnswer(p.now);
}

export function watchFor(p: State, a: Path): FromPhone[] {
  const { number: viewing, name: feed, played } = p.viewing;
  const watch: FromPhone = { type: "watch", stamp: p.now, viewing, feed, signalKbps: a.signalKbps };
  const o = a.opening;
  if (!o || o.id !== 0 || p.fetch || played > 0) return [watch];
  [o.id, o.sent] = [++p.lastID, p.now];
  const { id, rung, pieces, due } = o;
  return [watch, { type: "request", id, take: 0, seq: 0, rung, pieces, due, manifest: true, opening: true }];
}

export const buffer = (p: State): Duration => Math.max(0, p.viewing.due - p.now);

export const wants = (p: State) => p.viewing.name !== "" && (!p.viewing.ended || p.now < p.viewing.due + LINGER);

export function waiting(p: State): Duration {
  if (p.viewing.name === "" || p.viewing.ended) return 0;
  return Math.max(0, p.now - Math.max(p.viewing.due, p.reporter.reported));
}

export const fresh = (p: State, g: Granted): boolean => g.plan.epoch !== 0 && p.now < g.born + GRANT_LIFE;
