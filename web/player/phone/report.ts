import { type Duration, GRANT_LIFE, MILLISECOND, Phase, type Report, SECOND, SLOT, div } from "../plan";
import { level } from "./grant";
import { type Path, describePaths, up, usable } from "./path";
import type { Phone } from "./phone";
import { USUAL_FOR } from "./settled";
import { buffer } from "./viewing";

const LINGER = 4 * SECOND;
export const REPORT_SOON = 10 * MILLISECOND;

export class Reporter {
  home?: Path;
  allUntil: Duration = 0;
  reportAt: Duration = 0;
  reported: Duration = 0;
  inPlan = false;
  admitted = false;
  waited: Duration = 0;
}

export const wants = (p: Phone) => p.viewing.name !== "" && (!p.viewing.ended || p.now < p.viewing.due + LINGER);

export function waiting(p: Phone): Duration {
  if (p.viewing.name === "" || p.viewing.ended) return 0;
  return Math.max(0, p.now - Math.max(p.viewing.due, p.reporter.reported));
}

export function report(p: Phone): void {
  const r = p.reporter;
  const wanting = wants(p);
  r.admitted &&= wanting;
  if (!wanting && !r.inPlan) return;
  if (p.now >= r.reportAt || wanting !== r.inPlan) {
    r.home = chooseHome(p);
    if (!r.home) return;
    const told = {
      phase: r.admitted ? Phase.Playing : wanting ? Phase.Starting : Phase.Idle,
      maxRung: p.topRung(),
      held: p.grant().grant.rung,
      bufferMs: div(buffer(p), MILLISECOND),
      waitedMs: div(r.waited + waiting(p), MILLISECOND),
      paths: describePaths(p),
    };
    p.send(r.home, { type: "report", stamp: p.now, report: told });
    copyReport(p, r.home, told);
    r.inPlan = wanting;
    r.waited = 0;
    r.reported = p.now;
    r.reportAt += SLOT;
    if (r.reportAt <= p.now || r.reportAt > p.now + SLOT) r.reportAt = p.now + SLOT;
  }
  p.wakeAt(r.reportAt);
}

function copyReport(p: Phone, home: Path, report: Report): void {
  for (const a of p.paths) {
    if (!p.reporter.inPlan || !a.tick.planned) a.grantedAt = p.now;
    else if (up(p, a) && a.ticked > a.grantedAt + GRANT_LIFE + SLOT) doubtHome(p);
  }
  for (const a of p.paths) {
    const differs = p.holdsGrant() && level(a.granted.grant) !== level(home.granted.grant);
    if (a !== home && up(p, a) && a.tick.planned && (differs || p.now < p.reporter.allUntil)) {
      p.send(a, { type: "report", stamp: p.now, report: { ...report, waitedMs: 0 } });
    }
  }
}

export function doubtHome(p: Phone): void {
  p.reporter.allUntil = p.now + USUAL_FOR;
}

function chooseHome(p: Phone): Path | undefined {
  const { home } = p.reporter;
  const planned = usable(p, 1);
  if (planned.length > 0) {
    return planned.find((a) => a === home) ?? planned.reduce((best, a) => (a.kbps() > best.kbps() ? a : best));
  }
  const connected = p.paths.filter((a) => a.connected);
  return connected[(connected.findIndex((a) => a === home) + 1) % connected.length];
}
