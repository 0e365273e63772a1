import { type Duration, MILLISECOND, type Rung, SECOND } from "../plan";
import { REPAIR_TIME, Path } from "./path";
import { Lane, State, fresh, up } from "./state";

export const DISTRUST_DELAY = 1100 * MILLISECOND;
const FIRST_DISTRUST = 10 * SECOND;

const until = (a: Path) => a.failed + a.distrustFor;

export function fail(p: State, a: Path): void {
  if (p.now >= until(a) + FIRST_DISTRUST || a.distrustFor === 0) a.distrustFor = FIRST_DISTRUST;
  else if (p.now >= until(a)) a.distrustFor *= 2;
  a.failed = p.now;
}

export const distrusts = (p: State, a: Path): boolean =>
  p.now < until(a) && p.paths.some((b) => up(p, b) && (p.now >= until(b) || b.failed + REPAIR_TIME < a.failed));

export const grants = (p: State, a: Path): Rung =>
  Math.min(a.top(), fresh(p, a.granted) ? a.granted.grant.rung : Infinity);

export const leastGranted = (p: State): Rung =>
  Math.min(
    p.granted.grant.rung,
    ...p.paths.filter((a) => up(p, a) && fresh(p, a.granted)).map((a) => a.granted.grant.rung),
  );

export function noteVouching(p: State, l: Lane): void {
  const f = p.fetch!;
  if (l.id !== 0) l.standing.answerBy ||= l.since + REPAIR_TIME;
  l.standing.vouched ||= l.path.listing.has(f.offer) && grants(p, l.path) >= f.rung;
}

export function doubt(p: State, l: Lane): Duration {
  const { answerBy, vouched, delivering } = l.standing;
  const answering = answerBy === 0 || !p.reached(answerBy);
  if (delivering || (answering && p.now < p.viewing.due - DISTRUST_DELAY)) return 0;
  const declined = l.refused !== 0 || (!vouched && !answering && l.path.heard >= l.since);
  return declined || distrusts(p, l.path) ? DISTRUST_DELAY : 0;
}

export function noteLate(p: State, l: Lane): void {
  if (l.standing.vouched && l.asked !== 0 && p.now >= Math.max(l.since + REPAIR_TIME, p.viewing.due - DISTRUST_DELAY))
    fail(p, l.path);
}
