import { Kind, MAX_SEGMENT_BYTES, type Listing as Listed } from "../media";
import { type Duration, MILLISECOND, type Rung, SEGMENT_TIME, bytesIn } from "../plan";
import { type Content, type Entry, Listing, type Offer, Path, same } from "./path";
import { MARGIN, State, up } from "./state";
import { DISTRUST_DELAY, distrusts } from "./trust";

const LIVE_ENTRIES = 5;
const REPLAY_ENTRIES = 1024;
export const PROOF_WITHIN = 700 * MILLISECOND;

export function list(a: Path, now: Duration, told: Listed): void {
  if (!same(told, a.listing)) a.listing = new Listing(told.take, told.kind);
  const l = a.listing;
  l.length = told.length;
  for (const { seq, age, sizes } of told.entries) {
    const known = l.entries.some((e) => e.seq === seq);
    if (!known && sizes.length === a.ladder.length && Math.min(...sizes) > 0 && l.entries.length < REPLAY_ENTRIES) {
      l.entries.push({ seq, published: now - Math.max(0, age), sizes });
    }
  }
  l.entries.sort((a, b) => a.seq - b.seq);
  if (l.kind === Kind.Live) l.entries = l.entries.slice(-LIVE_ENTRIES);
}

export function upcoming(p: State): Offer | undefined {
  let best: Offer | undefined;
  for (const a of p.paths) {
    const e = offered(p, a);
    if (!e || (distrusts(p, a) && (p.viewing.ended || !p.reached(p.viewing.due - DISTRUST_DELAY)))) continue;
    const o = { ...e, take: a.listing.take, kind: a.listing.kind, from: a, chosen: 0, proven: false };
    if (best) {
      const newer = o.take === best.take ? o.seq - best.seq : o.published - best.published;
      if ((Number(distrusts(p, best.from)) - Number(distrusts(p, a)) || compare(p, o, best) || newer) <= 0) continue;
    }
    best = o;
  }
  return best;
}

function offered(p: State, a: Path): Entry | undefined {
  const v = p.viewing;
  const l = a.listing;
  const next = v.next(l.take);
  const ahead = l.entries.filter((e) => e.seq >= next);
  if (!up(p, a) || ahead.length === 0 || (v.played > 0 && !same(l, v) && !mayChangeTo(p, l, ahead))) return undefined;
  const hasNext = ahead[0].seq === next;
  if (l.kind === Kind.Replay) return hasNext && next < l.length ? ahead[0] : undefined;
  const e = ahead.at(-2) ?? ahead[0];
  if (p.now >= v.due || l.take !== v.take || e.seq >= next + LIVE_ENTRIES - 1) return e;
  return hasNext || p.reached(v.due - MARGIN) ? ahead[0] : undefined;
}

function mayChangeTo(p: State, l: Listing, ahead: Entry[]): boolean {
  const v = p.viewing;
  if (l.kind === Kind.Replay && v.kind === Kind.Replay) return false;
  if (l.kind === Kind.Live && l.take !== v.take && (ahead.length < 2 || ahead.at(-1)!.published <= v.changed)) {
    return false;
  }
  return compare(p, l, v) > 0 || p.reached(v.due + PROOF_WITHIN);
}

function compare(p: State, a: Content, b: Content): number {
  const v = p.viewing;
  const listers = (c: Content) => p.paths.filter((path) => up(p, path) && same(path.listing, c)).length;
  return listers(a) - listers(b) || v.order(b.take) - v.order(a.take) || Number(same(a, v)) - Number(same(b, v));
}

export const sizeBy = (a: Path, o: Offer, rung: Rung): number =>
  a.listing.find(o)?.sizes[rung] ?? Math.min(Math.max(1, bytesIn(a.ladder[rung], 2 * SEGMENT_TIME)), MAX_SEGMENT_BYTES);

export function sizes(p: State, o: Offer): number[] {
  const least = [...o.sizes];
  for (const a of p.paths.filter((a) => up(p, a) && !distrusts(p, a))) {
    a.ladder.forEach((_, rung) => (least[rung] = Math.min(least[rung] ?? Infinity, sizeBy(a, o, rung))));
  }
  return least;
}

export function noteEnd(p: State): void {
  const v = p.viewing;
  if (v.kind !== Kind.Replay) return;
  let over = 0;
  let more = 0;
  for (const { listing, asked } of p.paths.filter((a) => up(p, a))) {
    if (same(listing, v) && v.next(v.take) >= listing.length) over++;
    else if (listing.kind !== Kind.None || asked !== Infinity) more++;
  }
  if (over + more > 0) {
    v.ended = over > more || (over > 0 && !p.fetch?.offer.proven && p.reached(v.due + SEGMENT_TIME));
  }
}
