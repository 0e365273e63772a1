import { size } from "../media";
import { MILLISECOND, SEGMENT_TIME, SLOT, div } from "../plan";
import { abandon, start } from "./fetch";
import { pauseFor } from "./lead";
import { PROOF_WITHIN, sizes, upcoming } from "./listing";
import { startOpened } from "./opening";
import { type Offer, live } from "./path";
import { usable } from "./paths";
import { reportToAll } from "./report";
import { Occasion } from "./rung";
import { State, up } from "./state";
import { distrusts, fail } from "./trust";

const HORIZON = 3500 * MILLISECOND;
const GRANT_BY = 1100 * MILLISECOND;
const STALE_LISTING = 2 * SEGMENT_TIME + 300 * MILLISECOND;
const GONE_AFTER = 10_000 * MILLISECOND;
const CATCH_UP = 150 * MILLISECOND;

export function begin(p: State): void {
  const v = p.viewing;
  const o = upcoming(p);
  if (!o || v.ended || awaitsListing(p, o) || mustWait(p)) return;
  if (!p.reached(v.due - (!p.holdsGrant() && usable(p, 1).length > 0 ? GRANT_BY : HORIZON))) return;
  const { home } = p.reporter;
  if (v.played > 0 && home && !home.listing.has(o) && p.now > o.published + 2 * SLOT) reportToAll(p);
  [o.chosen, o.sizes] = [p.now, sizes(p, o)];
  pauseFor(p, o);
  if (!startOpened(p, o)) start(p, Occasion.NewSegment, o);
}

function awaitsListing(p: State, o: Offer): boolean {
  const v = p.viewing;
  const stale = live(o) && p.now - o.published > STALE_LISTING;
  if (v.played > 0 || (!stale && !distrusts(p, o.from))) return false;
  if (stale) v.catchUp ||= p.now + CATCH_UP;
  return (stale && !p.reached(v.catchUp)) || usable(p, 0).some((a) => a.asked !== Infinity);
}

export const mustWait = (p: State): boolean =>
  p.grant().grant.waiting && !p.reporter.admitted && usable(p, 1).length >= usable(p, 0).length;

export function review(p: State): void {
  const { offer, joiner, layout } = p.fetch!;
  let by = (offer.proven ? Math.max(offer.chosen, p.viewing.due) : offer.chosen) + PROOF_WITHIN;
  if (p.paths.some((a) => up(p, a) && a.listing.has(offer))) {
    by += div((SEGMENT_TIME - PROOF_WITHIN) * size(joiner.checked), layout.count);
  }
  const overdue = p.reached(by);
  if (!overdue && (offer.proven || !distrusts(p, offer.from))) return;
  if (!p.paths.some((a) => up(p, a) && !a.listing.has(offer))) return;
  for (const a of p.paths) if (overdue && (a === offer.from || a.listing.has(offer))) fail(p, a);
  const next = upcoming(p);
  if (next ? !next.from.listing.has(offer) : !offer.proven) abandon(p);
}

export function noteWithdrawal(p: State): void {
  const v = p.viewing;
  const gone = p.paths.filter((a) => up(p, a) && a.listing.gone).length;
  if (live(v) || v.ended || gone === 0) return;
  v.ended = p.reached(v.due + (gone >= Math.min(2, p.paths.length) ? SEGMENT_TIME : GONE_AFTER));
  if (v.ended) abandon(p);
}
