import { type Duration, MILLISECOND, PathState, type Rung } from "../plan";
import type { Phone } from "./phone";

const SETTLED_AFTER = 5;
const HOLD_ON_FOR = 2500 * MILLISECOND;
export const SHORT_STALL = 600 * MILLISECOND;
export const USUAL_FOR = 30_000 * MILLISECOND;

/** What a phone remembers of better times. */
export class Footing {
  usual: Rung = 0;
  usualUntil: Duration = 0;
  calmAt: Duration = 0;
  fallen = false;
}

export function noteFooting(p: Phone): void {
  const f = p.footing;
  const { rung } = p.grant().grant;
  if (rung >= f.usual || p.now >= f.usualUntil) [f.usual, f.usualUntil] = [rung, p.now + USUAL_FOR];
  if (p.paths.every((a) => a.state(p.now) === PathState.Up && a.tick.slack >= 0)) f.calmAt = p.now;
}

export const settled = (p: Phone): boolean => p.viewing.played >= SETTLED_AFTER;

export const holdsOn = (p: Phone): boolean => settled(p) && !p.footing.fallen && p.now < p.footing.calmAt + HOLD_ON_FOR;

export function floor(p: Phone): Rung {
  const { grant } = p.grant();
  return Math.max(0, settled(p) ? Math.min(grant.rung, p.footing.usual - 1) : Math.min(grant.rung, grant.base) - 1);
}

export const lastFair = (p: Phone, rung: Rung): boolean => rung === floor(p) && holdsOn(p);

export const inTime = (p: Phone, rung: Rung, spare: Duration): Duration =>
  p.viewing.due + (lastFair(p, rung) ? SHORT_STALL : -spare);
