// The way to one link, as in path.go.
import {
  ALL_SLICES,
  CONNECT_WITHIN,
  Grade,
  HANG_UP_AFTER,
  JUST_IN_TIME,
  MAIN_QUIET,
  MAX_RUNGS,
  MINOR_QUIET,
  MOST_BUFFER,
  MOST_QUIET,
  NEEDED_WITHIN,
  NO_CEILING,
  OVERLOADED_HANG_UP,
  PEAK_TIME,
  PROBE_INDEX,
  REPAIR_TIME,
  RESTING_QUIET,
  SILENT_AFTER,
  Stage,
  type Status,
  type Subscription,
  UNHURRIED,
} from "../../generated";
import type { Header, Keys } from "../../header";
import { Joiner, type Piece } from "../../joiner";
import {
  type Duration,
  type EdgeID,
  type Kbps,
  type LinkID,
  MILLISECOND,
  type Rung,
  ceiling,
  div,
  shareOn,
} from "../../plan";
import type { FromLink } from "../../proto";
import type { Clock } from "../clock";
import { NO_FEED } from "../feed";
import type { Dialer } from "./dial";
import { Leg, type Route } from "./leg";

/** A signalKbps of zero means that the phone cannot read the signal. */
export interface Reach {
  link: LinkID;
  signalKbps: Kbps;
  shared?: boolean;
}

/** A link's ceiling is in hundredths of a rung. */
export const ONE_RUNG = NO_CEILING / MAX_RUNGS;

export class Path extends Leg {
  grade = Grade.Down;
  rests = false;
  idles = false;
  benchedUntil: Duration = 0;
  probe?: Joiner;
  probeAt: Duration = 0;
  checkAt: Duration = 0;
  offerAt: Duration = 0;
  answers = 0;
  lately = 0;

  // These are for edges.ts.
  standby?: Leg;
  placement?: Status["placement"];
  wantedAt: Duration = 0;
  wanted = false;
  turn = 0;
  searchAt: Duration = 0;
  wasStranded = false;
  heardPlans = false;
  resetAt: Duration = 0;
  canWait: Duration = 0;
  waryUntil: Duration = 0;
  hastyAt: Duration = 0;
  widensAt: Duration = 0;
  shunned: EdgeID = 0;
  shunnedUntil: Duration = 0;

  constructor(
    readonly link: LinkID,
    public signalKbps: Kbps,
    readonly shared: boolean,
    readonly slot: number,
    edge: EdgeID,
    dialer: Dialer,
  ) {
    super(edge, link, dialer);
  }

  get route(): Route {
    return { link: this.link, edge: this.edge };
  }

  legTo(edge: EdgeID): Leg | undefined {
    return [this, this.standby].find((leg) => leg?.edge === edge);
  }

  get kbps(): Kbps {
    return Math.max(1, ceiling(this.signalKbps, this.status.pathKbps));
  }

  get silentAt(): Duration {
    const by = this.writesBy;
    return by + SILENT_AFTER - (by === this.heard + RESTING_QUIET ? 0 : MOST_QUIET) + 2 * this.status.roundTrip;
  }

  /** How long its link may write nothing to it, as in proto.Silence. */
  get silence(): [most: Duration, within: Duration] {
    const { resting, overloaded, granted, slack, liveDelay } = this.status;
    const { split } = granted.grant;
    const minor = split.some(({ kbps }) => kbps > this.share);
    if (resting || this.swamped) return [RESTING_QUIET, 0];
    if (overloaded) return [minor ? RESTING_QUIET : MAIN_QUIET, JUST_IN_TIME];
    if (split.length < 2) return [MOST_QUIET, 0];
    return [
      minor ? MINOR_QUIET : MAIN_QUIET,
      this.jammed ? MOST_BUFFER : Math.max(NEEDED_WITHIN, Math.min(slack, liveDelay) - 1.5 * REPAIR_TIME),
    ];
  }

  get writesBy(): Duration {
    const [most, within] = this.silence;
    const needed = within && this.neededAt ? this.neededAt - within : Infinity;
    return Math.min(Math.max(needed, this.heard + MOST_QUIET), this.heard + most);
  }

  excused(now: Duration): Duration {
    return Math.min(now, this.writesBy - MOST_QUIET) - this.heard;
  }

