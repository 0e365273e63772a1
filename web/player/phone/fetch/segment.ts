// The parts that are being fetched, as in segment.go.
import { ALL_SLICES, MAX_PATHS } from "../../generated";
import { type Header, type Keys, matches } from "../../header";
import { Joiner, type Piece } from "../../joiner";
import { type Cadence, type Position, type Slices, firstSound, indexOf, partsOf, union, without } from "../../media";
import { type Duration, type Kbps, type Rung, div } from "../../plan";
import type { FromLink } from "../../proto";
import type { Weight } from "../abr/weight";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";

export interface Choice {
  rung: Rung;
  bitrate: Kbps;
  requested: Duration;
}

export class Segment {
  parts: Fetch[];

  constructor(
    public choice: Choice,
    readonly weight: Weight,
    private cadence: Cadence,
  ) {
    this.parts = Array.from({ length: partsOf(cadence) }, () => new Fetch());
  }

  recount(to: Cadence): void {
    const was = this.parts;
    this.cadence = to;
    this.parts = Array.from({ length: partsOf(to) }, (_, i) => {
      const { owed, dealt } = was[div(i * was.length, partsOf(to))];
      return Object.assign(new Fetch(), { owed: [...owed], dealt });
    });
  }

  get rung(): Rung {
    return this.choice.rung;
  }

  bytes(at: Position, some: Slices): number {
    return this.weight.bytes(this.cadence, this.choice.bitrate, indexOf(at, this.cadence), some);
  }

  final(ladder: Kbps[]): boolean {
    const saved = ({ have }: Fetch, i: number) =>
      this.bytes(i, without(ALL_SLICES, have)) - this.weight.bytes(this.cadence, ladder[0], i, ALL_SLICES);
    return ladder.length > 0 && this.parts.reduce((sum, part, i) => sum + saved(part, i), 0) <= 0;
  }
}

/** One part. Each of its slices is in hand, or owed by some path, or yet to be dealt. */
export class Fetch extends Joiner {
  /** By slot. */
  readonly owed: Slices[] = Array(MAX_PATHS).fill(0);
  dealt: Duration = 0;
  done: Duration = 0;
  /** The same part of the sound track, if the take has one. It comes with the first slice. */
  sound?: Uint8Array;

  owedExcept(slot: number): Slices {
    return this.owed.reduce((all, owed, i) => (i === slot ? all : union(all, owed)), 0);
  }

  wants(piece: Piece, from: Path): boolean {
    return !this.whole && (!this.doubted || without(piece.slices, this.owed[from.slot]) === 0);
  }

  /** Checks and keeps the sound that must come with a piece, and is false if that is not there, or is wrong. */
  takeSound(h: Header, { slices, sides }: Extract<FromLink, { type: "piece" }>, keys: Keys): boolean {
    const track = firstSound(h.sides);
    if (this.sound || track === 0 || slices % 2 === 0 || h.bytes === 0) return true;
    const s = sides.length === 1 && keys.open(sides[0].signed);
    const same = s && s.feed === h.feed && s.take === h.take && s.seq === h.seq && s.index === h.index;
    if (same && s.rung === track && matches(s, [sides[0].bytes])) this.sound = sides[0].bytes;
    return this.sound !== undefined;
  }

  take(header: Header, piece: Piece, from: Path, paths: Paths): void {
    this.put(header, piece);
    for (const a of paths.all) {
      a.outdated ||= a !== from && this.owed[a.slot] !== 0 && without(this.owed[a.slot], this.have) === 0;
      this.owed[a.slot] = without(this.owed[a.slot], this.have);
    }
  }
}
