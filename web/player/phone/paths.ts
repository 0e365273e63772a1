// The ways to the links, and how fit each is, as in paths.go.
import {
  ALL_SLICES,
  GRANT_LIFE,
  Grade,
  HANG_UP_AFTER,
  MAX_PATHS,
  MAX_RUNGS,
  MOST_QUIET,
  NO_CEILING,
  OVERLOADED_HANG_UP,
  PEAK_TIME,
  PROBE_INDEX,
  PROVEN_BYTES,
  PathState,
  RESTING_QUIET,
  SILENT_AFTER,
  Stage,
  type Status,
  UNHURRIED,
} from "../generated";
import type { Header, Keys } from "../header";
import { Joiner, type Piece } from "../joiner";
import {
  type Duration,
  type EdgeID,
  type Grant,
  type Granted,
  type Kbps,
  type LinkID,
  type PathReport,
  type Rung,
  bytesIn,
  ceiling,
  div,
  shareOn,
} from "../plan";
import type { FromLink } from "../proto";
import type { Clock } from "./clock";
import { Dialer } from "./dial";
import { NO_FEED } from "./feed";
import { Leg, NO_GRANT } from "./leg";
import type { Weight } from "./weight";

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
  benchedUntil: Duration = 0;
  probe?: Joiner;
  probeAt: Duration = 0;
  checkAt: Duration = 0;
  offerAt: Duration = 0;
  answers = 0;
  once: Kbps = 0;
  assumed: Kbps = 0;
  brought = 0;
  toBring = 0;

  blamed = false;

  // These are for edges.ts.
  standby?: Leg;
  placement?: Status["placement"];
  wantedAt: Duration = 0;
  wanted = false;
  turn = 0;
  wasStranded = false;
  waryUntil: Duration = 0;
  hastyAt: Duration = 0;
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

  legTo(edge: EdgeID): Leg | undefined {
    return [this, this.standby].find((leg) => leg?.edge === edge);
  }

  get proven(): boolean {
    return this.brought >= PROVEN_BYTES;
  }

  get kbps(): Kbps {
    return Math.max(1, ceiling(this.signalKbps, this.status.pathKbps));
  }

  get silentAt(): Duration {
    return this.heard + SILENT_AFTER + 2 * this.status.roundTrip + (this.status.resting ? RESTING_QUIET : 0);
  }

  get hangUpAt(): Duration {
    return this.heard + (this.status.overloaded ? OVERLOADED_HANG_UP : HANG_UP_AFTER);
  }

  get subscribes(): boolean {
    return this.connected && this.outdated && !this.status.resting;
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
    [this.heard, this.missedAt] = [now, 0];
    if (m.type === "piece") [this.seen, this.brought] = [m.number, this.brought + m.video.length];
    if (m.type === "cameras") this.cameras = m;
    if (m.type === "latest" && !this.greeted) [this.latest, this.greeted] = [m.statement, true];
    if (m.type === "status") {
      this.hearStatus(now, m);
      this.hearPlacement(this);
      if (this.kbps >= div(7 * this.high, 8) || now > this.highAt + PEAK_TIME)
        [this.high, this.highAt] = [this.kbps, now];
      if (m.viewing !== viewing) this.forgetViewing();
      else if (m.statements.length > 0) this.statements = m.statements;
      if (this.status.lacks) this.benchedUntil = 0;
      this.outdated ||= m.resting || this.brought < this.toBring;
    }
    return true;
  }

  hearPlacement(leg: Leg): void {
    const told = leg.status.placement;
    if (!told || !this.shared) return;
    leg.crosses = told.link;
    const newer = told.born - (this.placement?.born ?? -Infinity);
    if (newer > UNHURRIED || (leg === this && newer >= -UNHURRIED)) this.placement = told;
  }

  wrong(now: Duration): void {
    [this.probe, this.probeAt, this.outdated, this.blamed] = [new Joiner(), now + MOST_QUIET, true, true];
  }

  /** False if the path is still wrong. */
  takeProbe(header: Header, piece: Piece, keys: Keys): boolean {
    const probe = this.probe!;
    if (this.probeAt !== Infinity || header.rung > 0 || header.index !== PROBE_INDEX) return true;
    if (!probe.vouched(header, keys)) return false;
    probe.put(header, piece);
    if (probe.have !== ALL_SLICES) return true;
    if (probe.check().length > 0) return false;
    [this.probe, this.blamed] = [undefined, false];
    return true;
  }

  serves(rung: Rung, index: number): boolean {
    return !this.status.resting && (this.status.planned || rung === 0 || index > 0);
  }
}

export interface Dialling {
  blindDial: boolean;
  seed: number;
  edges: EdgeID[];
}

export class Paths {
  all: Path[] = [];
  best = Grade.Good;

  get used(): Path[] {
    return this.all.slice(0, MAX_PATHS);
  }

  get candidate(): Path | undefined {
    return this.all[MAX_PATHS];
  }

  to(link: LinkID): Path | undefined {
    return this.all.find((a) => a.link === link);
  }

  /** Returns the paths that are no longer in reach. */
  replace(reach: Reach[], config: Dialling): Path[] {
    const left = this.all.filter(
      (a) => !reach.some(({ link, shared = false }) => link === a.link && shared === a.shared),
    );
    this.all = this.all.filter((a) => !left.includes(a));
    for (const r of reach) {
      const a = this.to(r.link) ?? this.add(r, config);
      if (a.signalKbps !== r.signalKbps)
        [a.signalKbps, a.status.pathKbps, a.once, a.outdated] = [r.signalKbps, 0, 0, true];
    }
    return left;
  }

