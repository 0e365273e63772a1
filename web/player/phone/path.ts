import { type Duration, type Kbps, type LinkID, MAX_PATHS, MILLISECOND, type PathReport } from "../plan";
import { GUESS, PathState, type Rung, SECOND, ceiling, div } from "../plan";
import { hangUp, keepConnected } from "./dial";
import { MARGIN } from "./choose";
import { NO_GRANT } from "./grant";
import { Listing } from "./listing";
import type { Phone } from "./phone";
import { REPORT_SOON } from "./report";
import { distrusts } from "./trust";

const LEAST_QUIET = 800 * MILLISECOND;
const MOST_QUIET = 3 * SECOND;
const TICK_GRACE = 100 * MILLISECOND;
export const PATIENCE = 400 * MILLISECOND;
const MOST_BENEFIT = 3 * PATIENCE;
export const BENEFIT_FOR = 10_000 * MILLISECOND;
const OVERSLEEP = 30 * MILLISECOND;
const HANGUP_AFTER = 3 * SECOND;
const HANGUP_OVERDUE = 1500 * MILLISECOND;
export const SHUN_FOR = 500 * MILLISECOND;

/** Says that the phone reaches a link. A signal of zero means that it cannot be read. */
export interface Reach {
  link: LinkID;
  signalKbps: Kbps;
}

const noTick = () => ({ planned: false, draining: false, pathKbps: 0, spareKbps: 0, backlog: 0, slack: 0, next: 0 });

export enum Stage {
  Idle,
  Connecting,
  Handshaking,
  Greeting,
  Connected,
}

export class Path {
  stage = Stage.Idle;
  stageEnds: Duration = 0;
  dialled: Duration = 0;
  pause: Duration = 0;
  ladder: Kbps[] = [];
  tick = noTick();
  granted = NO_GRANT;
  listing = new Listing();
  ticked: Duration = 0;
  grantedAt: Duration = 0;
  failed: Duration = 0;
  distrustFor: Duration = 0;
  heard: Duration = 0;
  expected: Duration = 0;
  asked: Duration = Infinity;
  rtt: Duration = 0;
  shunned: Duration = 0;
  benefit: Duration = 0;
  benefitUntil: Duration = 0;
  told = PathState.Down;

  constructor(
    readonly link: LinkID,
    public signalKbps: Kbps,
  ) {}

  get connected(): boolean {
    return this.stage === Stage.Connected;
  }

  /** Forgets all that the link said over its last connection. */
  connect(now: Duration, ladder: Kbps[]): void {
    [this.stage, this.asked, this.expected] = [Stage.Connected, Infinity, Infinity];
    [this.ladder, this.tick, this.granted, this.listing] = [ladder, noTick(), NO_GRANT, new Listing()];
    [this.ticked, this.grantedAt] = [0, now];
    this.hear(now);
  }

  downAt(): Duration {
    return this.expected + PATIENCE + this.benefit;
  }

  hangupAt(): Duration {
    return Math.max(this.heard + HANGUP_AFTER, this.expected + HANGUP_OVERDUE);
  }

  quiet(): Duration {
    return Math.min(Math.max(this.tick.next + TICK_GRACE, LEAST_QUIET), MOST_QUIET);
  }

  hear(now: Duration): void {
    if (now >= this.downAt()) {
      this.benefit = Math.min(this.benefit + PATIENCE, MOST_BENEFIT);
      this.benefitUntil = now + BENEFIT_FOR;
    } else if (now >= this.benefitUntil) this.benefit = 0;
    if (this.asked !== Infinity) {
      const sample = now - this.asked;
      if (sample < this.rtt) this.rtt = div(this.rtt + sample, 2);
      else this.rtt += div(Math.min(sample - this.rtt, 50 * MILLISECOND), 4);
    }
    this.heard = now;
    this.expected = now + this.quiet();
    this.asked = Infinity;
  }

  question(now: Duration): void {
    this.asked = Math.min(this.asked, now);
    this.expected = Math.min(this.expected, now + this.rtt);
  }

  state(now: Duration): PathState {
    if (now < this.shunned) return PathState.Corrupt;
    return !this.connected || now >= this.downAt() ? PathState.Down : PathState.Up;
  }

  kbps(): Kbps {
    const { link, signalKbps } = this;
    if (signalKbps === 0 && this.tick.pathKbps === 0) return GUESS;
    return Math.max(1, ceiling({ link, state: PathState.Up, signalKbps, measuredKbps: this.tick.pathKbps }));
  }

  speed(): Kbps {
    return Math.max(1, Math.min(this.kbps(), this.tick.spareKbps));
  }

  wait(left: Duration): Duration {
    return Math.max(0, Math.min(this.tick.backlog, left - Math.max(this.tick.slack, 0)));
  }
}

export const up = (p: Phone, a: Path): boolean => a.state(p.now) === PathState.Up;

export const pathTo = (p: Phone, link: LinkID) => p.paths.find((a) => a.link === link);

export function move(p: Phone, reach: Reach[]): void {
  const distinct = reach.filter((r, i) => i === reach.findIndex(({ link }) => link === r.link));
  const paths = distinct.slice(0, MAX_PATHS).map(({ link, signalKbps }) => {
    const a = pathTo(p, link) ?? new Path(link, signalKbps);
    if (a.signalKbps !== signalKbps) {
      a.signalKbps = signalKbps;
      a.tick.pathKbps = 0;
      sendWatch(p, a);
    }
    return a;
  });
  for (const a of p.paths) if (!paths.includes(a)) hangUp(p, a);
  p.paths = paths;
}

export function sendWatch(p: Phone, to: Path): void {
  p.send(to, {
    type: "watch",
    stamp: p.now,
    viewing: p.viewing.number,
    feed: p.viewing.name,
    signalKbps: to.signalKbps,
  });
  to.question(p.now);
}

export function excuse(p: Phone, overslept: Duration): void {
  if (overslept < OVERSLEEP) return;
  for (const a of p.paths) {
    a.heard = Math.min(p.now, a.heard + overslept);
    a.expected = Math.min(p.now + a.quiet(), a.expected + overslept);
  }
  for (const l of p.fetch?.lanes ?? []) l.turn = Math.max(l.turn, Math.min(p.now, l.turn + overslept));
}

export function watchPaths(p: Phone): void {
  for (const a of p.paths) {
    keepConnected(p, a);
    const state = a.state(p.now);
    if (state !== a.told) {
      a.told = state;
      p.reporter.reportAt = Math.min(p.reporter.reportAt, p.now + REPORT_SOON);
    }
    if (state === PathState.Corrupt) p.wakeAt(a.shunned);
    else if (state === PathState.Up) p.wakeAt(a.downAt());
    else if (a.connected) p.wakeAt(a.hangupAt());
  }
}

export function usable(p: Phone, rung: Rung): Path[] {
  const able = p.paths.filter(
    (a) => up(p, a) && (rung === 0 || (a.tick.planned && rung < Math.max(2, a.ladder.length))),
  );
  const trusted = (paths: Path[]) => paths.some((a) => !distrusts(p, a));
  const willing = able.filter((a) => !a.tick.draining);
  if (trusted(willing) && (!p.fetch || p.now < Math.max(p.fetch.offer.chosen + PATIENCE, p.viewing.due - MARGIN)))
    return willing;
  return trusted(able) ? [...willing, ...able.filter((a) => a.tick.draining)] : [];
}

export const describePaths = (p: Phone): PathReport[] =>
  p.paths.map((a) => ({
    link: a.link,
    state: a.state(p.now),
    signalKbps: a.signalKbps,
    measuredKbps: a.tick.pathKbps,
  }));
