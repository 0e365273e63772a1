// Puts one segment together from runs of bytes. internal/core/media/join.go has the invariants.
import type { Manifest } from "./manifest";
import { div } from "./plan";
import { type Layout, MAX_PIECES, type Pieces, has, indexes, piece, union, without } from "./media";

/** Counts, for each piece, the bytes that came from one source. */
export class Tally {
  readonly of: number[] = new Array(MAX_PIECES).fill(0);

  /** Those to which the source has added anything. */
  pieces(): Pieces {
    return this.of.reduce((set, bytes, i) => (bytes > 0 ? union(set, piece(i)) : set), 0);
  }

  bytes(pieces: Pieces): number {
    return indexes(pieces).reduce((bytes, i) => bytes + this.of[i], 0);
  }

  forget(pieces: Pieces): void {
    for (const i of indexes(pieces)) this.of[i] = 0;
  }
}

export class Joiner {
  /** Full pieces wait for it. It must be for a segment of this length. */
  manifest?: Manifest;
  /** The pieces whose bytes have all arrived. */
  full: Pieces = 0;
  /** The pieces that have been accepted. */
  checked: Pieces = 0;
  private readonly bytes: Uint8Array<ArrayBuffer>;
  private readonly filled = new Tally();

  constructor(private readonly layout: Layout) {
    this.bytes = new Uint8Array(layout.length);
  }

  /** Takes from a run of bytes those that continue one of the allowed pieces, and returns how many it took. */
  write(offset: number, run: Uint8Array, allowed: Pieces, source: Tally): number {
    const end = Math.min(offset + run.length, this.bytes.length);
    let taken = 0;
    for (let i = div(offset, this.layout.pieceBytes); i * this.layout.pieceBytes < end; i++) {
      const [from, to] = this.layout.span(i);
      const next = from + this.filled.of[i];
      const stop = Math.min(to, end);
      if (!has(allowed, i) || next < offset || next >= stop) continue;
      this.bytes.set(run.subarray(next - offset, stop - offset), next);
      this.filled.of[i] += stop - next;
      source.of[i] += stop - next;
      taken += stop - next;
      if (stop === to) this.full = union(this.full, piece(i));
    }
    return taken;
  }

  /** Checks the full pieces that have not been checked, and returns those that failed. The caller drops them. */
  check(): Pieces {
    let bad = 0;
    if (!this.manifest) return bad;
    for (const i of indexes(without(this.full, this.checked))) {
      if (this.manifest.matchesPiece(i, this.bytes.subarray(...this.layout.span(i)))) {
        this.checked = union(this.checked, piece(i));
      } else {
        bad = union(bad, piece(i));
      }
    }
    return bad;
  }

  /** Forgets what has arrived of some pieces, unless they have passed their check, and returns its length. */
  drop(pieces: Pieces): number {
    pieces = without(pieces, this.checked);
    const bytes = this.holds(pieces);
    this.full = without(this.full, pieces);
    this.filled.forget(pieces);
    return bytes;
  }

  /** The number of bytes that have arrived of some pieces. */
  holds(pieces: Pieces): number {
    return this.filled.bytes(pieces);
  }

  /** The segment, if every piece has been accepted. */
  whole(): Uint8Array<ArrayBuffer> | undefined {
    return this.checked === this.layout.all ? this.bytes : undefined;
  }
}
