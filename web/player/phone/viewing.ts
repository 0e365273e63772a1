// What follows one tap, as in viewing.go.
import {
  ALL_SLICES,
  type Challenge,
  FEW_PARTS,
  Grade,
  Kind,
  LINGER,
  MAX_WISHES,
  MOST_BUFFER,
  MOST_STUCK,
  MOST_UNEARNED,
  PARTS,
  PART_TIME,
  PROBE_INDEX,
  SEGMENT_TIME,
  type Status,
  type Subscription,
} from "../generated";
import type { Header } from "../header";
import { Joiner } from "../joiner";
import { type Position, indexOf, positionOf, seqOf } from "../media";
import { type Duration, type Kbps, div, shareOn, stretch } from "../plan";
import type { Clock } from "./clock";
import { NO_FEED, filmedAt } from "./feed";
import type { Path, Paths } from "./paths";
import { type Aim, Playhead } from "./playhead";
import { type Choice, type Fetch, type Segment } from "./segment";
import { Takes } from "./takes";
import { Weight } from "./weight";

export class Viewing extends Playhead {
  feed = NO_FEED;
  ended = false;
  rewound = false;
  cued = false;
  doubted = false;
  trustedUntil: Duration = 0;
  challengeAt: Duration = 0;
  challenge?: Challenge;
  segments: Segment[] = [];
  undealt = false;
  blind: Choice[] = [];
  played: Position = 0;
  last?: Header;
  readonly left = new Map<number, Position>();
  readonly takes: Takes;
  weight = new Weight();
  private stuck = 0;

  constructor(
    now: Duration,
    public number: number,
    readonly name: string,
  ) {
    super(now);
    this.takes = new Takes(name);
  }

  get active(): boolean {
    return this.name !== "" && !this.ended;
  }

  get superseded(): boolean {
    const chosen = (this.cued && (this.rewound || !this.started)) || (this.feed.kind === Kind.Replay && this.started);
    return this.feed.take !== 0 && !chosen && this.takes.supersedes(this.feed.take);
  }

  wantsGrant(c: Clock): boolean {
    return this.active || (this.ended && !c.reached(this.due + LINGER));
  }

  stalled(now: Duration): Duration {
    return this.active ? Math.max(0, now - this.due) : 0;
  }

  needs(bitrate: Kbps): Kbps {
    return this.weight.of(Math.ceil(bitrate / 2 ** this.speed));
  }

  start(i: number): Position {
    return positionOf(seqOf(this.next) + i);
  }

  /** How many of a segment's parts are not cut. */
  kept(i: number): number {
    return PARTS - this.leftOut(this.start(i + 1)) + this.leftOut(this.start(i));
  }

  /** The parts that the player has not been given, in order. */
  pending(): { at: Position; segment: Segment; part: Fetch }[] {
    return this.segments
      .flatMap((segment, i) => segment.parts.map((part, index) => ({ at: this.start(i) + index, segment, part })))
      .filter(({ at }) => at >= this.next && this.leftOut(at + 1) === this.leftOut(at));
  }

