// Looks at other edges for a camera from which a path's own is cut off, as in scout.go.
import { MOST_SEARCH_PAUSE, PROOF_WITHIN, SEARCH_PAUSE, Stage, UNHURRIED } from "../../generated";
import type { Clock } from "../clock";
import { Leg } from "./leg";
import type { Path } from "./path";
import type { Paths } from "./set";

/** Tells whether the standby is in use for that. */
export function scout(c: Clock, paths: Paths, a: Path, failing: boolean): boolean {
  const searches = !failing && (a === paths.all.find((b) => b.shared && paths.cutOffAt(b)) || paths.outrun(a));
  const s = a.standby;
  if (s?.scouts) {
    if (
      searches &&
      s.dialer.stage !== Stage.Idle &&
      !s.dialer.giveUp(c, s.connected && (!!paths.cutOffAt(s) || c.reached(s.heard + PROOF_WITHIN)))
    )
      return true;
    paths.dropStandby(a);
  }
  if (!searches) {
    a.searchAt = a.edgesAsked = 0;
    return false;
  }
  a.searchAt ||= c.now + a.dialer.within(3 * UNHURRIED);
  const others = paths.config.edges.filter((edge) => edge !== a.edge);
  if (others.length === 0 || !c.reached(a.searchAt)) return false;
  paths.dropStandby(a);
  a.standby = new Leg(others[(a.crosses + a.edgesAsked) % others.length], 0, a.dialer.another());
  a.standby.scouts = true;
  a.standby.dialer.dial(c, a.dialer);
  paths.dials.push({ link: a.link, edge: a.standby.edge });
  if (++a.edgesAsked % others.length === 0)
    a.searchAt =
      c.now + Math.min(a.dialer.spread(SEARCH_PAUSE) * 2 ** (a.edgesAsked / others.length - 1), MOST_SEARCH_PAUSE);
  return true;
}
