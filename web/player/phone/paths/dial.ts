// When to dial and when to give up, as in dial.go.
import {
  CONNECT_WITHIN,
  GREET_WITHIN,
  LONGEST_EVERY,
  PATIENT_EVERY,
  PATIENT_WITHIN,
  QUICK_FOR,
  Stage,
} from "../../generated";
import { type Duration, SECOND, div } from "../../plan";
import type { Clock } from "../clock";

export class Dialer {
  stage = Stage.Idle;
  failed = false;
  redials = false;
  redialled = false;
  dialAt: Duration = 0;
  private hurried = false;
  private quickUntil: Duration = 0;

  constructor(
    private readonly blind: boolean,
    private seed: number,
    private misses = 0,
    public roundTrip: Duration = 0,
  ) {}

  /** The dialer of a second connection over the same path. */
  another(): Dialer {
    return new Dialer(this.blind, this.seed + 1, this.misses, this.roundTrip);
  }

  private get patient(): boolean {
    return this.stage === Stage.Connecting && !this.hurried && this.misses % PATIENT_EVERY === PATIENT_EVERY - 1;
  }

  get dialling(): boolean {
    return this.stage === Stage.Connecting || this.stage === Stage.Handshaking;
  }

  get awaitsEdge(): boolean {
    return this.stage === Stage.Handshaking || (this.blind && this.dialling);
  }

  lost(now: Duration, pause: Duration): void {
    this.seed = (Math.imul(this.seed, 1664525) + 1013904223) >>> 0;
    this.end(now + this.spread(pause));
  }

  welcomed(): void {
    this.redialled = this.redials;
    [this.stage, this.failed, this.redials] = [Stage.Connected, false, false];
    if (this.hurried) this.misses = 0;
  }

  spread(pause: Duration): Duration {
    return div(pause, 2) + div(pause * (this.seed >>> 22), 1 << 10);
  }

  within(most: Duration): Duration {
    return this.spread(most) - div(most, 2);
  }

  giveUp(c: Clock, dead: boolean): boolean {
    const over = dead || (this.dialling && c.reached(this.giveUpAt()));
    if (over && this.stage === Stage.Connecting && !this.hurried) this.misses++;
    if (dead) this.hurry(c.now + QUICK_FOR);
    if (over) this.end(c.now);
    return over;
  }

  hurry(until: Duration): void {
    if (this.misses % PATIENT_EVERY !== PATIENT_EVERY - 1) this.quickUntil = until;
  }

  dial(c: Clock, other?: Dialer): boolean {
    if (this.stage !== Stage.Idle || !c.reached(this.dialAt)) return false;
    [this.stage, this.dialAt, this.hurried] = [Stage.Connecting, c.now, false];
    this.hurried = this.patient && (c.now < this.quickUntil || Boolean(other?.patient));
    c.reached(this.giveUpAt());
    return true;
  }

  private end(dialAt: Duration): void {
    [this.stage, this.failed, this.redials, this.dialAt] = [Stage.Idle, true, false, dialAt];
  }

  giveUpAt(): Duration {
    if (this.blind) return this.dialAt + GREET_WITHIN / 2;
    if (this.stage !== Stage.Connecting) return this.dialAt + GREET_WITHIN;
    if (!this.patient)
      return this.dialAt + Math.min(Math.max(CONNECT_WITHIN, div(this.roundTrip * 5, 4)), PATIENT_WITHIN);
    return this.dialAt + PATIENT_WITHIN + (this.misses % LONGEST_EVERY === LONGEST_EVERY - 1 ? SECOND : 0);
  }
}
