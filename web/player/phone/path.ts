import type { Pieces } from "../media";
import {
  type Duration,
  type Grant,
  type Kbps,
  type LinkID,
  MILLISECOND,
  NO_PLAN,
  PathState,
  type PlanID,
  type Rung,
  SECOND,
  ceiling,
  div,
} from "../plan";

const LEAST_QUIET = 800 * MILLISECOND;
const MOST_QUIET = 3 * SECOND;
const TICK_GRACE = 100 * MILLISECOND;
export const REPAIR_TIME = 400 * MILLISECOND;
const MOST_HOLD_UP = 3 * REPAIR_TIME;
const HOLD_UP_FOR = 10 * SECOND;
const HANGUP_AFTER = 3 * SECOND;
const HANGUP_OVERDUE = 1100 * MILLISECOND;

/** Says that the phone reaches a link. A signal of zero means that it cannot be read. */
export interface Reach {
  link: LinkID;
  signalKbps: Kbps;
}

export interface Granted {
  plan: PlanID;
  born: Duration;
  grant: Grant;
}

export const NO_GRANT: Granted = { plan: NO_PLAN, born: 0, grant: { rung: 0, base: 0, waiting: false, split: [] } };

/** What a link says that the watched name stands for. */
export interface Content {
  take: number;
  /** In segments; 0 if it is live. */
  length: number;
}

export const same = (a: Content, b: Content) => a.take === b.take && a.length === b.length;
export const live = (c: Content) => c.length === 0;

export interface Entry {
  seq: number;
  published: Duration;
  sizes: number[];
}

/** A segment that could play next, as one link lists it. */
export interface Offer extends Content, Entry {
  from: Path;
  chosen: Duration;
  proven: boolean;
}

/** What one link has told of the watched feed over its present connection. */
export class Listing implements Content {
  entries: Entry[] = [];
  gone = false;

  constructor(
    readonly take = 0,
    readonly length = 0,
  ) {}

  find(o: Offer): Entry | undefined {
    return same(this, o) ? this.entries.find((e) => e.seq === o.seq) : undefined;
  }

  has(o: Offer): boolean {
    return this.find(o) !== undefined;
  }
}

/** A path's part in the request for a viewing's first segment. */
export interface Opening {
  /** 0 until it is sent. */
  id: number;
  rung: Rung;
  pieces: Pieces;
  due: Duration;
  sent: Duration;
  plan: PlanID;
  grantedRung: Rung;
}

const noTick = () => ({
  planned: false,
  draining: false,
  overloaded: false,
  pathKbps: 0,
  spareKbps: 0,
  backlog: 0,
  slack: 0,
  next: 0,
  omitted: false,
});

export enum Stage {
  Idle,
  Connecting,
  Handshaking,
  Connected,
}

export class Path {
  stage = Stage.Idle;
  stageEnds: Duration = 0;
  dialled: Duration = 0;
  greeted: Duration = 0;
  pause: Duration = 0;
  ladder: Kbps[] = [];
  tick = noTick();
  granted = NO_GRANT;
  listing = new Listing();
  omitted: Duration = 0;
  named: Duration = 0;
  failed: Duration = 0;
  distrustFor: Duration = 0;
  heard: Duration = 0;
  expected: Duration = 0;
  asked: Duration = Infinity;
  rtt: Duration = 0;
  quarantinedUntil: Duration = 0;
  holdUp: Duration = 0;
  holdUpUntil: Duration = 0;
  told = PathState.Down;
  opening?: Opening;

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
    [this.omitted, this.named] = [0, now];
    this.hear(now);
  }

  top(): Rung {
    return this.tick.planned ? Math.max(1, this.ladder.length - 1) : 0;
  }

  downAt(): Duration {
    return this.expected + REPAIR_TIME + 2 * this.rtt + (this.tick.overloaded ? MOST_HOLD_UP : this.holdUp);
  }

  hangupAt(): Duration {
    return Math.max(this.heard + HANGUP_AFTER, this.downAt() + HANGUP_OVERDUE);
  }

  quiet(): Duration {
    return Math.min(Math.max(this.tick.next + TICK_GRACE, LEAST_QUIET), MOST_QUIET);
  }

  hear(now: Duration): void {
    const late = Math.min(now - this.expected, MOST_HOLD_UP);
    if (late >= this.holdUp || now >= this.holdUpUntil) {
      [this.holdUp, this.holdUpUntil] = [Math.max(0, late), now + HOLD_UP_FOR];
    }
    if (this.asked < now) {
      const sample = now - this.asked;
      if (sample < this.rtt) this.rtt = div(this.rtt + sample, 2);
      else this.rtt += div(Math.min(sample - this.rtt, 50 * MILLISECOND), 4);
    }
    this.heard = now;
    this.expected = now + this.quiet();
    this.asked = Infinity;
  }

  expectAnswer(now: Duration): void {
    this.asked = Math.min(this.asked, now);
    this.expected = Math.min(this.expected, now + this.rtt);
  }

  state(now: Duration): PathState {
    if (now < this.quarantinedUntil) return PathState.Corrupt;
    return !this.connected || now >= this.downAt() ? PathState.Down : PathState.Up;
  }

  kbps(): Kbps {
    return Math.max(1, ceiling(this.signalKbps, this.tick.pathKbps));
  }

  speed(): Kbps {
    return Math.max(1, Math.min(this.kbps(), this.tick.spareKbps));
  }

  wait(left: Duration): Duration {
    return Math.max(0, Math.min(this.tick.backlog, left - Math.max(this.tick.slack, 0)));
  }
}
