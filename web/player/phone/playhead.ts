// When each part plays, and how far behind the camera that should be, as in playhead.go.
import { AIM_FADE, LEAST_LIVE_DELAY, LEAST_PART_TIME, MOST_BUFFER, PARTS, PART_TIME, SEGMENT_TIME } from "../generated";
import { type Position, indexOf } from "../media";
import { type Duration, div } from "../plan";

export class Playhead {
  next: Position = 0;
  partTime = PART_TIME;
  started = false;
  stalls: Duration = 0;

  constructor(public due: Duration) {}

  plays(now: Duration, at: Position): Duration {
    return Math.max(this.due, now) + (at - this.next) * this.partTime;
  }

  protected pace(excess: Duration): void {
    this.partTime = Math.max(PART_TIME - div(Math.max(excess, 0), PARTS), LEAST_PART_TIME);
  }

  protected step(now: Duration, empty: boolean): Duration {
    const plays = Math.max(this.due, now);
    this.stalls = [0, PARTS - 1].includes(indexOf(this.next)) ? 0 : this.stalls + plays - this.due;
    [this.next, this.due] = [this.next + 1, plays];
    if (!empty) [this.due, this.started] = [plays + this.partTime, true];
    return plays;
  }
}

export class Aim {
  venue: Duration = 0;
  private raised: Duration = 0;
  private raisedAt: Duration = 0;

  extra(now: Duration): Duration {
    return Math.max(0, this.raised - div(now - this.raisedAt, AIM_FADE));
  }

  at(now: Duration): Duration {
    return Math.min(Math.max(this.venue, LEAST_LIVE_DELAY) + this.extra(now), MOST_BUFFER);
  }

  raise(now: Duration, by: Duration): void {
    [this.raised, this.raisedAt] = [Math.min(this.extra(now) + by, SEGMENT_TIME / 2), now];
  }
}
