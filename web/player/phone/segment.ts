// The parts that are being fetched, as in segment.go.
import { MAX_PATHS, PARTS } from "../generated";
import type { Header } from "../header";
import { Joiner, type Piece } from "../joiner";
import { type Slices, common, union, without } from "../media";
import type { Duration, Rung } from "../plan";
import type { Path, Paths } from "./paths";

export class Segment {
  readonly parts = Array.from({ length: PARTS }, () => new Fetch());

  constructor(
    readonly rung: Rung,
    readonly requested: Duration,
  ) {}
}

/** One part. Each of its slices is in hand, or owed by some path, or yet to be dealt. */
export class Fetch extends Joiner {
  /** By slot. */
  readonly owed: Slices[] = Array(MAX_PATHS).fill(0);
  dealt: Duration = 0;
  done: Duration = 0;
  spoiled = false;

  owedExcept(slot: number): Slices {
    return this.owed.reduce((all, owed, i) => (i === slot ? all : union(all, owed)), 0);
  }

  take(header: Header, piece: Piece, from: Path, paths: Paths): void {
    if (this.spoiled && without(piece.slices, this.owed[from.slot]) !== 0) return;
    this.put(header, piece);
    for (const a of paths.all) {
      a.outdated ||= a !== from && common(this.owed[a.slot], this.have) !== 0;
      this.owed[a.slot] = without(this.owed[a.slot], this.have);
    }
  }
}
