// The parts that are being fetched, as in segment.go.
import { ALL_SLICES, MOST_SLOTS, PARTS, PART_TIME, Speed } from "../generated";
import type { Header } from "../header";
import { Joiner, type Piece } from "../joiner";
import { type Position, type Slices, indexOf, union, without } from "../media";
import { type Duration, type Kbps, type Rung, stretch, timeFor } from "../plan";
import type { Path, Paths } from "./paths";
import type { Weight } from "./weight";

export interface Choice {
  rung: Rung;
  bitrate: Kbps;
  requested: Duration;
}

export class Segment {
  readonly parts = Array.from({ length: PARTS }, () => new Fetch());

  constructor(
    public choice: Choice,
    private readonly weight: Weight,
  ) {}

  get rung(): Rung {
    return this.choice.rung;
  }

  final(ladder: Kbps[]): boolean {
    return (
      ladder.length > 0 && this.lacks(1).bytes <= this.afresh({ ...this.choice, bitrate: ladder[0] }).lacks(1).bytes
    );
  }

  /** The same segment, begun again by another choice. */
  afresh(choice: Choice): Segment {
    return new Segment(choice, this.weight);
  }

  bytes(at: Position, some: Slices): number {
    return this.weight.bytes(this.choice.bitrate, indexOf(at), some);
  }

  lacks(kbps: Kbps, speed = Speed.FullSpeed, parts = PARTS): { bytes: number; lead: Duration } {
    let [bytes, lead] = [0, 0];
    this.parts.slice(0, parts).forEach((part, at) => {
      bytes += this.bytes(at, without(ALL_SLICES, part.have));
      lead = Math.max(lead, timeFor(kbps, bytes) - stretch(speed, at * PART_TIME));
    });
    return { bytes, lead };
  }
}

/** One part. Each of its slices is in hand, or owed by some path, or yet to be dealt. */
export class Fetch extends Joiner {
  /** By slot. */
  readonly owed: Slices[] = Array(MOST_SLOTS).fill(0);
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
