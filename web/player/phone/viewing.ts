// What follows one tap, as in viewing.go.
import {
  ALL_SLICES,
  FEW_PARTS,
  Kind,
  LEAVE_AFTER,
  LINGER,
  MAX_WISHES,
  MOST_BUFFER,
  MOST_QUIET,
  PARTS,
  PART_TIME,
  PROBE_INDEX,
  SEGMENT_TIME,
  type Status,
  type Subscription,
} from "../generated";
import type { Header } from "../header";
import { Joiner } from "../joiner";
import { type Position, indexOf, parseID, positionOf, seqOf } from "../media";
import { type Duration, div, stretch } from "../plan";
import type { Clock } from "./clock";
import { type Feed, NO_FEED, filmedAt } from "./feed";
import type { Path, Paths } from "./paths";
import { Playhead } from "./playhead";
import { restartAt } from "./seek";
import { type Choice, type Fetch, Segment } from "./segment";

export class Viewing extends Playhead {
  feed = NO_FEED;
  ended = false;
  rewound = false;
  cued = false;
  segments: Segment[] = [];
  undealt = false;
  private blind: Choice[] = [];
  private length = 0;
  private played: Position = 0;

  constructor(
    now: Duration,
    public number: number,
    readonly name: string,
  ) {
    super(now);
  }

  get active(): boolean {
    return this.name !== "" && !this.ended;
  }

  wantsGrant(c: Clock): boolean {
    return this.active || (this.ended && !c.reached(this.due + LINGER));
  }

  stalled(now: Duration): Duration {
    return this.active ? Math.max(0, now - this.due) : 0;
  }

  identify(m: Status): boolean {
    const { take } = parseID(this.name);
    if (take !== 0 && take !== m.feed.take) m.feed = NO_FEED;
    const first = this.feed.take === 0 && m.viewing === this.number && m.feed.take !== 0;
    if (first) [this.feed, this.next] = [m.feed, positionOf(m.feed.start)];
    if (this.segments.length === 1 && m.viewing === this.number && m.feed.start === seqOf(this.next) + 1) {
      this.set(1, new Segment(this.segments[0].choice));
    }
    return first;
  }

  start(i: number): Position {
    return positionOf(seqOf(this.next) + i);
  }

  /** The parts that the player has not been given, in order. */
  pending(): { at: Position; segment: Segment; part: Fetch }[] {
    return this.segments
      .flatMap((segment, i) => segment.parts.map((part, index) => ({ at: this.start(i) + index, segment, part })))
      .slice(indexOf(this.next));
  }

  find(h: Header, sender: Status): Fetch | undefined {
    const segment = this.segments[h.seq - seqOf(this.next)];
    const mine = h.feed === parseID(this.name).feed && h.take === this.feed.take;
    if (!mine || positionOf(h.seq, h.index) < this.next || segment?.rung !== h.rung) return undefined;
    const tap = this.blind.find(({ rung }) => rung === segment.rung);
    if (tap && sender.viewing === this.number && sender.feed.start === h.seq && h.seq > 0) {
      segment.choice = { ...segment.choice, requested: tap.requested };
    }
    this.length = h.length;
    return segment.parts[h.index];
  }

  inHand(now: Duration): Duration {
    const pending = this.pending();
    const end = pending.find(({ part }) => !part.whole)?.at ?? this.next + pending.length;
    return Math.max(0, this.plays(now, end) - now);
  }

  playable(c: Clock, paths: Paths): Fetch | undefined {
    const part = this.segments[0]?.parts[indexOf(this.next)];
    if (this.ended || !part?.whole) return undefined;
    return indexOf(this.next) > 0 || this.segments[0].final(paths.ladder()) || c.reached(this.due - PART_TIME)
      ? part
      : undefined;
  }

  /** Moves past the playable part, and returns when that plays. */
  advance(now: Duration, aim: Duration): Duration {
    const h = this.segments[0].parts[indexOf(this.next)].header!;
    if (h.index === 0) {
      const mayHurry =
        this.feed.kind === Kind.Live && !this.rewound && this.lead === 0 && this.inHand(now) >= div(aim, 2);
      this.pace(mayHurry ? this.plays(now, this.next) - filmedAt(this.feed, this.next) - aim : 0);
    }
    const plays = this.step(now, h.bytes === 0);
    if (indexOf(this.next) === 0) this.segments.shift();
    [this.played, this.ended] = [this.next, this.next === positionOf(h.length)];
    return plays;
  }

