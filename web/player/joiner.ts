// Puts one part together from pieces, without copying them. internal/core/media/join.go has the invariants.
import { type Header, type Keys, matches, sameHeader } from "./header";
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
  /** The pieces with which the part has failed its check. */
  doubted?: Piece[];

  /** Checks the signature on a part's first header. No later piece is kept whose header differs from that. */
  vouched(header: Header, keys: Keys): boolean {
    return Boolean(this.header ?? keys.open(header.signed));
  }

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

  /** Holds a part that has all its slices against its header, empties one that fails, and returns the links now known to be wrong. */
  check(): LinkID[] {
    const pieces = this.pieces.sort((a, b) => a.slices - b.slices);
    const runs = pieces.map((piece) => piece.video);
    this.whole = matches(this.header!, runs);
    if (this.whole) return this.doubted ? unlike(this.doubted, runs, this.header!.bytes) : [];
    [this.header, this.pieces, this.have] = [undefined, [], 0];
    if (pieces.every((piece) => piece.link === pieces[0].link)) return [pieces[0].link];
    this.doubted = pieces;
    return [];
  }
}

/** The links of the pieces that differ from a part's true bytes. */
function unlike(pieces: Piece[], runs: Uint8Array[], bytes: number): LinkID[] {
  const part = new Uint8Array(bytes);
  runs.reduce((at, run) => (part.set(run, at), at + run.length), 0);
  const differs = ({ slices, video }: Piece) => {
    const right = part.subarray(...span(slices, bytes));
    return video.length !== right.length || video.some((byte, i) => byte !== right[i]);
  };
  return pieces.filter(differs).map((piece) => piece.link);
}
