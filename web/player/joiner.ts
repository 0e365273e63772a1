// Puts one part together from pieces, without copying them. internal/core/media/join.go has the invariants.
import { type Header, matches, sameHeader } from "./header";
import { type Slices, run, span, union, without } from "./media";
import type { LinkID } from "./plan";

/** A run of a part's slices, and the link that brought it. */
export interface Piece {
  link: LinkID;
  slices: Slices;
  video: Uint8Array;
}

export function fits({ slices, video }: Piece, header: Header): boolean {
  const [from, to] = span(slices, header.bytes);
  return slices !== 0 && slices === run(slices) && video.length === to - from;
}

export class Joiner {
  header?: Header;
  pieces: Piece[] = [];
  have: Slices = 0;
  whole = false;

  /** Keeps the slices that are new of a piece that fits its header, and returns their length. */
  put(header: Header, { link, slices, video }: Piece): number {
    if (!sameHeader(header, (this.header ??= header))) return 0;
    const [start] = span(slices, header.bytes);
    let kept = 0;
    for (let fresh = without(slices, this.have); fresh !== 0; fresh = without(fresh, run(fresh))) {
      const [from, to] = span(run(fresh), header.bytes);
      this.pieces.push({ link, slices: run(fresh), video: video.subarray(from - start, to - start) });
      kept += to - from;
    }
    this.have = union(this.have, slices);
    return kept;
  }

  /** Holds a part that has all its slices against its header, and empties one that fails. */
  check(): { ok: boolean; mixed: boolean } {
    const pieces = this.pieces.sort((a, b) => a.slices - b.slices);
    this.whole = matches(
      this.header!,
      pieces.map((piece) => piece.video),
    );
    if (!this.whole) [this.header, this.pieces, this.have] = [undefined, [], 0];
    return { ok: this.whole, mixed: pieces.some((piece) => piece.link !== pieces[0].link) };
  }
}
