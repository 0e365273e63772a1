// What one viewing is fetching, or has yet to play, as in buffer.go.
import {
  ALL_SLICES,
  BRISK,
  FEW_PARTS,
  MOST_AHEAD,
  Grade,
  HELD_UNTIL,
  MAX_WISHES,
  MOST_BUFFER,
  NEARBY,
  SEGMENT_TIME,
  type Speed,
  type Status,
  type Subscription,
} from "../../generated";
import { type Header, type Keys, readHeader } from "../../header";
import { fits } from "../../joiner";
import type { Position } from "../../media";
import { type Duration, type Kbps, div, shareOn, stretch } from "../../plan";
import type { FromLink } from "../../proto";
import { Scale, type Weight } from "../abr/weight";
import type { Clock } from "../clock";
import { type Feed, filmedAt } from "../feed";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";
import { Playhead, type Supply } from "../playout/playhead";
import type { Choice, Fetch, Segment } from "./segment";

export class PartBuffer extends Playhead {
  segments: Segment[] = [];
  /** The side tracks that the fan wants. */
  sides = 0;
  undealt = false;
  /** These two are for lost.ts. */
  cameAt: Duration = 0;
  askedAt: Duration = 0;
  private readonly scale = new Scale();
  private blind: Choice[] = [];

  constructor(
    due: Duration,
    speed: Speed,
    public number: number,
    private readonly feedName: string,
    readonly paths: Paths,
  ) {
    super(due, speed);
  }

  get weight(): Weight {
    return this.scale.weight;
  }

  get hasNext(): boolean {
    return this.segments.length > 0 && this.segments[0].parts[this.nextIndex].whole;
  }

  /** Moves past the playhead's part, and returns when that plays. */
  pass(now: Duration): Duration {
    const plays = this.step(now, this.segments[0].parts[this.nextIndex].header!.bytes === 0);
    if (this.nextIndex > 0) return plays;
    this.segments.shift();
    for (const a of this.paths.all) a.lately = div(a.lately, 2);
    return plays;
  }

  /** Moves to the start of a seq. */
  skip(seq: number): true {
    this.segments = seq > this.nextSeq ? this.segments.slice(seq - this.nextSeq) : [];
    this.undealt ||= this.cut !== 0;
    this.askedAt = 0;
    this.jump(seq);
    return true;
  }

  override describe(feed: Feed): void {
    if (feed.cadence !== this.feed.cadence) {
      for (const segment of this.segments) segment.recount(feed.cadence);
      this.undealt = true;
    }
    super.describe(feed);
  }

  tapAgain(): true {
    [this.number, this.blind] = [this.number + 1, []];
    return this.skip(0);
  }

  needs(bitrate: Kbps): Kbps {
    return this.weight.of(Math.ceil(bitrate / 2 ** this.speed));
  }

  /** The parts that the player has not been given, in order. */
  pending(): { at: Position; segment: Segment; part: Fetch }[] {
    return this.segments
      .flatMap((segment, i) => segment.parts.map((part, index) => ({ at: this.start(i) + index, segment, part })))
      .filter(({ at }) => at >= this.next && this.leftOut(at + 1) === this.leftOut(at));
  }

  canMean({ requested }: Choice, seq: number): boolean {
    return requested >= filmedAt(this.feed, this.firstOf(seq)) - MOST_AHEAD;
  }

  find(h: Header, sender: Status): Fetch | undefined {
    const segment = this.segments[h.seq - this.nextSeq];
    const mine = h.feed === this.feedName && h.take === this.feed.take;
    if (
      !mine ||
      h.cadence !== this.feed.cadence ||
      this.firstOf(h.seq) + h.index < this.next ||
      segment?.rung !== h.rung
    )
      return undefined;
    const tap = this.blind.find((choice) => choice.rung === segment.rung && this.canMean(choice, h.seq));
    if (tap && sender.feed.start === h.seq && h.seq > 0) {
      segment.choice = { ...segment.choice, requested: tap.requested };
    }
    return segment.parts[h.index];
  }

