// When to dial and when to give up, as in dial.go.
import {
  CONNECT_WITHIN,
  GREET_WITHIN,
  LONGEST_EVERY,
  PATIENT_EVERY,
  PATIENT_WITHIN,
  REDIAL_PAUSE,
  REJECTED_PAUSE,
  Stage,
} from "../generated";
import { type Duration, SECOND, div } from "../plan";
import type { Clock } from "./clock";

export class Dialer {
  stage = Stage.Idle;
  private misses = 0;
  private dialAt: Duration = 0;

  constructor(
    private readonly blind: boolean,
    private seed: number,
  ) {}

  get dialling(): boolean {
    return this.stage === Stage.Connecting || this.stage === Stage.Handshaking;
  }

  get far(): boolean {
    return this.stage >= Stage.Handshaking && this.misses >= PATIENT_EVERY - 1;
  }

  lost(now: Duration, rejected: boolean): void {
    const pause = rejected ? REJECTED_PAUSE : REDIAL_PAUSE;
    this.seed = (Math.imul(this.seed, 1664525) + 1013904223) >>> 0;
    [this.stage, this.dialAt] = [Stage.Idle, now + pause / 2 + div(pause * (this.seed >>> 22), 1 << 10)];
  }

  giveUp(c: Clock, dead: boolean): boolean {
    const over = dead || (this.dialling && c.reached(this.giveUpAt()));
    if (over && this.stage === Stage.Connecting) this.misses++;
    if (over) [this.stage, this.dialAt] = [Stage.Idle, c.now];
    return over;
  }

  dial(c: Clock): boolean {
    if (this.stage !== Stage.Idle || !c.reached(this.dialAt)) return false;
    [this.stage, this.dialAt] = [Stage.Connecting, c.now];
    c.reached(this.giveUpAt());
    return true;
  }

  private giveUpAt(): Duration {
    if (this.blind) return this.dialAt + GREET_WITHIN / 2;
    if (this.stage !== Stage.Connecting) return this.dialAt + GREET_WITHIN;
    if (this.misses % LONGEST_EVERY === LONGEST_EVERY - 1) return this.dialAt + SECOND + PATIENT_WITHIN;
    return this.dialAt + (this.misses % PATIENT_EVERY === PATIENT_EVERY - 1 ? PATIENT_WITHIN : CONNECT_WITHIN);
  }
}
