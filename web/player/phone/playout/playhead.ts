// When each part plays, and how far behind the camera that should be, as in playhead.go and live.go.
import {
  BRIEF_PATIENCE,
  IN_STEP,
  Kind,
  LAND_AGAIN_WITHIN,
  LAND_WITHIN,
  LEAST_LIVE_DELAY,
  LEAST_PACE,
  LEAST_PATIENCE,
  MORE_PATIENCE,
  MOST_GATHERED,
  MOST_PACE,
  MOST_UNEARNED,
  NEAR_FOR,
  PLAYER_LEAD,
  STUCK_FOR,
  LEAST_JUMP,
  type Speed,
} from "../../generated";
import { type Position, indexOf, partTimeOf, partsOf, positionOf, seqOf } from "../../media";
import { type Duration, MILLISECOND, div, stretch } from "../../plan";
import type { Clock } from "../clock";
import { type Dates, type Feed, NO_FEED, filmedAt } from "../feed";
import type { Aim } from "./aim";

export interface Supply {
  whole: number;
  slow: boolean;
}

export class Playhead {
  feed = NO_FEED;
  rewound = false;
  cued = false;
  rescued = false;
  private landsBy: Duration = 0;
  private readonly tapAt: Duration;
  answerableAt: Duration;
  private allowedAt: Duration;
  private inStepAt: Duration;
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
    this.tapAt = this.answerableAt = this.allowedAt = this.inStepAt = due;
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

  private get scheduled(): boolean {
    return this.feed.kind === Kind.Live && !this.rewound;
  }

  lands(now: Duration): boolean {
    const again = this.lead === 0 && now < this.landsBy + LAND_AGAIN_WITHIN;
    return !this.cued && !!this.feed.kind && (!this.started || again);
  }

  /** Sets a tap's lead, and tells whether to wait for more than the whole parts that are in hand. */
  land(c: Clock, a: Aim, d: Dates, supply: Supply): boolean {
    const { whole } = supply;
    this.lead = 0;
    if (!this.scheduled) return false;
    const from = Math.max(c.now, this.due);
    this.landsBy ||= Math.min(
      from + LAND_WITHIN,
      this.answerableAt + LEAST_PATIENCE + div(MORE_PATIENCE * 1000, Math.max(div(a.delay, MILLISECOND), 1)),
    );
    const late = from - d.filmed - a.at(c.now);
    const hidden = Math.min(div(Math.max(0, late + IN_STEP), this.usualTime), this.perSegment - 1 - this.nextIndex);
    if (this.started && (a.delay >= LEAST_LIVE_DELAY || late < LEAST_JUMP)) return false;
    if (this.started && hidden >= whole) return !c.reached(this.due - PLAYER_LEAD);
    const overdue = c.reached(this.waitsUntil(a, supply, late - Math.max(0, whole - 1) * this.usualTime));
    this.lead =
      (overdue ? Math.min(hidden, this.rescued && !this.started ? 0 : Math.max(0, whole - 1)) : hidden) *
      this.usualTime;
    return !overdue && hidden >= whole;
  }

  private waitsUntil(a: Aim, { slow }: Supply, back: Duration): Duration {
    const brief = slow && back < div(a.delay, 10) && !this.started && a.delay >= LEAST_LIVE_DELAY;
    return brief ? Math.min(this.landsBy, this.tapAt + BRIEF_PATIENCE) : this.landsBy;
  }

  tooNear(c: Clock, a: Aim, inHand: Duration): boolean {
    const least = Math.min(div(a.delay * 7, 10), MOST_GATHERED);
    const until = filmedAt(this.feed, this.next) + least;
    return this.feed.kind === Kind.Live && inHand < least && this.due < until && !c.reached(until);
  }

  /** Sets the speed of the next part. */
  steer(now: Duration, a: Aim, d: Dates, inHand: Duration, rung: number, hasRoom: boolean): void {
    const [aim, plays, part] = [a.at(now), Math.max(now, this.due), this.usualTime];
    const steers = this.scheduled && this.lead === 0;
    let behind = steers ? Math.max(0, plays - d.filmed - aim) : 0;
    let ahead = steers ? Math.max(0, d.due - IN_STEP - plays) : 0;
    if (behind + aim <= a.furthest()) this.allowedAt = plays;
    const makesDo = hasRoom && (this.stuck(plays) || (behind < part && rung > 0));
    if (inHand < div(aim * (makesDo ? 1 : rung === 0 ? 3 : 2), 4)) behind = 0;
    if (ahead === 0) this.inStepAt = plays;
    else if (plays < this.inStepAt + NEAR_FOR) ahead = 0;
    const wanted = part + div(ahead - behind, this.perSegment - this.nextIndex);
    this.partTime = stretch(
      this.speed,
      Math.min(Math.max(wanted, div(part * LEAST_PACE, 100)), div(part * MOST_PACE, 100)),
    );
  }

  private stuck(at: Duration): boolean {
    return at >= this.allowedAt + STUCK_FOR;
  }

  /** Leaves out the end of the newest segment, if the viewing is stuck further back than is allowed. */
  trim(now: Duration, a: Aim, d: Dates, end: Position): void {
    const [aim, allowed] = [a.at(now), a.furthest()];
    const behind = this.plays(now, end) - d.filmed - (end - this.next) * this.usualTime;
    if (this.feed.kind !== Kind.Live) return;
    if (!this.stuck(this.due) || this.cut !== 0 || this.cued || behind <= allowed) return;
    const faster = this.partTime < stretch(this.speed, this.usualTime);
    const unearned = faster
      ? 0
      : Math.min(div(behind - allowed, this.usualTime) + 1, div(MOST_UNEARNED, this.usualTime));
    const most = Math.max(div(this.lost, this.usualTime), unearned);
    const parts = Math.min(div(behind - aim, this.usualTime) + 1, most, this.perSegment - 1);
    if (parts > 0) [this.cut, this.lost] = [end - parts, this.lost - parts * this.usualTime];
  }
}
