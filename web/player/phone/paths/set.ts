// All of a phone's paths: how fit each is, what they carry together, and whose word counts, as in paths.go, rates.go and told.go.
import {
  GRANT_LIFE,
  Grade,
  KEY_WITHIN,
  NO_CEILING,
  PathState,
  REPAIR_TIME,
  SEGMENT_TIME,
  SILENT_AFTER,
  Stage,
} from "../../generated";
import { type Position, parseID, partTimeOf } from "../../media";
import {
  type Duration,
  type EdgeID,
  type Grant,
  type Granted,
  type Kbps,
  type LinkID,
  type PathReport,
  bytesIn,
  div,
  shareOn,
} from "../../plan";
import type { Clock } from "../clock";
import { delayOf } from "../feed";
import { Backoff } from "./backoff";
import { Dialer } from "./dial";
import { type Leg, NO_GRANT, type Route } from "./leg";
import { ONE_RUNG, Path, type Reach } from "./path";

export interface Dialling {
  blindDial: boolean;
  seed: number;
  edges: EdgeID[];
}

/** It is told when what a path was asked for will not come. */
interface Fetcher {
  withdraw(a: Path, from: Position): void;
  disown(a: Path): void;
}

export class Paths {
  all: Path[] = [];
  hangups: Route[] = [];
  dials: Route[] = [];
  watchedID = parseID("");
  lastGrant = NO_GRANT;
  readonly backoff = new Backoff();

  constructor(
    readonly config: Dialling,
    readonly fetcher: () => Fetcher,
  ) {}

  get best(): Grade {
    return Math.min(Grade.Down, ...this.all.map(({ grade }) => grade));
  }

  hangUp(a: Path): void {
    this.hangups.push(a.route);
    this.disconnected(a);
  }

  dropStandby(a: Path): void {
    if (a.standby) this.hangups.push({ link: a.link, edge: a.standby.edge });
    a.standby = undefined;
  }

  /** The camera is as the second leg's edge lists it. */
  cutOffAt(leg: Leg, lister = leg) {
    const { feed } = this.watchedID;
    const named = leg.cameras?.cutOff?.feeds.includes(feed);
    if (!leg.cameras?.cutOff?.all && !named) return;
    return this.listed(lister) ?? (named ? { feed, take: 0, front: 0, keyAt: 0 } : undefined);
  }

  private listed({ cameras }: Leg) {
    const { feed, take } = this.watchedID;
    return cameras?.takes.find((camera) => camera.feed === feed && (take === 0 || camera.take === take));
  }

  lagsBehind(leg: Leg, other: Leg) {
    return (this.cutOffAt(leg) || this.cutOffAt(leg, other)) && !this.cutOffAt(other);
  }

  outrun(a: Path): boolean {
    return this.all.some((other) => other.grade !== Grade.Down && this.lagsBehind(a, other));
  }

  protected disconnected(a: Path): void {
    a.forgetConnection();
    a.grade = Grade.Down;
    this.fetcher().withdraw(a, 0);
  }

  to(link: LinkID): Path | undefined {
    return this.all.find((a) => a.link === link);
  }

  /** Returns the paths that are no longer in reach. */
  replace(reach: Reach[]): Path[] {
    const left = this.all.filter(
      (a) => !reach.some(({ link, shared = false }) => link === a.link && shared === a.shared),
    );
    this.all = this.all.filter((a) => !left.includes(a));
    for (const r of reach) {
      const a = this.to(r.link) ?? this.add(r);
      if (a.signalKbps !== r.signalKbps) [a.signalKbps, a.status.pathKbps, a.outdated] = [r.signalKbps, 0, true];
    }
    return left;
  }

  add({ link, signalKbps, shared = false }: Reach): Path {
    const { blindDial, seed, edges } = this.config;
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
        a.probe !== undefined ||
        this.outrun(a) ||
        this.isTwin(a) ||
        (watching && c.reached(a.silentAt));
      [a.idles, a.rests] = [!failed && lacks, !failed && !lacks && resting];
      if (failed || lacks || a.rests) a.grade = Grade.Down;
      else
        a.grade =
          !c.reached(a.benchedUntil) || a.missedAt !== 0 || !planned || draining || a.jammed
            ? Grade.Benched
            : Grade.Good;
    }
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

  sole(now: Duration): Path | undefined {
    const { all } = this;
    const up = all
      .map((_, i) => all[(i + (this.config.seed % 12)) % all.length])
      .filter(({ grade }) => grade !== Grade.Down);
    const [a] = up.sort((a, b) => a.grade - b.grade || b.share - a.share);
    if (!a || up.some((a) => !a.status.overloaded)) return undefined;
    const rung = Math.min(this.granted(now).grant.rung, a.ladder.length - 1);
    return a.status.ceiling < ONE_RUNG * Math.max(1, rung) && a.kbps > 2 * a.ladder[rung] ? a : undefined;
  }