  inHand(now: Duration): Duration {
    const end =
      this.pending().find(({ part }) => !part.whole)?.at ?? Math.max(this.next, this.start(this.segments.length));
    return Math.max(0, this.plays(now, end) - now);
  }

  /** How many parts on end are in hand. */
  get supply(): Supply {
    const pending = this.pending();
    const lacking = pending.findIndex(({ part }) => !part.whole);
    const { paths } = this;
    const near = paths.nearest() <= NEARBY;
    return {
      whole: lacking < 0 ? pending.length : lacking,
      slow:
        near &&
        paths.all.length > 1 &&
        this.segments.length > 0 &&
        paths.reach() < BRISK * this.segments[0].choice.bitrate,
    };
  }

  playable(c: Clock): Fetch | undefined {
    const part = this.segments[0]?.parts[this.nextIndex];
    if (!part?.whole) return undefined;
    return this.nextIndex > 0 || this.segments[0].final(this.paths.ladder()) || c.reached(this.due - HELD_UNTIL)
      ? part
      : undefined;
  }

  private idles(now: Duration): boolean {
    if (this.segments.length !== 1 || !this.started || this.undealt) return false;
    if (now <= filmedAt(this.feed, this.start(1) + 1)) return false;
    const [{ parts, choice }, { grant }] = [this.segments[0], this.paths.granted(now)];
    return this.paths.all.some(
      (a) =>
        a.grade !== Grade.Down &&
        3 * shareOn(grant, a.crosses) > choice.bitrate &&
        parts.every((part) => part.owed[a.slot] === 0),
    );
  }

  wantsAnother(c: Clock): boolean {
    const [n, lacking] = [this.segments.length, this.pending().filter(({ part }) => !part.whole).length];
    return (
      n < MAX_WISHES &&
      (lacking <= div(FEW_PARTS + this.paths.nearest(), this.usualTime) || this.idles(c.now)) &&
      c.reached(
        this.plays(c.now, this.start(n + 1)) - MOST_BUFFER - stretch(this.speed, SEGMENT_TIME) + SEGMENT_TIME,
      ) &&
      c.reached(filmedAt(this.feed, this.start(n)) - MOST_AHEAD)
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

  disown(a: Path): void {
    for (const { part } of this.pending()) {
      if (part.whole || ![...part.pieces, ...(part.doubted ?? [])].some(({ link }) => link === a.link)) continue;
      [part.header, part.pieces, part.have, part.doubted, this.undealt] = [undefined, [], 0, undefined, true];
    }
  }

  takePiece(now: Duration, from: Path, m: Extract<FromLink, { type: "piece" }>, keys: Keys): void {
    const [piece, header] = [{ link: from.link, slices: m.slices, video: m.video }, readHeader(m.signed)];
    const probing = from.probe !== undefined;
    if (!header || !fits(piece, header) || (probing && !from.takeProbe(header, piece, keys))) return from.blame(now);
    const { take, kind, cadence } = this.feed;
    if (header.cadence !== cadence && !kind && !probing && header.feed === this.feedName && header.take === take) {
      if (!keys.open(m.signed)) return from.blame(now);
      this.describe({ ...this.feed, cadence: header.cadence });
    }
    const part = this.find(header, from.status);
    if (!part || probing || !part.wants(piece, from)) return;
    if (!part.vouched(header, keys) || !part.takeSides(part.header ?? header, m, this.sides, keys))
      return from.blame(now);
    this.scale.see(header, this.paths.ladder());
    [this.cameAt, this.askedAt] = [now, 0];
    part.take(header, piece, from, this.paths);
    if (part.have !== ALL_SLICES) return;
    for (const link of part.check()) this.paths.to(link)?.blame(now);
    part.done = now;
    this.undealt ||= !part.whole;
  }

  wishes(now: Duration, a: Path): Subscription["wishes"] {
    return this.segments.flatMap(({ rung, parts }, i) => {
      const wish = {
        seq: this.nextSeq + i,
        rung,
        plays: this.plays(now, this.start(i)),
        slices: parts.map((part) => part.owed[a.slot]),
      };
      a.try(wish, i === 0);
      return wish.slices.some(Boolean) ? wish : [];
    });
  }
}
