import { type Duration, MILLISECOND, type Rung, SEGMENT_TIME, bytesIn, div } from "../plan";
import { Kind, type Listing as News, MAX_SEGMENT_BYTES, size as count } from "../segment";
import { MARGIN, choose } from "./choose";
import { abandon, start } from "./fetch";
import { type Path, up, usable } from "./path";
import type { Phone } from "./phone";
import { HANDICAP, distrusts, fail } from "./trust";

const LIVE_ENTRIES = 5;
const REPLAY_ENTRIES = 1024;
const PROOF_WITHIN = 700 * MILLISECOND;

/** What a link says that the watched name stands for. */
export interface Content {
  take: number;
  kind: Kind;
}

const same = (a: Content, b: Content) => a.take === b.take && a.kind === b.kind;

interface Entry {
  seq: number;
  published: Duration;
  sizes: number[];
}

/** A segment that could play next, by one link's word. */
export interface Offer extends Content, Entry {
  from: Path;
  chosen: Duration;
  proven: boolean;
}

/** What one link has told of the watched feed over its present connection. */
export class Listing implements Content {
  length = 0;
  entries: Entry[] = [];

  constructor(
    readonly take = 0,
    readonly kind = Kind.None,
  ) {}

  find(o: Offer): Entry | undefined {
    return same(this, o) ? this.entries.find((e) => e.seq === o.seq) : undefined;
  }

  has(o: Offer): boolean {
    return this.find(o) !== undefined;
  }
}

export function list(a: Path, now: Duration, news: News): void {
  if (!same(news, a.listing)) a.listing = new Listing(news.take, news.kind);
  const l = a.listing;
  l.length = news.length;
  for (const { seq, age, sizes } of news.entries) {
    const known = l.entries.some((e) => e.seq === seq);
    if (!known && sizes.length === a.ladder.length && Math.min(...sizes) > 0 && l.entries.length < REPLAY_ENTRIES) {
      l.entries.push({ seq, published: now - Math.max(0, age), sizes });
    }
  }
  l.entries.sort((a, b) => a.seq - b.seq);
  if (l.kind === Kind.Live) l.entries = l.entries.slice(-LIVE_ENTRIES);
}

export function upcoming(p: Phone): Offer | undefined {
  let best: Offer | undefined;
  for (const a of p.paths) {
    const e = offered(p, a);
    if (!e || (distrusts(p, a) && (p.viewing.ended || !p.reached(p.viewing.due - HANDICAP)))) continue;
    const o = { ...e, take: a.listing.take, kind: a.listing.kind, from: a, chosen: 0, proven: false };
    if (best) {
      const newer = o.take === best.take ? o.seq - best.seq : o.published - best.published;
      if ((Number(distrusts(p, best.from)) - Number(distrusts(p, a)) || compare(p, o, best) || newer) <= 0) continue;
    }
    best = o;
  }
  return best;
}

function offered(p: Phone, a: Path): Entry | undefined {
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

function mayChangeTo(p: Phone, l: Listing, ahead: Entry[]): boolean {
  const v = p.viewing;
  if (l.kind === Kind.Replay && v.kind === Kind.Replay) return false;
  if (l.kind === Kind.Live && l.take !== v.take && (ahead.length < 2 || ahead.at(-1)!.published <= v.changed)) {
    return false;
  }
  return compare(p, l, v) > 0 || p.reached(v.due + PROOF_WITHIN);
}

function compare(p: Phone, a: Content, b: Content): number {
  const v = p.viewing;
  const listers = (c: Content) => p.paths.filter((path) => up(p, path) && same(path.listing, c)).length;
  return listers(a) - listers(b) || v.order(b.take) - v.order(a.take) || Number(same(a, v)) - Number(same(b, v));
}

const size = (a: Path, o: Offer, rung: Rung): number =>
  a.listing.find(o)?.sizes[rung] ?? Math.min(Math.max(1, bytesIn(a.ladder[rung], 2 * SEGMENT_TIME)), MAX_SEGMENT_BYTES);

export function resize(p: Phone, bytes: number): void {
  const { offer, rung } = p.fetch!;
  for (const a of p.paths.filter((a) => rung < a.ladder.length)) {
    const told = size(a, offer, rung);
    if (told < bytes || (told > bytes && a.listing.has(offer))) fail(p, a);
  }
  offer.sizes[rung] = bytes;
  start(p, offer, Math.min(rung, choose(p, offer)));
  p.fetch!.remindAt = p.now;
}

export function sizes(p: Phone, o: Offer): number[] {
  const least = [...o.sizes];
  for (const a of p.paths.filter((a) => up(p, a) && !distrusts(p, a))) {
    a.ladder.forEach((_, rung) => (least[rung] = Math.min(least[rung] ?? Infinity, size(a, o, rung))));
  }
  return least;
}

export function review(p: Phone): void {
  const { offer, joiner, cut } = p.fetch!;
  let by = (offer.proven ? Math.max(offer.chosen, p.viewing.due) : offer.chosen) + PROOF_WITHIN;
  if (p.paths.some((a) => up(p, a) && a.listing.has(offer))) {
    by += div((SEGMENT_TIME - PROOF_WITHIN) * count(joiner.checked), cut.count);
  }
  const overdue = p.reached(by);
  if (!overdue && (offer.proven || !distrusts(p, offer.from))) return;
  if (!p.paths.some((a) => up(p, a) && !a.listing.has(offer))) return;
  if (overdue) blame(p);
  const next = upcoming(p);
  if (next ? !next.from.listing.has(offer) : !offer.proven) abandon(p);
}

function blame(p: Phone): void {
  const { offer, rung } = p.fetch!;
  const asked = usable(p, rung);
  const lists = (a: Path) => a === offer.from || a.listing.has(offer);
  const excused = up(p, offer.from) && rung > 0 && !asked.some(lists);
  for (const a of p.paths) {
    if (excused ? asked.includes(a) : lists(a)) fail(p, a);
    else a.failed = Math.min(a.failed, offer.chosen);
  }
  if (excused) offer.chosen = p.now;
}

export function noteEnd(p: Phone): void {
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
