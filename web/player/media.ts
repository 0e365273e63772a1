// Names, positions and slices, as in internal/core/media.
import { ALL_SOUNDS, PARTS, SEGMENT_TIME, SLICES_PER_PART } from "./generated";
import { type Duration, type Kbps, type Rung, bytesIn, div } from "./plan";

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

/** Names one rung of a take, all of whose parts are decoded with one init segment. */
export interface Rendition extends ID {
  rung: Rung;
}

export const renditionName = (rendition: Rendition) => `${encodeURIComponent(fullName(rendition))}/${rendition.rung}`;

/** The number of parts in each segment of a take, or 0 for the usual ten. */
export type Cadence = number;

export const partsOf = (cadence: Cadence = 0) => Math.max(cadence, PARTS);
export const partTimeOf = (cadence?: Cadence): Duration => div(SEGMENT_TIME, partsOf(cadence));

/** Counts a take's parts, from the first of seq 0. With no cadence it counts steps of 200 ms, as the APIs do. */
export type Position = number;

export const positionOf = (seq: number, index = 0, cadence?: Cadence): Position => seq * partsOf(cadence) + index;
export const seqOf = (at: Position, cadence?: Cadence) => div(at, partsOf(cadence));
export const indexOf = (at: Position, cadence?: Cadence) => at % partsOf(cadence);

/** A set of tracks: bit i stands for track i. */
export type Tracks = number;

/** Which of a take's side tracks play for a fan who wants some, as in track.go. */
export function pick(sides: Tracks, wanted: Tracks): Tracks {
  const [sounds, captions] = [sides & ALL_SOUNDS & wanted || sides & ALL_SOUNDS, sides & ~ALL_SOUNDS & wanted];
  return (sounds & -sounds) | (captions & -captions);
}

/** The highest rung, up to one, that is not missing. */
export const below = (missing: Tracks, rung: Rung): Rung =>
  rung > 0 && (missing >> rung) & 1 ? below(missing, rung - 1) : rung;

/** A set of a part's slices: bit i stands for slice i. It is never negative, so use these functions, not bare operators. */
export type Slices = number;

export const union = (a: Slices, b: Slices): Slices => (a | b) >>> 0;
export const common = (a: Slices, b: Slices): Slices => (a & b) >>> 0;
export const without = (a: Slices, b: Slices): Slices => (a & ~b) >>> 0;

export function size(set: Slices): number {
  let n = 0;
  for (; set !== 0; set = common(set, set - 1)) n++;
  return n;
}

/** The set's lowest n slices. */
export function head(set: Slices, n: number): Slices {
  let rest = set;
  for (; n > 0 && rest !== 0; n--) rest = common(rest, rest - 1);
  return without(set, rest);
}

/** The set's lowest slice, and all that follow it without a gap. */
export const run = (set: Slices): Slices => without(set, set + common(set, -set));

/** Where a run of slices starts and ends in a part of so many bytes. */
export function span(set: Slices, partBytes: number): [from: number, to: number] {
  const first = size(without(set - 1, set));
  return [div(partBytes * first, SLICES_PER_PART), div(partBytes * (first + size(set)), SLICES_PER_PART)];
}

/** About how long some slices of a part are at a bitrate. */
export function usualBytes(cadence: Cadence, bitrate: Kbps, index: number, some: Slices): number {
  const position = div(div(bytesIn(bitrate, SEGMENT_TIME), PARTS + 1) * size(some), SLICES_PER_PART);
  return div(position, div(partsOf(cadence), PARTS)) + (index === 0 ? position : 0);
}