  wantsAnother(c: Clock): boolean {
    const [n, lacking] = [this.segments.length, this.pending().filter(({ part }) => !part.whole).length];
    const more = this.active && n < MAX_WISHES && (this.length === 0 || seqOf(this.start(n)) < this.length);
    return (
      more &&
      lacking <= FEW_PARTS &&
      c.reached(
        this.plays(c.now, this.start(n + 1)) - MOST_BUFFER - stretch(this.speed, SEGMENT_TIME) + SEGMENT_TIME,
      ) &&
      c.reached(filmedAt(this.feed, this.start(n)) - SEGMENT_TIME / 2)
    );
  }

  set(i: number, segment: Segment): void {
    if (this.feed.take === 0) this.blind.push(segment.choice);
    [this.segments[i], this.undealt] = [segment, true];
  }

  withdraw(a: Path, from: Position): void {
    for (const { at, part } of this.pending()) {
      if (at >= from && part.owed[a.slot] !== 0) [part.owed[a.slot], a.outdated, this.undealt] = [0, true, true];
    }
  }

  wishes(now: Duration, a: Path): Subscription["wishes"] {
    return this.segments.flatMap(({ rung, parts }, i) => {
      const slices = parts.map((part) => part.owed[a.slot]);
      if (i === 0 && a.probe && a.probeAt === Infinity)
        [a.probe, rung, slices[PROBE_INDEX]] = [new Joiner(), 0, ALL_SLICES];
      return slices.some(Boolean)
        ? { seq: seqOf(this.start(i)), rung, plays: this.plays(now, this.start(i)), slices }
        : [];
    });
  }

  /** Takes the latest word on the feed, and tells whether the viewing has moved. */
  follow(c: Clock, feed: Feed, aim: Duration, past: boolean): boolean {
    if (feed.take === this.feed.take) this.feed = feed;
    if (this.length > 0) [feed, this.feed] = [feed, this.feed].map((word) => ({ ...word, kind: Kind.Replay }));
    const stale = this.segments.findIndex(({ parts: [{ whole, done }] }, i) => {
      return this.start(i) >= this.next && whole && this.plays(c.now, this.start(i)) > done + MOST_BUFFER - MOST_QUIET;
    });
    if (stale >= 0) this.set(stale, new Segment(this.segments[stale].choice));
    if (stale >= 0 || (!c.reached(this.due) && !(past && indexOf(this.next) === 0))) return stale >= 0;
    const [n, seq, start] = [this.segments.length, seqOf(this.next), restartAt(this, feed, c.now, aim)];
    if (this.feed.take === 0 && n > 0 && c.reached(this.segments[0].choice.requested + SEGMENT_TIME)) {
      [this.number, this.blind] = [this.number + 1, []];
      return this.skip(n, 0);
    }
    if (feed.take === 0 || (this.length > 0 && this.started)) return false;
    if (feed.take !== this.feed.take) {
      const newer = (feed.kind === Kind.Replay && !this.cued) || feed.endAt > this.feed.endAt + MOST_QUIET;
      if (!newer && !(this.played === 0 && c.reached(this.due + LEAVE_AFTER))) return false;
      [this.feed, this.played, this.length] = [feed, 0, 0];
      return this.skip(n, start);
    }
    const ahead = seq > start && (seq > seqOf(feed.end) + 1 || feed.kind === Kind.Replay);
    if (start > seq + 1) return this.skip(Math.min(n, start - seq), start);
    if (ahead && this.next > this.played) return this.skip(n, Math.max(start, seqOf(this.played + PARTS - 1)));
    const stuck =
      this.started &&
      indexOf(this.next) > 0 &&
      !this.segments[0].parts[indexOf(this.next)].whole &&
      this.segments[0].rung > 0 &&
      seqOf(feed.end) > seq;
    return stuck && c.reached(this.due + LEAVE_AFTER - this.stalls) && this.skip(1, seq + 1);
  }

  private skip(segments: number, to: number): true {
    [this.segments, this.next, this.stalls, this.lead] = [this.segments.slice(segments), positionOf(to), 0, 0];
    return true;
  }
}