  owes(c: Clock, asked: Duration, plays: Duration): void {
    this.neededAt = Math.min(this.neededAt || Infinity, Math.max(plays, asked + this.silence[1]));
    if (this.grade !== Grade.Down) c.reached(Math.max(c.now + MILLISECOND, this.silentAt));
  }

  get share(): Kbps {
    return shareOn(this.status.granted.grant, this.crosses);
  }

  get swamped(): boolean {
    const { overloaded, ceiling, slack } = this.status;
    return overloaded && ceiling === 0 && slack < JUST_IN_TIME;
  }

  get hangUpAt(): Duration {
    const s = this.standby?.dialer;
    if (this.status.overloaded) return this.heard + OVERLOADED_HANG_UP;
    if (s?.failed && s.stage === Stage.Connecting) return Math.max(this.silentAt, s.dialAt + CONNECT_WITHIN / 2);
    return this.writesBy + HANG_UP_AFTER - MOST_QUIET;
  }

  get subscribes(): boolean {
    return this.connected && this.outdated && !this.status.resting;
  }

  get quietUntil(): Duration {
    return (
      Math.max(this.heard + MOST_QUIET, Math.min(this.neededAt - NEEDED_WITHIN, this.writesBy)) + this.status.roundTrip
    );
  }

  get jammed(): boolean {
    return this.status.slack < div(this.status.liveDelay, 8);
  }

  forgetViewing(): void {
    [this.status.lacks, this.status.feed, this.statements] = [false, NO_FEED, []];
  }

  hear(now: Duration, m: FromLink, viewing: number): boolean {
    if (m.type === "welcome" && (this.shared || m.link === this.link)) this.welcome(now, m);
    if (!this.connected) return false;
    this.stops ||= this.status.feed.take !== 0 && now > this.writesBy + REPAIR_TIME / 2;
    [this.heard, this.missedAt, this.neededAt] = [now, 0, 0];
    if (m.type === "piece") [this.seen, this.pieceAt, this.lately] = [m.number, now, this.lately + m.video.length];
    if (m.type === "cameras") this.cameras = m;
    if (m.type === "latest" && !this.greeted) [this.latest, this.greeted] = [m.statement, true];
    if (m.type === "status") {
      this.hearStatus(now, m);
      this.hearPlacement(this);
      if (this.kbps >= div(7 * this.next, 8) || now > this.nextAt + PEAK_TIME)
        [this.next, this.nextAt] = [this.kbps, now];
      if (this.next >= div(7 * this.high, 8) || now > this.highAt + PEAK_TIME)
        [this.high, this.highAt, this.next] = [this.next, this.nextAt, 0];
      if (m.viewing !== viewing) this.forgetViewing();
      else if (m.statements.length > 0) this.statements = m.statements;
      if (this.status.lacks) this.benchedUntil = 0;
      this.outdated ||= m.resting;
    }
    return true;
  }

  hearPlacement(leg: Leg, counts = leg === this): void {
    const told = leg.status.placement;
    if (!told || !this.shared) return;
    leg.crosses = told.link;
    const newer = told.born - (this.placement?.born ?? -Infinity);
    if (newer > UNHURRIED || (counts && newer >= -UNHURRIED)) this.placement = told;
  }

  blame(now: Duration): void {
    [this.probe, this.probeAt, this.outdated] = [new Joiner(), now + MOST_QUIET, true];
  }

  /** False if the path is still wrong. */
  takeProbe(header: Header, piece: Piece, keys: Keys): boolean {
    const probe = this.probe!;
    if (this.probeAt !== Infinity || header.rung > 0 || header.index !== PROBE_INDEX) return true;
    if (!probe.vouched(header, keys)) return false;
    probe.put(header, piece);
    if (probe.have !== ALL_SLICES) return true;
    if (probe.check().length > 0) return false;
    this.probe = undefined;
    return true;
  }

  serves(rung: Rung, index: number): boolean {
    return !this.status.resting && (this.status.planned || rung === 0 || index > 0);
  }

  /** Alters a wish if the path is to bring its probe. */
  try(wish: Subscription["wishes"][number], first: boolean): void {
    if (first && this.probe && this.probeAt === Infinity)
      [this.probe, wish.rung, wish.slices[PROBE_INDEX]] = [new Joiner(), 0, ALL_SLICES];
  }
}
