import type { Duration } from "../plan";

/** The time of one advance. It collects the earliest time at which something will be due. */
export class Clock {
  wake = Infinity;

  constructor(readonly now: Duration) {}

  /** Whether it is that time yet. If not, the phone wakes then. */
  reached(time: Duration): boolean {
    if (this.now < time) this.wake = Math.min(this.wake, time);
    return this.now >= time;
  }
}
