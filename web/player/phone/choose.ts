import { type Kbps, MILLISECOND, type Rung, SEGMENT_TIME, div, shareOn, timeFor } from "../plan";
import { Kind } from "../segment";
import { start } from "./fetch";
import { usable } from "./path";
import type { Phone } from "./phone";
import { floor, holdsOn, inTime, lastFair, settled } from "./settled";
import type { Entry } from "./viewing";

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
  const e = v.upcoming(p.now);
  const { grant } = p.grant();
  if (!e || usable(p, 0).length === 0 || awaitsListing(p, e)) return;
  if (grant.waiting && !p.reporter.admitted) return;
  const from = v.due - (!p.holdsGrant() && usable(p, 1).length > 0 ? GRANT_BY : HORIZON);
  if (p.now < from) return p.wakeAt(from);
  start(p, e, choose(p, e));
}

function awaitsListing(p: Phone, e: Entry): boolean {
  const v = p.viewing;
  if (v.kind !== Kind.Live || v.played > 0 || p.now - e.published <= STALE_LISTING) return false;
  if (p.now < v.listed + CATCH_UP) {
    p.wakeAt(v.listed + CATCH_UP);
    return true;
  }
  return usable(p, 0).some((a) => a.asked !== Infinity);
}

function choose(p: Phone, e: Entry): Rung {
  let rung = affordable(p);
  for (; rung > 0; rung--) {
    if (lastFair(p, rung) && usable(p, rung).length < p.paths.length) break;
    if (timeFor(speed(p, rung), e.sizes[rung]) <= Math.max(START_WITHIN, inTime(p, rung, MARGIN) - p.now)) break;
  }
  return rung;
}

export function affordable(p: Phone): Rung {
  const { grant } = p.grant();
  let slack = 0;
  let shares = 0;
  let best = -Infinity;
  for (const a of usable(p, grant.rung)) {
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
