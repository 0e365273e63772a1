import { type Duration, GRANT_LIFE, type Grant, NO_PLAN, type PlanID, type Rung, before } from "../plan";
import { type Path, up, usable } from "./path";
import type { Phone } from "./phone";
import { wants } from "./report";

export interface Granted {
  plan: PlanID;
  born: Duration;
  grant: Grant;
}

export const NO_GRANT: Granted = { plan: NO_PLAN, born: 0, grant: { rung: 0, base: 0, waiting: false, split: [] } };

export function takeGrant(a: Path, now: Duration, m: Granted): void {
  let born = Math.min(m.born, now);
  if (a.granted.plan.epoch !== 0 && !before(m.plan, a.granted.plan)) born = Math.max(born, a.granted.born);
  if (m.grant.rung >= a.ladder.length) return;
  a.granted = { plan: m.plan, born, grant: m.grant };
  a.grantedAt = Math.max(a.grantedAt, born);
}

export const level = (g: Grant): Rung => (g.waiting ? -1 : g.rung);

function better(a: Granted, b: Granted): boolean {
  if (level(a.grant) !== level(b.grant)) return level(a.grant) > level(b.grant);
  return before(b.plan, a.plan) || (!before(a.plan, b.plan) && b.born < a.born);
}

export function weighGrants(p: Phone): void {
  const told = p.paths
    .filter((a) => up(p, a) && fresh(p, a.granted) && usable(p, a.granted.grant.rung).length > 0)
    .map((a) => a.granted);
  if (told.length === 0) return;
  const best = told.reduce((best, g) => (better(g, best) ? g : best));
  const base = Math.min(Math.max(...told.map((g) => g.grant.base)), best.grant.rung);
  p.granted = { ...best, grant: { ...best.grant, base } };
  p.reporter.admitted ||= !best.grant.waiting && wants(p);
}

export const fresh = (p: Phone, g: Granted): boolean => g.plan.epoch !== 0 && p.now < g.born + GRANT_LIFE;

export const mustWait = (p: Phone): boolean =>
  p.grant().grant.waiting && !p.reporter.admitted && usable(p, 1).length >= usable(p, 0).length;
