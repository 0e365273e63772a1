// What an origin signs of a take, as in internal/core/media/statement.go.
import { Kind, MAX_GAPS, MAX_ORDER, RESTATED, Removal } from "./generated";
import { readHeader } from "./header";
import type { Duration } from "./plan";

export interface Statement {
  feed: string;
  take: number;
  kind: Kind;
  removal: Removal;
  /** In milliseconds of the origins' time. */
  asOf: number;
  order: number;
  front: number;
  oldest: number;
  gaps: { from: number; to: number }[];
  window: number;
  cadence: number;
}

const SUFFIXES = ["kept", "expired", "withdrawn"];

/** Decodes a statement without checking its signature. */
export function readStatement(signed: Uint8Array): Statement | undefined {
  const h = readHeader(signed);
  if (!h) return undefined;
  const [feed, ...suffix] = h.feed.split("/");
  const removal = SUFFIXES.indexOf(suffix.join("/"));
  if (removal < 0) return undefined;
  const s: Statement = {
    feed,
    take: h.take,
    kind: h.seq,
    removal,
    asOf: 0,
    order: 0,
    front: 0,
    oldest: 0,
    gaps: [],
    window: 0,
    cadence: h.cadence,
  };
  const view = new DataView(Uint8Array.of(...h.start, ...h.digest).buffer);
  if (removal !== Removal.Withdrawn) s.asOf = Math.min(Number(view.getBigUint64(0)), MAX_ORDER);
  if (removal !== Removal.Kept) return s;
  [s.kind, s.front] = [h.length > 0 ? Kind.Replay : Kind.Live, h.seq];
  [s.order, s.oldest, s.window] = [Number(view.getBigUint64(8)), view.getUint32(16), view.getUint32(60)];
  for (let at = 20; s.gaps.length < MAX_GAPS && view.getUint32(at) > 0; at += 8) {
    s.gaps.push({ from: view.getUint32(at), to: view.getUint32(at + 4) });
  }
  return s;
}

/** The first seq, from one on, that is held or still to be filmed. */
export const heldFrom = (s: Statement, seq: number): number =>
  s.gaps.find(({ from, to }) => from <= seq && seq < to)?.to ?? Math.max(seq, s.oldest);

const lacks = (s: Statement) => [{ from: 0, to: s.oldest }, ...s.gaps].reverse();

function fuller(s: Statement, other: Statement): number {
  const [ours, theirs] = [lacks(s), lacks(other)];
  const by = ours.slice(0, theirs.length).map(({ from, to }, i) => theirs[i].to - to || from - theirs[i].from);
  return by.find(Boolean) ?? theirs.length - ours.length;
}

/** The origins' time so much later. */
export const later = (asOf: number, by: Duration): number => asOf + Math.trunc(by / 1e6);

export function outdates(s: Statement, other: Statement): boolean {
  const either = (removal: Removal) => s.removal === removal || other.removal === removal;
  let by = s.asOf - other.asOf;
  if (either(Removal.Withdrawn)) return s.removal > other.removal;
  if (either(Removal.Expired)) return (by || other.removal - s.removal) > 0;
  if (s.kind === Kind.Live) by = Math.trunc(by / later(0, RESTATED));
  return (s.front - other.front || fuller(s, other) || s.order - other.order || by) > 0;
}

export function disputes(s: Statement | undefined, best: Statement): boolean {
  if (s?.kind !== Kind.Live || s.removal !== Removal.Kept || best.removal !== Removal.Kept) return false;
  return lacks(best).some(({ from, to }) => stillFrom(s, from, best) < Math.min(to, s.front));
}

const held = (s: Statement) => lacks(s).reduce((left, { from, to }) => left - (to - from), s.front);

export const stillFrom = (s: Statement, seq: number, best: Statement): number =>
  heldFrom(s, Math.max(seq, best.front - Math.max(held(s), held(best), Math.min(s.window, best.window)) + 1));

export const isDissent = (s: Statement, best: Statement, inHand: Statement | undefined): boolean =>
  disputes(s, best) && (!disputes(inHand, best) || outdates(s, inHand!));
