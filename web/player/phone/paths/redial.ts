// After a reset, a phone redials its paths' own edges, one at a time, as in redial.go.
import { Grade, REDIAL_ALONE, SILENT_AFTER, STORM_TIME, Stage } from "../../generated";
import { type Duration, shareOn } from "../../plan";
import type { Clock } from "../clock";
import type { Path } from "./path";
import type { Paths } from "./set";

export const worthRedial = (now: Duration, a: Path) =>
  a.shared &&
  a.connected &&
  now >= a.dialer.dialAt + REDIAL_ALONE &&
  (a.placement?.edge ?? a.edge) === a.edge &&
  !a.status.draining &&
  !a.probe;

const redialling = (c: Clock, { backoff }: Paths, { dialer }: Path) =>
  dialer.redials && dialer.stage !== Stage.Idle && !c.reached(dialer.dialAt + REDIAL_ALONE + 2 * backoff.at(c.now));

export const isQueued = ({ dialer }: Path) => dialer.redials && dialer.awaitsEdge;

const waits = ({ dialer }: Path) => dialer.redials && dialer.stage === Stage.Idle;

export const interrupted = (now: Duration, { all }: Paths) =>
  !all.some((a) => a.connected && !a.missedAt && a.grade !== Grade.Down && now >= a.dialer.dialAt + REDIAL_ALONE);

export function rejoin(c: Clock, paths: Paths, a: Path): void {
  const [own, s] = [a.dialer, a.standby?.dialer];
  if (!s?.failed || s.stage !== Stage.Handshaking || own.dialAt >= s.dialAt) return;
  if (own.stage === Stage.Handshaking || a.probe) return;
  paths.hangUp(a);
  own.lost(c.now, 0);
  [own.redials, a.resetAt, a.waryUntil] = [true, c.now, 0];
  own.dial(c, s);
  paths.dials.push(a.route);
}

export function redial(c: Clock, paths: Paths, a: Path, watching: boolean, standbyDelay: () => Duration): boolean {
  if (!waits(a)) return redialling(c, paths, a);
  const share = ({ crosses }: Path) => shareOn(paths.lastGrant.grant, crosses);
  const goesFirst = (other: Path) =>
    redialling(c, paths, other) || isQueued(other) || (waits(other) && share(other) > share(a));
  const isBack = ({ resetAt, grade, kbps, ladder }: Path) =>
    resetAt !== 0 && resetAt > a.resetAt - SILENT_AFTER && grade !== Grade.Down && kbps >= (ladder[1] ?? ladder[0]);
  let delay = standbyDelay();
  if (!watching || paths.all.some(isBack))
    delay = STORM_TIME / 2 + a.dialer.within(STORM_TIME / 2) + 2 * a.dialer.spread(paths.backoff.at(c.now));
  if (!paths.all.some(goesFirst) && c.reached(a.resetAt + delay)) {
    a.dialer.dialAt = c.now;
    a.dialer.dial(c, a.standby?.dialer);
    paths.dials.push(a.route);
  }
  return true;
}
