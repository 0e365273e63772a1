import { MILLISECOND } from "../plan";
import type { Lane } from "./fetch";
import { BENEFIT_FOR, PATIENCE, type Path, up } from "./path";
import type { Phone } from "./phone";

export const HANDICAP = 1100 * MILLISECOND;

const until = (a: Path) => a.failed + a.distrustFor;

export function fail(p: Phone, a: Path): void {
  if (p.now >= until(a) + BENEFIT_FOR || a.distrustFor === 0) a.distrustFor = BENEFIT_FOR;
  else if (p.now >= until(a)) a.distrustFor *= 2;
  a.failed = p.now;
}

export const distrusts = (p: Phone, a: Path): boolean =>
  p.now < until(a) && p.paths.some((b) => up(p, b) && (p.now >= until(b) || b.failed + PATIENCE < a.failed));

export function letDown(p: Phone, l: Lane): void {
  if (l.asked !== 0 && p.now >= Math.max(l.since + PATIENCE, p.viewing.due - HANDICAP)) fail(p, l.path);
}