  most(now: Duration, needs: (bitrate: Kbps) => Kbps): Kbps {
    const [ladder, sole] = [this.ladder(), this.sole(now)];
    let kbps = 0;
    for (const a of sole ? [sole] : this.all.filter(({ grade }) => grade !== Grade.Down)) {
      const [peak, room] = [Math.max(a.high, a.kbps), Math.ceil(a.status.ceiling / ONE_RUNG)];
      kbps += room < ladder.length - 1 ? Math.min(peak, needs(ladder[room])) : peak;
    }
    return Math.max(1, kbps);
  }

  dependable(grant: Grant, weigh: (rate: Kbps) => Kbps): Kbps {
    let kbps = 0;
    for (const a of this.all.filter(({ grade }) => grade !== Grade.Down)) {
      const short = a.jammed || a.status.ceiling < ONE_RUNG * grant.rung;
      kbps += short ? Math.min(a.kbps, div(3 * weigh(shareOn(grant, a.crosses)), 2)) : a.kbps;
    }
    return Math.max(1, kbps);
  }

  left(now: Duration, canWait: boolean, grant: Grant, weigh: (rate: Kbps) => Kbps): Kbps {
    let [kbps, lost, all, missed, brought] = [0, 0, 0, 0, 0];
    for (const a of this.all) {
      const share = shareOn(grant, a.crosses);
      [all, brought] = [all + share, brought + a.lately];
      const justSilent = a.connected && a.silentAt <= now && now < a.silentAt + (REPAIR_TIME * 3) / 2;
      if (a.grade === Grade.Down && !a.probe && (a.stops || (canWait && justSilent))) continue;
      if (a.grade === Grade.Down) [lost, missed] = [lost + share, missed + a.lately];
      else if (a.status.ceiling === NO_CEILING) kbps += a.kbps;
      else kbps += Math.min(a.kbps, weigh(Math.max(div(3 * share, 2), this.ladder()[0])));
    }
    return 2 * lost > all && 2 * missed > brought ? kbps : 0;
  }

  bring(within: Duration): number {
    return this.all
      .filter((a) => a.grade !== Grade.Down && !a.jammed && a.status.planned)
      .map((a) =>
        bytesIn(a.kbps, Math.max(within - Math.max(0, a.status.roundTrip - a.leastRoundTrip), div(within, 4))),
      )
      .reduce((sum, bytes) => sum + bytes, 0);
  }

  nearest(): Duration {
    const up = this.all.filter((a) => a.grade !== Grade.Down);
    return up.reduce((least, a) => Math.min(least || a.leastRoundTrip, a.leastRoundTrip), 0);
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
      if (g.plan.epoch !== 0 && now < g.born + GRANT_LIFE && (g.plan.epoch - best.plan.epoch || g.born - best.born) > 0)
        best = g;
    }
    const last = this.lastGrant;
    if (best !== NO_GRANT && best.plan.epoch < last.plan.epoch && now < last.born + GRANT_LIFE) best = last;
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
    return !this.all.some((a) => a.dialer.stage === Stage.Handshaking || silent(a));
  }

  filming(now: Duration, take: number): boolean {
    return this.all.some(({ status: { feed } }) => feed.take === take && now < feed.endAt + SILENT_AFTER);
  }

  liveDelay(): Duration {
    const told = this.all.map((a) => a.status);
    return Math.max(0, ...told.filter((s) => s.feed.take).map(delayOf)) || Math.max(0, ...told.map((s) => s.liveDelay));
  }

  /** About how much of the watched camera a tap must decode before its first picture. */
  sinceKey(at: Duration): Duration {
    for (const a of this.all) {
      const camera = this.listed(a);
      if (!camera) continue;
      const since =
        (((at + KEY_WITHIN - a.cameras!.zeroAt - camera.keyAt) % SEGMENT_TIME) + SEGMENT_TIME) % SEGMENT_TIME;
      return since - (since % partTimeOf());
    }
    return 0;
  }

  describe(): PathReport[] {
    const stateOf = ({ probe, grade, rests, idles, placement, edge }: Path) => {
      if (probe) return PathState.Corrupt;
      if (grade === Grade.Down && !rests && !(idles && this.best === Grade.Down)) return PathState.Down;
      return placement && placement.edge !== edge ? PathState.Elsewhere : PathState.Up;
    };
    return this.all
      .filter((a) => !this.isTwin(a))
      .map((a) => ({ link: a.crosses, signalKbps: a.signalKbps, state: stateOf(a) }));
  }
}
