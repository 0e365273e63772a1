// When each part plays, and how far behind the camera that should be, as in playhead.go.
import {
  AIM_FADE,
  Kind,
  LEAST_LIVE_DELAY,
  LEAST_PACE,
  MOST_BUFFER,
  MOST_GATHERED,
  MOST_RAISE,
  MOST_STUCK,
  MOST_UNEARNED,
  type Speed,
} from "../../generated";
import { type Position, indexOf, partTimeOf, partsOf, positionOf, seqOf } from "../../media";
import { type Duration, div, stretch } from "../../plan";
import type { Clock } from "../clock";
import { type Feed, NO_FEED, filmedAt, nearest } from "../feed";

export class Playhead {
  feed = NO_FEED;
  rewound = false;
  cued = false;
  private stuck = 0;
  next: Position = 0;
  partTime: Duration;
  started = false;
  stalls: Duration = 0;
  lost: Duration = 0;
  cut: Position = 0;
  lead: Duration = 0;

  constructor(
    public due: Duration,
    readonly speed: Speed,
  ) {
    this.partTime = stretch(speed, this.usualTime);
  }

  get perSegment(): number {
    return partsOf(this.feed.cadence);
  }

  /** How long a part plays at normal speed. */
  get usualTime(): Duration {
    return partTimeOf(this.feed.cadence);
  }

  get nextSeq(): number {
    return seqOf(this.next, this.feed.cadence);
  }

  get nextIndex(): number {
    return this.indexAt(this.next);
  }

  indexAt(at: Position): number {
    return indexOf(at, this.feed.cadence);
  }

  firstOf(seq: number): Position {
    return positionOf(seq, 0, this.feed.cadence);
  }

  describe(feed: Feed): void {
    const [was, seq] = [this.feed.cadence, this.nextSeq];
    this.feed = feed;
    if (feed.cadence !== was)
      [this.next, this.cut, this.partTime] = [this.firstOf(seq), 0, stretch(this.speed, this.usualTime)];
  }

  plays(now: Duration, at: Position): Duration {
    return (
      Math.max(this.due, now) + (at - this.next - this.leftOut(at)) * this.partTime - stretch(this.speed, this.lead)
    );
  }

  protected leftOut(at: Position): number {
    return this.cut === 0 ? 0 : Math.min(Math.max(at - this.cut, 0), this.perSegment - this.indexAt(this.cut));
  }

  pace(excess: Duration): void {
    this.partTime = stretch(
      this.speed,
      Math.max(this.usualTime - div(Math.max(excess, 0), this.perSegment), div(this.usualTime * LEAST_PACE, 100)),
    );
  }

  protected step(now: Duration, empty: boolean): Duration {
    const plays = Math.max(this.due, now);
    this.stalls = [0, this.perSegment - 1].includes(this.nextIndex) ? 0 : this.stalls + plays - this.due;
    this.lost = this.started ? Math.max(0, this.lost + plays - this.due) : 0;
    const skip = Math.min(this.lead, this.usualTime);
    [this.next, this.due, this.lead] = [this.next + 1, plays, this.lead - skip];
    if (!empty && skip < this.usualTime)
      [this.due, this.started] = [plays + this.partTime - stretch(this.speed, skip), true];
    if (this.next === this.cut) [this.next, this.cut, this.stalls] = [this.start(1), 0, 0];
    return plays;
  }

  protected jump(seq: number): void {
    this.lost -= Math.max(0, this.firstOf(seq) - this.next) * this.usualTime;
    [this.next, this.stalls, this.lead, this.cut] = [this.firstOf(seq), 0, 0, 0];
  }

  start(i: number): Position {
    return this.firstOf(this.nextSeq + i);
  }

  /** How many of a segment's parts are not cut. */
  kept(i: number): number {
    return this.perSegment - this.leftOut(this.start(i + 1)) + this.leftOut(this.start(i));
  }

  tooNear(c: Clock, a: Aim, inHand: Duration): boolean {
    const least = Math.min(nearest(a.venue), MOST_GATHERED);
    const until = filmedAt(this.feed, this.next) + least;
    return this.feed.kind === Kind.Live && inHand < least && this.due < until && !c.reached(until);
  }

  catchUp(now: Duration, a: Aim, surest: Feed, inHand: Duration, hasRoom: boolean): void {
    const [aim, allowed] = [a.at(now), a.furthest()];
    const follows = this.feed.kind === Kind.Live && !this.rewound && this.lead === 0;
    const excess = follows ? this.plays(now, this.next) - filmedAt(this.feed, this.next) - aim : 0;
    const stuck = excess > 0 && inHand < div(aim, 2);
    this.stuck = stuck ? this.stuck + 1 : 0;
    const makesDo = this.stuck >= MOST_STUCK && inHand >= div(aim, 4) && hasRoom;
    if (makesDo)
      this.pace(Math.min(excess, this.plays(now, this.next) - filmedAt(surest, this.next) - allowed + this.usualTime));
    else this.pace(stuck ? 0 : excess);
  }

  /** Leaves out the end of the newest segment, if the viewing is stuck further back than is allowed. */
  trim(now: Duration, a: Aim, surest: Feed, end: Position): void {
    const [aim, allowed] = [a.at(now), a.furthest()];
    const behind = this.plays(now, end) - filmedAt(surest, end);
    if (this.feed.kind !== Kind.Live) return;
    if (this.stuck < MOST_STUCK || this.cut !== 0 || this.cued || behind <= allowed) return;
    const faster = this.partTime < stretch(this.speed, this.usualTime);
    const unearned = faster
      ? 0
      : Math.min(div(behind - allowed, this.usualTime) + 1, div(MOST_UNEARNED, this.usualTime));
    const most = Math.max(div(this.lost, this.usualTime), unearned);
    const parts = Math.min(div(behind - aim, this.usualTime) + 1, most, this.perSegment - 1);
    if (parts > 0) [this.cut, this.lost] = [end - parts, this.lost - parts * this.usualTime];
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
