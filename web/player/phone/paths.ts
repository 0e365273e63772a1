// The part of path.go that looks at all of a phone's paths.
import { type Duration, MAX_PATHS, MILLISECOND, type PathReport, PathState, type Rung } from "../plan";
import { hangUp, keepConnected } from "./dial";
import { REPAIR_TIME, Path, type Reach } from "./path";
import { MARGIN, State, pathTo, sendWatch, up } from "./state";
import { distrusts } from "./trust";

const OVERSLEEP = 30 * MILLISECOND;
const REPORT_SOON = 10 * MILLISECOND;

export function move(p: State, reach: Reach[]): void {
  const distinct = reach.filter((r, i) => i === reach.findIndex(({ link }) => link === r.link));
  const paths = distinct.slice(0, MAX_PATHS).map(({ link, signalKbps }) => {
    const a = pathTo(p, link) ?? new Path(link, signalKbps);
    if (a.signalKbps !== signalKbps) {
      a.signalKbps = signalKbps;
      a.tick.pathKbps = 0;
      sendWatch(p, a);
    }
    return a;
  });
  for (const a of p.paths) if (!paths.includes(a)) hangUp(p, a);
  p.paths = paths;
}

export function allowForOversleep(p: State, overslept: Duration): void {
  if (overslept < OVERSLEEP) return;
  for (const a of p.paths) {
    a.heard = Math.min(p.now, a.heard + overslept);
    a.expected = Math.min(p.now + a.quiet(), a.expected + overslept);
  }
  for (const l of p.fetch?.lanes ?? []) l.turn = Math.max(l.turn, Math.min(p.now, l.turn + overslept));
}

export function watchPaths(p: State): void {
  for (const a of p.paths) {
    keepConnected(p, a);
    const state = a.state(p.now);
    if (state !== a.told) {
      a.told = state;
      p.reporter.reportAt = Math.min(p.reporter.reportAt, p.now + REPORT_SOON);
    }
    if (state === PathState.Corrupt) p.wakeAt(a.quarantinedUntil);
    else if (state === PathState.Up) p.wakeAt(a.downAt());
    else if (a.connected) p.wakeAt(a.hangupAt());
  }
}

export function usable(p: State, rung: Rung): Path[] {
  const able = p.paths.filter((a) => up(p, a) && rung <= a.top());
  const trusted = (paths: Path[]) => paths.some((a) => !distrusts(p, a));
  const willing = able.filter((a) => !a.tick.draining);
  if (trusted(willing) && (!p.fetch || p.now < Math.max(p.fetch.offer.chosen + REPAIR_TIME, p.viewing.due - MARGIN)))
    return willing;
  return trusted(able) ? [...willing, ...able.filter((a) => a.tick.draining)] : [];
}

export const describePaths = (p: State): PathReport[] =>
  p.paths.map((a) => ({ link: a.link, state: a.state(p.now), signalKbps: a.signalKbps }));
