import { Kind, MAX_SEGMENT_BYTES, type Listing as Listed } from "../media";
import { type Duration, MILLISECOND, type Rung, SEGMENT_TIME, bytesIn } from "../plan";
import { type Content, type Entry, Listing, type Offer, Path, live, same } from "./path";
import { MARGIN, State, up } from "./state";
import { DISTRUST_DELAY, distrusts } from "./trust";

const LIVE_ENTRIES = 5;
const REPLAY_ENTRIES = 1024;
export const PROOF_WITHIN = 700 * MILLISECOND;

export function list(a: Path, now: Duration, told: Listed): void {
  a.listing.gone = told.kind === Kind.None;
  if (a.listing.gone) return;
  if (!same(told, a.listing)) a.listing = new Listing(told.take, told.length);
  const l = a.listing;
  for (const { seq, age, sizes } of told.entries) {
    const known = l.entries.some((e) => e.seq === seq);
    if (!known && sizes.length === a.ladder.length && Math.min(...sizes) > 0 && l.entries.length < REPLAY_ENTRIES) {
      l.entries.push({ seq, published: now - Math.max(0, age), sizes });
    }
  }
  l.entries.sort((a, b) => a.seq - b.seq);
  if (live(l)) l.entries = l.entries.slice(-LIVE_ENTRIES);
}

export function upcoming(p: State): Offer | undefined {
  let best: Offer | undefined;
  for (const a of p.paths) {
    const e = offered(p, a);
    if (!e || (distrusts(p, a) && !p.reached(p.viewing.due - DISTRUST_DELAY))) continue;
    const o = { ...e, take: a.listing.take, length: a.listing.length, from: a, chosen: 0, proven: false };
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
  if (!live(l)) return hasNext && next < l.length ? ahead[0] : undefined;
  const e = ahead.at(-2) ?? ahead[0];
  if (p.now >= v.due || l.take !== v.take || e.seq >= next + LIVE_ENTRIES - 1) return e;
  return hasNext || p.reached(v.due - MARGIN) ? ahead[0] : undefined;
}

function mayChangeTo(p: State, l: Listing, ahead: Entry[]): boolean {
  const v = p.viewing;
  if (l.take === v.take || (!live(l) && !live(v))) return false;
  if (live(l) && (ahead.length < 2 || ahead.at(-1)!.published <= v.changed)) {
    return false;
  }
  return worthChanging(p, l);
}

export const worthChanging = (p: State, to: Content): boolean =>
  compare(p, to, p.viewing) > 0 || p.reached(p.viewing.due + PROOF_WITHIN);

function compare(p: State, a: Content, b: Content): number {
  const v = p.viewing;
  const listers = (c: Content) => p.paths.filter((path) => up(p, path) && same(path.listing, c)).length;
  return listers(a) - listers(b) || v.date(a.take) - v.date(b.take) || Number(same(a, v)) - Number(same(b, v));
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
