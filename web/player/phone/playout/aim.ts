// How far behind the camera a viewer should be, as in aim.go.
import { CALM_AFTER, MOST_BUFFER, MOST_RAISE } from "../../generated";
import type { Duration } from "../../plan";

export class Aim {
  delay: Duration = 0;
  private raised: Duration = 0;
  private calmAt: Duration = 0;

  extra(now: Duration): Duration {
    return now < this.calmAt ? this.raised : 0;
  }

  at(now: Duration): Duration {
    return Math.min(this.delay + this.extra(now), MOST_BUFFER);
  }

  furthest(): Duration {
    return this.delay + MOST_RAISE;
  }

  raise(now: Duration, by: Duration): void {
    if (by > 0) [this.raised, this.calmAt] = [Math.min(this.extra(now) + by, MOST_RAISE), now + CALM_AFTER];
  }
}
