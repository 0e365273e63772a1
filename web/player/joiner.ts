// Puts one segment together from runs of bytes. internal/core/media/join.go has the invariants.
import type { Manifest } from "./manifest";
import { type LinkID, div } from "./plan";
import { type Layout, type Pieces, has, indexes, piece, union, without } from "./media";

/** How much of a piece has arrived. */
interface Progress {
  filled: number;
  owned: number;
  owner: LinkID;
  furthest: LinkID;
}

export class Joiner {
  /** Full pieces wait for it. It must be for a segment of this length. */
  manifest?: Manifest;
  /** The pieces whose bytes have all arrived. */
  full: Pieces = 0;
  /** The pieces that have been accepted. */
  checked: Pieces = 0;
  private readonly bytes: Uint8Array<ArrayBuffer>;
  private readonly pieces: Progress[];

  constructor(private readonly layout: Layout) {
    this.bytes = new Uint8Array(layout.length);
    this.pieces = indexes(layout.all).map(() => ({ filled: 0, owned: 0, owner: 0, furthest: 0 }));
  }

  /** Takes from a link's run of bytes those that continue one of the allowed pieces, and returns how many were new. */
  write(link: LinkID, offset: number, run: Uint8Array, allowed: Pieces, awaited: Pieces): number {
    const end = Math.min(offset + run.length, this.bytes.length);
    let taken = 0;
    for (let i = div(offset, this.layout.pieceBytes); i * this.layout.pieceBytes < end; i++) {
      if (!has(allowed, i) || has(this.full, i)) continue;
      const p = this.pieces[i];
      const [from, to] = this.layout.span(i);
      if (link !== p.owner && from >= offset && (p.filled === 0 || has(awaited, i))) [p.owner, p.owned] = [link, 0];
      const next = from + (link === p.owner ? p.owned : p.filled);
      const stop = Math.min(to, end);
      if (next < offset || next >= stop) continue;
      this.bytes.set(run.subarray(next - offset, stop - offset), next);
      if (link === p.owner) p.owned = stop - from;
      const more = stop - from - p.filled;
      if (more > 0) [p.filled, p.furthest, taken] = [stop - from, link, taken + more];
      if (stop === to) this.full = union(this.full, piece(i));
    }
    return taken;
  }

  /** Checks the full pieces that have not been checked, and returns those that failed. The caller rejects them. */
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

  /** Throws away what cannot be trusted of a bad piece. If that is the whole piece as one link sent it, it names that link. */
  reject(i: number): { bytes: number; liar?: LinkID } {
    const p = this.pieces[i];
    const named = p.owned === p.filled;
    if (named) p.owned = 0;
    const bytes = p.filled - p.owned;
    [p.filled, p.furthest] = [p.owned, p.owner];
    this.full = without(this.full, piece(i));
    return { bytes, liar: named ? p.owner : undefined };
  }

  /** The number of bytes that have arrived of some pieces. */
  holds(pieces: Pieces): number {
    return indexes(pieces).reduce((bytes, i) => bytes + this.pieces[i].filled, 0);
  }

  /** The pieces in which a link has got furthest. It has sent all that has arrived of them. */
  from(link: LinkID): Pieces {
    return this.pieces.reduce((set, p, i) => (p.filled > 0 && p.furthest === link ? union(set, piece(i)) : set), 0);
  }

  /** The link that brought each piece that has been accepted. */
  sources(): (LinkID | undefined)[] {
    return this.pieces.map((p, i) => (has(this.checked, i) ? p.furthest : undefined));
  }

  /** The segment, if every piece has been accepted. */
  whole(): Uint8Array<ArrayBuffer> | undefined {
    return this.checked === this.layout.all ? this.bytes : undefined;
  }
}
