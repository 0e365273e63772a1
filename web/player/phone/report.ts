import { GRANT_LIFE, MILLISECOND, Phase, type Report, SECOND, SLOT, div } from "../plan";
import { sealed } from "../seal";
import { level } from "./grant";
import { Path } from "./path";
import { describePaths, usable } from "./paths";
import { topRung } from "./rung";
import { State, buffer, up, waiting, wants } from "./state";
import { distrusts } from "./trust";

const REPORT_TO_ALL_FOR = 30 * SECOND;
const PLANNED_WITHIN = SLOT + GRANT_LIFE;

const reportEvery = (home: Path) => (home.tick.overloaded ? 2 * SLOT : SLOT);

export function report(p: State): void {
  const r = p.reporter;
  const wanting = wants(p);
  r.admitted &&= wanting;
  if (!wanting && !r.inPlan) return;
  if (p.now >= r.reportAt || wanting !== r.inPlan) {
    r.home = chooseHome(p);
    if (!r.home) return;
    const told = sealed(
      {
        phase: r.admitted ? Phase.Playing : wanting ? Phase.Starting : Phase.Idle,
        maxRung: topRung(p),
        held: p.grant().grant.rung,
        bufferMs: div(buffer(p), MILLISECOND),
        waitedMs: div(r.waited + waiting(p), MILLISECOND),
        paths: describePaths(p),
      },
      p.config.ticket,
      p.config.zeroMs + div(p.now, MILLISECOND),
    );
    p.send(r.home, { type: "report", stamp: p.now, report: told });
    noteOmissions(p, r.home);
    copyReport(p, r.home, told);
    r.inPlan = wanting;
    r.waited = 0;
    r.reported = p.now;
    const every = reportEvery(r.home);
    r.reportAt += every;
    if (r.reportAt <= p.now || r.reportAt > p.now + every) r.reportAt = p.now + every;
  }
  p.wakeAt(r.reportAt);
}

function noteOmissions(p: State, home: Path): void {
  const { inPlan, reported } = p.reporter;
  const unbroken = inPlan && p.now <= reported + reportEvery(home) + SLOT;
  for (const a of p.paths) {
    if (!unbroken || !up(p, a) || !a.tick.planned) a.named = p.now;
    else if (a.omitted >= Math.max(a.named + PLANNED_WITHIN, reported)) reportToAll(p);
  }
}

function copyReport(p: State, home: Path, report: Report): void {
  for (const a of p.paths) {
    const differs = p.holdsGrant() && level(a.granted.grant) !== level(home.granted.grant);
    if (a !== home && up(p, a) && a.tick.planned && (differs || p.now < p.reporter.allUntil)) {
      p.send(a, { type: "report", stamp: p.now, report: { ...report, waitedMs: 0 } });
    }
  }
}

export function reportToAll(p: State): void {
  p.reporter.allUntil = p.now + REPORT_TO_ALL_FOR;
}

function chooseHome(p: State): Path | undefined {
  const { home } = p.reporter;
  const planned = usable(p, 1).filter((a) => !distrusts(p, a));
  if (planned.length > 0) {
    return planned.find((a) => a === home) ?? planned.reduce((best, a) => (a.kbps() > best.kbps() ? a : best));
  }
  const connected = p.paths.filter((a) => a.connected);
  return connected[(connected.findIndex((a) => a === home) + 1) % connected.length];
}
