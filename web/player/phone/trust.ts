import { MILLISECOND, SECOND } from "../plan";
import { PATIENCE, Path } from "./path";
import { Lane, State, up } from "./state";

export const DISTRUST_DELAY = 1100 * MILLISECOND;
const FIRST_DISTRUST = 10 * SECOND;

const until = (a: Path) => a.failed + a.distrustFor;

export function fail(p: State, a: Path): void {
  if (p.now >= until(a) + FIRST_DISTRUST || a.distrustFor === 0) a.distrustFor = FIRST_DISTRUST;
  else if (p.now >= until(a)) a.distrustFor *= 2;
  a.failed = p.now;
}

export const distrusts = (p: State, a: Path): boolean =>
  p.now < until(a) && p.paths.some((b) => up(p, b) && (p.now >= until(b) || b.failed + PATIENCE < a.failed));

export function noteLate(p: State, l: Lane): void {
  if (l.asked !== 0 && p.now >= Math.max(l.since + PATIENCE, p.viewing.due - DISTRUST_DELAY)) fail(p, l.path);
}
