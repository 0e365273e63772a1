// Segments and their pieces, as in internal/core/media/segment.go.
import { type Duration, type Rung, div } from "./plan";

export const MAX_TAKE = 2 ** 48 - 1;
export const MAX_SEGMENT_BYTES = 32 << 20;
export const MAX_PIECES = 32;
const MIN_PIECE_BYTES = 2048;
const HASH_BLOCK_BYTES = 64;
const STEP = MAX_PIECES * HASH_BLOCK_BYTES;

/** Names one take of a feed, and so one content for ever. See internal/core/media/take.go. */
export interface ID {
  /** The short name. */
  feed: string;
  take: number;
}

export const fullName = ({ feed, take }: ID) => (take === 0 ? feed : `${feed}~${take.toString(16).padStart(12, "0")}`);

/** Undoes fullName. A short name has take 0. */
export function parseID(name: string): ID {
  const [, feed, digits] = /^([^~]*)~(?!0{12})([0-9a-f]{12})$/.exec(name) ?? ["", name, "0"];
  return { feed, take: parseInt(digits, 16) };
}

/** Names one segment at one rung. */
export interface Ref extends ID {
  seq: number;
  rung: Rung;
}

export const sameRef = (a: Ref, b: Ref) =>
  a.feed === b.feed && a.take === b.take && a.seq === b.seq && a.rung === b.rung;

export enum Kind {
  None,
  Live,
  Replay,
}

/** Says that a feed's seq is published, at every rung. */
export interface Entry {
  seq: number;
  age: Duration;
  sizes: number[];
}

export interface Listing {
  feed: string;
  take: number;
  kind: Kind;
  /** The number of segments that a replay has when all are published. */
  length: number;
  entries: Entry[];
}

/** A set of pieces: bit i stands for piece i. It is never negative, so use these functions, not bare operators. */
export type Pieces = number;

export const piece = (i: number): Pieces => (1 << i) >>> 0;
export const union = (a: Pieces, b: Pieces): Pieces => (a | b) >>> 0;
export const common = (a: Pieces, b: Pieces): Pieces => (a & b) >>> 0;
export const without = (a: Pieces, b: Pieces): Pieces => (a & ~b) >>> 0;
export const has = (set: Pieces, i: number) => (set & (1 << i)) !== 0;
export const last = (set: Pieces) => 31 - Math.clz32(set);

/** The set's indexes, in rising order. */
export function indexes(set: Pieces): number[] {
  const all = [];
  for (; set !== 0; set = common(set, set - 1)) all.push(last(set & -set));
  return all;
}

export const size = (set: Pieces) => indexes(set).length;

/** The set's lowest n pieces. */
export function head(set: Pieces, n: number): Pieces {
  let rest = set;
  for (; n > 0 && rest !== 0; n--) rest = common(rest, rest - 1);
  return without(set, rest);
}

/** How a segment of some length falls into pieces. */
export class Layout {
  /** The length of every piece but the last. */
  readonly pieceBytes: number;
  readonly count: number;
  readonly all: Pieces;

  constructor(readonly length: number) {
    this.pieceBytes = Math.max(MIN_PIECE_BYTES, div(length + STEP - 1, STEP) * HASH_BLOCK_BYTES);
    this.count = div(length + this.pieceBytes - 1, this.pieceBytes);
    this.all = 2 ** this.count - 1;
  }

  span(i: number): [from: number, to: number] {
    return [i * this.pieceBytes, Math.min((i + 1) * this.pieceBytes, this.length)];
  }

  /** The length of some pieces together. */
  bytes(set: Pieces): number {
    set = common(set, this.all);
    const short = set !== 0 && last(set) === this.count - 1 ? this.count * this.pieceBytes - this.length : 0;
    return size(set) * this.pieceBytes - short;
  }
}
