// The parts that are being fetched, as in segment.go.
import { ALL_SLICES, ALL_SOUNDS, MAX_PATHS } from "../../generated";
import { type Header, type Keys, matches } from "../../header";
import { Joiner, type Piece } from "../../joiner";
import {
  type Cadence,
  type Position,
  type Slices,
  type Tracks,
  head,
  pick,
  size,
  indexOf,
  partsOf,
  union,
  without,
} from "../../media";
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
  /** The same part of the side tracks that play. They come with the first slice. */
  sound?: Uint8Array;
  captions?: Uint8Array;

  owedExcept(slot: number): Slices {
    return this.owed.reduce((all, owed, i) => (i === slot ? all : union(all, owed)), 0);
  }

  wants(piece: Piece, from: Path): boolean {
    return !this.whole && (!this.doubted || without(piece.slices, this.owed[from.slot]) === 0);
  }

  /** Checks and keeps the side tracks that must come with a piece, and is false if they are not all there, or are wrong. */
  takeSides(h: Header, { slices, sides }: Extract<FromLink, { type: "piece" }>, wanted: Tracks, keys: Keys): boolean {
    const tracks = pick(h.sides, wanted);
    if (this.sound || this.captions || tracks === 0 || slices % 2 === 0 || h.bytes === 0) return true;
    const genuine = ({ signed, bytes }: (typeof sides)[0], i: number) => {
      const s = keys.open(signed);
      const same = s && s.feed === h.feed && s.take === h.take && s.seq === h.seq && s.index === h.index;
      return same && 1 << s.rung === head(tracks, i + 1) - head(tracks, i) && matches(s, [bytes]);
    };
    if (sides.length !== size(tracks) || !sides.every(genuine)) return false;
    if (tracks & ALL_SOUNDS) this.sound = sides[0].bytes;
    if (tracks & ~ALL_SOUNDS) this.captions = sides.at(-1)!.bytes;
    return true;
  }

  take(header: Header, piece: Piece, from: Path, paths: Paths): void {
    this.put(header, piece);
    for (const a of paths.all) {
      a.outdated ||= a !== from && this.owed[a.slot] !== 0 && without(this.owed[a.slot], this.have) === 0;
      this.owed[a.slot] = without(this.owed[a.slot], this.have);
    }
  }
}
