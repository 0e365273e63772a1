// Decides which rung is fetched. Every fetch gets its rung from chooseRung, and rung.go derives the rule.
//
// A new segment takes the highest rung that the grant, the screen and the links' slack allow, and that the paths can bring
// before its deadline. Once a fetch has begun, its rung can only fall. A fan who has settled in holds its floor for a
// short while, even at the price of a short stall.
import { type Duration, type Kbps, MILLISECOND, type Rung, div, shareOn, timeFor } from "../plan";
import { type Forecast, type Outlook, atLower, latest, together } from "./forecast";
import type { Offer } from "./path";
import { usable } from "./paths";
import { LAST_MARGIN, MARGIN, State, up } from "./state";
import { DISTRUST_DELAY, leastGranted } from "./trust";

const SLACK_FOR_ODD_RUNG = 900 * MILLISECOND;
const SLACK_FOR_BASE_RUNG = 400 * MILLISECOND;
const SLACK_FOR_SETTLED = 150 * MILLISECOND;
const SLACK_FOR_ANY_RUNG = -200 * MILLISECOND;

const START_WITHIN = 50 * MILLISECOND;
const RESTART_GAIN = 80 * MILLISECOND;

const SETTLED_AFTER = 5;
const HOLD_FLOOR_FOR = 2500 * MILLISECOND;
export const SHORT_STALL = 600 * MILLISECOND;
const RECENT_FOR = 30_000 * MILLISECOND;

/** Why a rung is being chosen. */
export enum Occasion {
  NewSegment,
  SizeCorrected,
  RungUnavailable,
  LinksLate,
  FetchLate,
}

/** Only FetchLate needs the outlook. It changes nothing. */
export function chooseRung(p: State, why: Occasion, o: Pick<Offer, "sizes">, ahead?: Outlook): Rung {
  const f = p.fetch!;
  const { due } = p.viewing;
  switch (why) {
    case Occasion.NewSegment:
      return highestInTime(p, o);
    case Occasion.SizeCorrected:
      return Math.min(f.rung, highestInTime(p, o));
    case Occasion.RungUnavailable:
      return Math.min(f.rung - 1, highestInTime(p, o));
    case Occasion.LinksLate: {
      const wastesNothing = p.now < due && f.joiner.holds(f.layout.all) === 0;
      return wastesNothing && p.holdsGrant() ? Math.min(f.rung, affordable(p)) : f.rung;
    }
    case Occasion.FetchLate: {
      const retrying = p.now < due - DISTRUST_DELAY && f.lanes.some((l) => p.now < l.refused);
      const { rung, done } = lowerInTime(p, ahead!.lanes);
      return !retrying && done < ahead!.done - RESTART_GAIN && (rung >= floor(p) || done > due - MARGIN)
        ? rung
        : f.rung;
    }
  }
}

function highestInTime(p: State, o: Pick<Offer, "sizes">): Rung {
  let rung = Math.min(affordable(p), o.sizes.length - 1);
  for (; rung > 0; rung--) {
    if (heldAt(p, rung) && usable(p, rung).length < p.paths.length) break;
    if (timeFor(speed(p, rung), o.sizes[rung]) <= Math.max(START_WITHIN, deadline(p, rung, MARGIN) - p.now)) break;
  }
  return rung;
}

export function affordable(p: State): Rung {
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
  if (best < SLACK_FOR_ANY_RUNG && !holdsFloor(p)) rung = 0;
  else if (slack < SLACK_FOR_SETTLED || (slack < SLACK_FOR_BASE_RUNG && !settled(p))) rung = fairFloor(p);
  else if (slack < SLACK_FOR_ODD_RUNG) rung = Math.max(rung - 1, Math.min(rung, grant.base));
  return Math.min(rung, topRung(p));
}

export const speed = (p: State, rung: Rung): Kbps => usable(p, rung).reduce((kbps, a) => kbps + a.speed(), 0);

export const topRung = (p: State): Rung => Math.min(Math.max(1, p.ladder().length), p.config.rungs || Infinity) - 1;

function lowerInTime(p: State, lanes: Forecast[]): { rung: Rung; done: Duration } {
  const f = p.fetch!;
  let best = { rung: 0, done: Infinity };
  const lowest = lowestAllowed(p, lanes);
  for (let rung = Math.min(f.rung - 1, p.grant().grant.rung); rung >= lowest; rung--) {
    if (best.done <= deadline(p, best.rung, LAST_MARGIN)) break;
    const lower = atLower(p, lanes, rung);
    best = { rung, done: together(lower, f.offer.sizes[rung]) + latest(lower).lane.path.rtt };
  }
  return best;
}

function lowestAllowed(p: State, lanes: Forecast[]): Rung {
  if (!holdsFloor(p)) return 0;
  lanes = atLower(p, lanes, 0);
  const by = p.viewing.due + SHORT_STALL - MARGIN / 2;
  const silent = lanes.every((c) => c.lane.lateness !== 0);
  return (silent && p.now < by) || together(lanes, p.fetch!.offer.sizes[0]) < by ? floor(p) : 0;
}

const settled = (p: State): boolean => p.viewing.played >= SETTLED_AFTER;

const holdsFloor = (p: State): boolean =>
  settled(p) && !p.rungHistory.belowFloor && p.now < p.rungHistory.healthyAt + HOLD_FLOOR_FOR;

const floor = (p: State): Rung => Math.min(fairFloor(p), leastGranted(p));

function fairFloor(p: State): Rung {
  const { grant } = p.grant();
  return Math.max(
    0,
    settled(p) ? Math.min(grant.rung, p.rungHistory.recentBest - 1) : Math.min(grant.rung, grant.base) - 1,
  );
}

const heldAt = (p: State, rung: Rung): boolean => rung === floor(p) && holdsFloor(p);

export const deadline = (p: State, rung: Rung, spare: Duration): Duration =>
  p.viewing.due + (heldAt(p, rung) ? SHORT_STALL : -spare);

export function noteRungHistory(p: State): void {
  const h = p.rungHistory;
  const { rung } = p.grant().grant;
  if (rung >= h.recentBest || p.now >= h.recentUntil) [h.recentBest, h.recentUntil] = [rung, p.now + RECENT_FOR];
  if (p.paths.every((a) => up(p, a) && a.tick.slack >= 0)) h.healthyAt = p.now;
}

export function notePlayed(p: State, rung: Rung): void {
  p.rungHistory.belowFloor = rung < floor(p);
}