  add({ link, signalKbps, shared = false }: Reach, { blindDial, seed, edges }: Dialling): Path {
    let slot = 0;
    while (this.all.some((a) => a.slot === slot)) slot++;
    const edge = shared ? edges[link % edges.length] : link;
    const a = new Path(link, signalKbps, shared, slot, edge, new Dialer(blindDial, seed + link));
    this.all.push(a);
    return a;
  }

  isTwin(a: Path): boolean {
    const same = (first: Path) =>
      first.edge === a.edge && first.crosses === a.crosses && (first.grade !== Grade.Down || first.rests);
    return this.all.slice(0, this.all.indexOf(a)).some(same);
  }

  outdate(): void {
    for (const a of this.all) a.outdated = true;
  }

  grade(c: Clock, watching: boolean): void {
    for (const a of this.all) {
      if (a.probe && c.reached(a.probeAt)) [a.probeAt, a.outdated] = [Infinity, true];
      const { lacks, resting, planned, draining } = a.status;
      const failed =
        !a.connected ||
        a === this.candidate ||
        a.probe !== undefined ||
        lacks ||
        this.isTwin(a) ||
        (watching && c.reached(a.silentAt));
      a.rests = !failed && resting;
      if (failed || a.rests) a.grade = Grade.Down;
      else
        a.grade =
          !c.reached(a.benchedUntil) || a.missedAt !== 0 || !planned || draining || a.jammed
            ? Grade.Benched
            : Grade.Good;
    }
    this.best = Math.min(Grade.Down, ...this.all.map((a) => a.grade));
  }

  resting(): boolean {
    return this.best === Grade.Down && this.all.some((a) => a.rests);
  }

  reach(): Kbps {
    return this.all.reduce((sum, a) => sum + (a.grade === Grade.Down ? 0 : a.kbps), 0);
  }

  peak(): Kbps {
    return this.all.reduce((sum, a) => sum + (a.grade === Grade.Down ? 0 : Math.max(a.high, a.kbps)), 0);
  }

  most(needs: (bitrate: Kbps) => Kbps): Kbps {
    const ladder = this.ladder();
    let kbps = 0;
    for (const a of this.all.filter(({ grade }) => grade !== Grade.Down)) {
      const [peak, room] = [Math.max(a.high, a.kbps), Math.ceil(a.status.ceiling / ONE_RUNG)];
      kbps += room < ladder.length - 1 ? Math.min(peak, needs(ladder[room])) : peak;
    }
    return Math.max(1, kbps);
  }

  dependable(grant: Grant, weight: Weight): Kbps {
    let kbps = 0;
    for (const a of this.all.filter(({ grade }) => grade !== Grade.Down)) {
      const short = a.jammed || a.status.ceiling < ONE_RUNG * grant.rung;
      kbps += short ? Math.min(a.kbps, div(3 * weight.of(shareOn(grant, a.crosses)), 2)) : a.kbps;
    }
    return Math.max(1, kbps);
  }

  bring(within: Duration): number {
    return this.all
      .filter((a) => a.grade !== Grade.Down && !a.jammed && a.status.planned)
      .map((a) => bytesIn(a.kbps, Math.max(within - a.status.roundTrip + a.leastRoundTrip, div(within, 4))))
      .reduce((sum, bytes) => sum + bytes, 0);
  }

  planned(): boolean {
    const kbps = this.all.reduce((sum, a) => sum + (a.grade !== Grade.Down && a.status.planned ? a.kbps : 0), 0);
    return kbps > 0 && (2 * kbps >= this.reach() || kbps >= this.ladder()[0]);
  }

  ladder(): Kbps[] {
    const told = this.all.map((a) => a.ladder).filter((ladder) => ladder.length > 0);
    const lower = (a: Kbps[], b: Kbps[]) => a.map((kbps, i) => kbps - b[i]).find(Boolean) ?? 0;
    return told.sort((a, b) => a.length - b.length || lower(a, b))[0] ?? [];
  }

  granted(now: Duration): Granted {
    let best = NO_GRANT;
    for (const { granted: g } of this.all.map((a) => a.status)) {
      if (g.plan.epoch !== 0 && now < g.born + GRANT_LIFE && (best === NO_GRANT || g.born > best.born)) best = g;
    }
    for (const { crosses: link, status } of this.all) {
      const { plan, grant } = status.granted;
      const own = grant.split.find((share) => share.link === link)?.kbps ?? 0;
      const i = best.grant.split.findIndex((share) => share.link === link);
      if (plan.epoch !== best.plan.epoch || plan.slot !== best.plan.slot || i < 0 || own >= best.grant.split[i].kbps)
        continue;
      const split = best.grant.split.map((share, j) => (j === i ? { link, kbps: own } : share));
      best = { ...best, grant: { ...best.grant, split } };
    }
    return best;
  }

  answered(): boolean {
    const silent = (a: Path) => a.grade !== Grade.Down && (a.status.feed.take === 0 || a.statements.length > 0);
    return !this.used.some((a) => a.dialer.stage === Stage.Handshaking || silent(a));
  }

  filming(now: Duration, take: number): boolean {
    return this.all.some(({ status: { feed } }) => feed.take === take && now < feed.endAt + SILENT_AFTER);
  }

  liveDelay(): Duration {
    return Math.max(0, ...this.all.map((a) => a.status.liveDelay));
  }

  describe(): PathReport[] {
    const stateOf = ({ probe, grade, rests, placement, edge }: Path) => {
      if (probe) return PathState.Corrupt;
      if (grade === Grade.Down && !rests) return PathState.Down;
      return placement && placement.edge !== edge ? PathState.Elsewhere : PathState.Up;
    };
    return this.used
      .filter((a) => !this.isTwin(a))
      .map((a) => ({ link: a.crosses, signalKbps: a.signalKbps || (a.proven ? 0 : a.assumed), state: stateOf(a) }));
  }
}
