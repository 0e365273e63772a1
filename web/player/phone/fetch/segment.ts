// The parts that are being fetched, as in segment.go.
import { ALL_SLICES, MAX_PATHS, PARTS } from "../../generated";
import type { Header } from "../../header";
import { Joiner, type Piece } from "../../joiner";
import { type Position, type Slices, indexOf, union, without } from "../../media";
import type { Duration, Kbps, Rung } from "../../plan";
import type { Weight } from "../abr/weight";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";

export interface Choice {
  rung: Rung;
  bitrate: Kbps;
  requested: Duration;
}

export class Segment {
  readonly parts = Array.from({ length: PARTS }, () => new Fetch());

  constructor(
    public choice: Choice,
    readonly weight: Weight,
  ) {}

  get rung(): Rung {
    return this.choice.rung;
  }

  bytes(at: Position, some: Slices): number {
    return this.weight.bytes(this.choice.bitrate, indexOf(at), some);
  }

  final(ladder: Kbps[]): boolean {
    const saved = ({ have }: Fetch, i: number) =>
      this.bytes(i, without(ALL_SLICES, have)) - this.weight.bytes(ladder[0], i, ALL_SLICES);
    return ladder.length > 0 && this.parts.reduce((sum, part, i) => sum + saved(part, i), 0) <= 0;
  }
}

/** One part. Each of its slices is in hand, or owed by some path, or yet to be dealt. */
export class Fetch extends Joiner {
  /** By slot. */
  readonly owed: Slices[] = Array(MAX_PATHS).fill(0);
  dealt: Duration = 0;
  done: Duration = 0;

  owedExcept(slot: number): Slices {
    return this.owed.reduce((all, owed, i) => (i === slot ? all : union(all, owed)), 0);
  }

  wants(piece: Piece, from: Path): boolean {
    return !this.whole && (!this.doubted || without(piece.slices, this.owed[from.slot]) === 0);
  }

  take(header: Header, piece: Piece, from: Path, paths: Paths): void {
    this.put(header, piece);
    for (const a of paths.all) {
      a.outdated ||= a !== from && this.owed[a.slot] !== 0 && without(this.owed[a.slot], this.have) === 0;
      this.owed[a.slot] = without(this.owed[a.slot], this.have);
    }
  }
}
