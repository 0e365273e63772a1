// When each part plays, and how far behind the camera that should be, as in playhead.go.
import {
  AIM_FADE,
  LEAST_LIVE_DELAY,
  LEAST_PART_TIME,
  MOST_BUFFER,
  MOST_RAISE,
  PARTS,
  PART_TIME,
  Speed,
} from "../generated";
import { type Position, indexOf } from "../media";
import { type Duration, div, stretch } from "../plan";

export class Playhead {
  next: Position = 0;
  partTime = PART_TIME;
  started = false;
  stalls: Duration = 0;
  lost: Duration = 0;
  cut: Position = 0;
  lead: Duration = 0;
  speed: Speed = Speed.FullSpeed;

  constructor(public due: Duration) {}

  plays(now: Duration, at: Position): Duration {
    return (
      Math.max(this.due, now) + (at - this.next - this.leftOut(at)) * this.partTime - stretch(this.speed, this.lead)
    );
  }

  protected leftOut(at: Position): number {
    return this.cut === 0 ? 0 : Math.min(Math.max(at - this.cut, 0), PARTS - indexOf(this.cut));
  }

  pace(excess: Duration): void {
    this.partTime = stretch(this.speed, Math.max(PART_TIME - div(Math.max(excess, 0), PARTS), LEAST_PART_TIME));
  }

  protected step(now: Duration, empty: boolean): Duration {
    const plays = Math.max(this.due, now);
    this.stalls = [0, PARTS - 1].includes(indexOf(this.next)) ? 0 : this.stalls + plays - this.due;
    this.lost = this.started ? Math.max(0, this.lost + plays - this.due) : 0;
    const skip = Math.min(this.lead, PART_TIME);
    [this.next, this.due, this.lead] = [this.next + 1, plays, this.lead - skip];
    if (!empty && skip < PART_TIME)
      [this.due, this.started] = [plays + this.partTime - stretch(this.speed, skip), true];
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

  furthest(): Duration {
    return Math.max(this.venue, LEAST_LIVE_DELAY) + MOST_RAISE;
  }

  raise(now: Duration, by: Duration): void {
    [this.raised, this.raisedAt] = [Math.min(this.extra(now) + by, MOST_RAISE), now];
  }
}
