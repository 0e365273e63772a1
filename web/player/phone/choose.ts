import { type Kbps, MILLISECOND, type Rung, SEGMENT_TIME, SLOT, div, shareOn, timeFor } from "../plan";
import { Kind } from "../segment";
import { start } from "./fetch";
import { mustWait } from "./grant";
import { type Offer, sizes, upcoming } from "./listing";
import { usable } from "./path";
import type { Phone } from "./phone";
import { doubtHome } from "./report";
import { floor, holdsOn, inTime, lastFair, settled } from "./settled";
import { distrusts } from "./trust";

const HORIZON = 3500 * MILLISECOND;
const START_WITHIN = 50 * MILLISECOND;
const GRANT_BY = 1100 * MILLISECOND;
export const MARGIN = 400 * MILLISECOND;
export const LAST_MARGIN = 100 * MILLISECOND;
const STALE_LISTING = 2 * SEGMENT_TIME + 300 * MILLISECOND;
const CATCH_UP = 150 * MILLISECOND;

const SLACK_FOR_ODD_RUNG = 900 * MILLISECOND;
const SLACK_FOR_BASE_RUNG = 400 * MILLISECOND;
const SLACK_FOR_SETTLED = 150 * MILLISECOND;
const SLACK_FOR_ANY_RUNG = -200 * MILLISECOND;

export function begin(p: Phone): void {
  const v = p.viewing;
  const o = upcoming(p);
  if (!o || awaitsListing(p, o) || mustWait(p)) return;
  if (!p.reached(v.due - (!p.holdsGrant() && usable(p, 1).length > 0 ? GRANT_BY : HORIZON))) return;
  const { home } = p.reporter;
  if (v.played > 0 && home && !home.listing.has(o) && p.now > o.published + 2 * SLOT) doubtHome(p);
  [o.chosen, o.sizes] = [p.now, sizes(p, o)];
  start(p, o, choose(p, o));
}

function awaitsListing(p: Phone, o: Offer): boolean {
  const v = p.viewing;
  const stale = o.kind === Kind.Live && p.now - o.published > STALE_LISTING;
  if (v.played > 0 || (!stale && !distrusts(p, o.from))) return false;
  if (stale) v.catchUp ||= p.now + CATCH_UP;
  return (stale && !p.reached(v.catchUp)) || usable(p, 0).some((a) => a.asked !== Infinity);
}

export function choose(p: Phone, o: Offer): Rung {
  let rung = Math.min(affordable(p), o.sizes.length - 1);
  for (; rung > 0; rung--) {
    if (lastFair(p, rung) && usable(p, rung).length < p.paths.length) break;
    if (timeFor(speed(p, rung), o.sizes[rung]) <= Math.max(START_WITHIN, inTime(p, rung, MARGIN) - p.now)) break;
  }
  return rung;
}

export function affordable(p: Phone): Rung {
  const { grant } = p.grant();
  let slack = 0;
  let shares = 0;
  let best = -Infinity;
  for (const a of usable(p, Math.min(grant.rung, 1))) {
    const share = Math.max(1, shareOn(grant, a.link));
    slack += div(a.tick.slack, MILLISECOND) * share;
    shares += share;
    best = Math.max(best, a.tick.slack);
  }
  slack = div(slack, Math.max(1, shares)) * MILLISECOND;
  let { rung } = grant;
  if (best < SLACK_FOR_ANY_RUNG && !holdsOn(p)) rung = 0;
  else if (slack < SLACK_FOR_SETTLED || (slack < SLACK_FOR_BASE_RUNG && !settled(p))) rung = floor(p);
  else if (slack < SLACK_FOR_ODD_RUNG) rung = Math.max(rung - 1, Math.min(rung, grant.base));
  return Math.min(rung, p.topRung());
}

const speed = (p: Phone, rung: Rung): Kbps => usable(p, rung).reduce((kbps, a) => kbps + a.speed(), 0);