  find(h: Header, sender: Status): Fetch | undefined {
    const segment = this.segments[h.seq - seqOf(this.next)];
    const mine = h.feed === this.takes.name.feed && h.take === this.feed.take;
    if (!mine || positionOf(h.seq, h.index) < this.next || segment?.rung !== h.rung) return undefined;
    const tap = this.blind.find(({ rung }) => rung === segment.rung);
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

  playable(c: Clock, paths: Paths): Fetch | undefined {
    const part = this.segments[0]?.parts[indexOf(this.next)];
    if (this.ended || this.doubted || !part?.whole) return undefined;
    return indexOf(this.next) > 0 || this.segments[0].final(paths.ladder()) || c.reached(this.due - PART_TIME)
      ? part
      : undefined;
  }

  /** Moves past the playable part, and returns when that plays. */
  advance(now: Duration, aim: Aim, paths: Paths): Duration {
    const h = this.segments[0].parts[indexOf(this.next)].header!;
    if (h.index === 0) this.catchUp(now, aim.at(now), aim.furthest(), paths);
    const plays = this.step(now, h.bytes === 0);
    if (this.next === this.cut) [this.next, this.cut, this.stalls] = [this.start(1), 0, 0];
    if (indexOf(this.next) === 0) this.segments.shift();
    [this.played, this.last, this.ended] = [this.next, h, this.next === positionOf(h.length)];
    return plays;
  }

  private catchUp(now: Duration, aim: Duration, allowed: Duration, paths: Paths): void {
    const follows = this.feed.kind === Kind.Live && !this.rewound && this.lead === 0;
    const excess = follows ? this.plays(now, this.next) - filmedAt(this.feed, this.next) - aim : 0;
    const stuck = excess > 0 && this.inHand(now) < div(aim, 2);
    this.stuck = stuck ? this.stuck + 1 : 0;
    const hasRoom = paths.reach() > div(this.needs(this.segments[0].choice.bitrate) * 5, 4);
    const makesDo = this.stuck >= MOST_STUCK && this.inHand(now) >= div(aim, 4) && hasRoom;
    if (makesDo) this.pace(Math.min(excess, this.surelyBehind(now, this.next, paths) - allowed + PART_TIME));
    else this.pace(stuck ? 0 : excess);
  }

  private surelyBehind(now: Duration, at: Position, paths: Paths): Duration {
    const words = paths.all.map((a) => a.status.feed).filter((w) => w.take === this.feed.take && this.takes.fits(w));
    return this.plays(now, at) - Math.max(...[this.feed, ...words].map((word) => filmedAt(word, at)));
  }

  /** Leaves out the end of the newest segment, if the viewing is stuck further back than is allowed. */
  trim(now: Duration, aim: Duration, allowed: Duration, paths: Paths): void {
    const end = this.start(this.segments.length);
    const behind = this.surelyBehind(now, end, paths);
    if (this.feed.kind !== Kind.Live) return;
    if (this.stuck < MOST_STUCK || this.cut !== 0 || this.cued || behind <= allowed) return;
    const faster = this.partTime < stretch(this.speed, PART_TIME);
    const unearned = faster ? 0 : Math.min(div(behind - allowed, PART_TIME) + 1, MOST_UNEARNED);
    const most = Math.max(div(this.lost, PART_TIME), unearned);
    const parts = Math.min(div(behind - aim, PART_TIME) + 1, most, PARTS - 1);
    if (parts > 0) [this.cut, this.lost] = [end - parts, this.lost - parts * PART_TIME];
  }

  private idles(now: Duration, paths: Paths): boolean {
    if (this.segments.length !== 1 || !this.started || this.undealt) return false;
    if (now <= filmedAt(this.feed, this.start(1) + 1)) return false;
    const [{ parts, choice }, { grant }] = [this.segments[0], paths.granted(now)];
    return paths.all.some(
      (a) =>
        a.grade !== Grade.Down &&
        3 * shareOn(grant, a.crosses) > choice.bitrate &&
        parts.every((part) => part.owed[a.slot] === 0),
    );
  }

  wantsAnother(c: Clock, paths: Paths): boolean {
    const [n, lacking] = [this.segments.length, this.pending().filter(({ part }) => !part.whole).length];
    const { take, kind, end } = this.feed;
    const more = !this.superseded && !this.takes.removed(take) && (kind !== Kind.Replay || this.start(n) < end);
    return (
      this.active &&
      more &&
      n < MAX_WISHES &&
      (lacking <= FEW_PARTS || this.idles(c.now, paths)) &&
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

  disown(a: Path): void {
    for (const { part } of this.pending()) {
      if (part.whole || ![...part.pieces, ...(part.doubted ?? [])].some(({ link }) => link === a.link)) continue;
      [part.header, part.pieces, part.have, part.doubted, this.undealt] = [undefined, [], 0, undefined, true];
    }
  }

  wishes(now: Duration, a: Path): Subscription["wishes"] {
    return this.segments.flatMap(({ rung, parts }, i) => {
      const slices = parts.map((part) => part.owed[a.slot]);
      if (i === 0 && a.probe && a.probeAt === Infinity)
        [a.probe, rung, slices[PROBE_INDEX]] = [new Joiner(), 0, ALL_SLICES];
      if (a.brought < a.toBring) {
        rung = 0;
        slices.fill(ALL_SLICES);
      }
      return slices.some(Boolean)
        ? { seq: seqOf(this.start(i)), rung, plays: this.plays(now, this.start(i)), slices }
        : [];
    });
  }
}
