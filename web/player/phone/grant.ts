import { type Duration, type Grant, type Rung, before } from "../plan";
import { type Granted, Path } from "./path";
import { usable } from "./paths";
import { State, fresh, up, wants } from "./state";

export function takeGrant(a: Path, now: Duration, m: Granted): void {
  let born = Math.min(m.born, now);
  if (a.granted.plan.epoch !== 0 && !before(m.plan, a.granted.plan)) born = Math.max(born, a.granted.born);
  if (m.grant.rung >= a.ladder.length) return;
  a.granted = { plan: m.plan, born, grant: m.grant };
}

export const level = (g: Grant): Rung => (g.waiting ? -1 : g.rung);

function better(a: Granted, b: Granted): boolean {
  if (level(a.grant) !== level(b.grant)) return level(a.grant) > level(b.grant);
  return before(b.plan, a.plan) || (!before(a.plan, b.plan) && b.born < a.born);
}

export function weighGrants(p: State): void {
  const told = p.paths
    .filter((a) => up(p, a) && fresh(p, a.granted) && usable(p, a.granted.grant.rung).length > 0)
    .map((a) => a.granted);
  if (told.length === 0) return;
  const best = told.reduce((best, g) => (better(g, best) ? g : best));
  const base = Math.min(Math.max(...told.map((g) => g.grant.base)), best.grant.rung);
  p.granted = { ...best, grant: { ...best.grant, base } };
  p.reporter.admitted ||= !best.grant.waiting && wants(p);
}
