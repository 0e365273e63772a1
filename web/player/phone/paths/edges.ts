// Keeps each path to a shared link at the edge that sends on it, as in edges.go.
import {
  ANSWER_WITHIN,
  DIAL_ROUND_TRIPS,
  GRACE,
  GRANT_LIFE,
  GREET_WITHIN,
  Grade,
  HANG_UP_AFTER,
  REDIAL_PAUSE,
  REPAIR_TIME,
  SHUN_FOR,
  SILENT_AFTER,
  STORM_TIME,
  Stage,
  UNHURRIED,
  WARY_FOR,
} from "../../generated";
import type { Duration, EdgeID } from "../../plan";
import type { FromLink } from "../../proto";
import type { Clock } from "../clock";
import { Leg } from "./leg";
import type { Path } from "./path";
import { isQueued, redial, rejoin } from "./redial";
import { scout } from "./scout";
import type { Paths } from "./set";

const shuns = (a: Path, now: Duration, edge: EdgeID) => edge === a.shunned && now < a.shunnedUntil;
const belongsAt = (a: Path, now: Duration, edge: EdgeID) => a.placement?.edge === edge && !shuns(a, now, edge);
const sends = ({ status, edge }: Leg) => status.placement?.edge === edge;
const hadPlanWithin = ({ status: { placement }, statusAt }: Leg, age: Duration) =>
  placement !== undefined && statusAt < placement.born + age;
const hearsPlans = (leg: Leg) => hadPlanWithin(leg, GRANT_LIFE);

const missesPlans = (leg: Leg) => leg.connected && !hearsPlans(leg);
const stranded = (leg: Leg) => leg.connected && leg.status.draining && !hadPlanWithin(leg, UNHURRIED);
const prefers = (a: Path, now: Duration, s: Leg) =>
  s.statusAt !== 0 && !stranded(s) && ((belongsAt(a, now, s.edge) && sends(s)) || stranded(a));
const awaitsInVain = (c: Clock, a: Path, s: Leg) =>
  s.connected &&
  !sends(s) &&
  (belongsAt(a, c.now, s.edge) || missesPlans(a)) &&
  c.reached(Math.max(s.dialer.dialAt, s.statusAt) + WARY_FOR);

const doubtsAt = (a: Path) => a.missedAt + Math.max(0, REPAIR_TIME - DIAL_ROUND_TRIPS * a.status.roundTrip - GRACE);

export const covers = (now: Duration, paths: Paths, a: Path) =>
  paths.all.some(
    (other) =>
      other.edge !== a.edge &&
      other.grade !== Grade.Down &&
      (other.missedAt === 0 || now < doubtsAt(other)) &&
      other.kbps >= other.ladder[Math.min(Math.max(1, paths.granted(now).grant.rung), other.ladder.length - 1)] &&
      (!other.jammed || other.status.overloaded),
  );

export function hearStandby(a: Path, s: Leg, now: Duration, m: FromLink): void {
  if (m.type === "welcome") s.welcome(now, m);
  if (m.type === "cameras") s.cameras = m;
  if (m.type === "latest") s.latest = m.statement;
  if (m.type !== "status") return;
  s.hearStatus(now, m);
  if (s.scouts && m.statements.length > 0) s.statements = m.statements;
  a.hearPlacement(s, missesPlans(a));
}

export function miss(c: Clock, paths: Paths, late: Path, owed: number): void {
  const there = paths.all.filter((a) => a.edge === late.edge);
  const lives = there.some(
    (a) => c.now < a.heard + 2 * a.status.roundTrip + GRACE || (a.dialer.redialled && c.now < a.resetAt + STORM_TIME),
  );
  const busy = late.status.overloaded || paths.backoff.at(c.now) > 0;
  if (!late.shared || busy || late.status.granted.grant.waiting || lives) return;
  for (const a of there) {
    if (a.connected && !a.missedAt) [a.missedAt, a.repairedAt] = [Math.min(c.now, late.quietUntil), owed + REPAIR_TIME];
  }
  paths.grade(c, true);
  c.reached(c.now + 1e6);
}

export const unknownEdge = ({ all, config: { edges: known } }: Paths) =>
  all.some(({ placement: p }) => p && !(known.includes(p.edge) && known.includes(p.backup)));

export class Steerer {
  constructor(
    private readonly c: Clock,
    private readonly paths: Paths,
  ) {}

  steer(a: Path, watching: boolean, inHand: Duration): void {
    const { c, paths } = this;
    if (!a.wanted && a.grade === Grade.Down)
      a.canWait = Math.min(Math.max(inHand - SILENT_AFTER, 0), (UNHURRIED * 3) / 2);
    else if (!a.wanted || inHand === 0) a.canWait = 0;
    let failing = a.connected
      ? a.probe !== undefined || (watching && c.reached(a.silentAt))
      : a.dialer.failed || c.reached(a.dialer.dialAt + ANSWER_WITHIN);
    const missed = a.missedAt !== 0 && paths.best !== Grade.Good && c.reached(doubtsAt(a));
    if (missed) a.waryUntil = a.missedAt + WARY_FOR;
    if (failing && paths.backoff.at(c.now) === 0) rejoin(c, paths, a);
    const redials = redial(c, paths, a, watching, () => this.standbyDelay(a, true)!);
    if (scout(c, paths, a, failing)) return;
    const s = a.standby;
    const outlasts = () => missed && c.reached(Math.max(a.hastyAt, a.repairedAt));
    if (s?.connected && missesPlans(a)) a.hearPlacement(s, true);
    const returns = a.dialer.stage === Stage.Handshaking && !c.reached(a.dialer.dialAt + ANSWER_WITHIN);
    if (
      s?.connected &&
      !returns &&
      (failing || (!paths.lagsBehind(s, a) && (s.cameras || !a.cameras) && (prefers(a, c.now, s) || outlasts())))
    ) {
      this.changeOver(a, s);
      paths.grade(c, watching);
      failing = false;
    }
    if (!failing && !missesPlans(a)) a.turn = 0;
    if (failing && paths.best === Grade.Down) this.widen(a);
    const news = (stranded(a) && !a.wasStranded) || (hearsPlans(a) && !a.heardPlans);
    if (news && a.standby?.dialer.stage === Stage.Idle) [a.standby, a.turn] = [undefined, 0];
    else if (news && stranded(a) && !failing) a.turn = 0;
    [a.wasStranded, a.heardPlans] = [stranded(a), hearsPlans(a)];
    const delay = this.standbyDelay(a, failing);
    if (delay !== undefined && !a.wanted) a.wantedAt = c.now;
    a.wanted = delay !== undefined;
    const wait = (delay ?? 0) + a.dialer.spread(paths.backoff.at(c.now));
    if ((a.wanted && !redials) || a.standby) this.dialStandby(a, failing || (missed && a.missedAt !== 0), wait);
  }

  private widen(a: Path): void {
    const [{ c }, s, others] = [this, a.standby, this.otherEdges(a)];
    if (!s?.dialer.awaitsEdge || others.length < 2 || a.probe || a.status.overloaded || isQueued(a)) return;
    if (!c.reached(Math.max(a.widensAt, s.dialer.dialAt + ANSWER_WITHIN + 2 * this.paths.backoff.at(c.now)))) return;
    const next = others[(others.indexOf(s.edge) + 1) % others.length];
    this.paths.hangUp(a);
    Object.assign(a, s);
    [a.outdated, a.widensAt] = [true, c.now + GREET_WITHIN];
    [a.standby, a.turn] = [new Leg(next, 0, a.dialer.another()), this.otherEdges(a).indexOf(next)];
  }

  private standbyDelay(a: Path, failing: boolean): Duration | undefined {
    const [{ c, paths }, sender] = [this, a.placement?.edge ?? a.edge];
    const astray =
      sender !== a.edge &&
      this.paths.config.edges.includes(sender) &&
      (sender !== a.shunned || c.reached(a.shunnedUntil));
    if (failing && covers(c.now, paths, a)) return a.dialer.within(3 * UNHURRIED);
    if ((failing || astray) && paths.best === Grade.Good) return a.dialer.spread(REDIAL_PAUSE);
    if (failing || astray || !c.reached(a.waryUntil)) return a.dialer.within(a.canWait);
    if (a.placement?.moving && sender === a.edge && paths.config.edges.includes(a.placement.backup))
      return a.dialer.within((UNHURRIED * 3) / 4);
    if (stranded(a)) return a.dialer.spread(paths.best === Grade.Good ? UNHURRIED : REDIAL_PAUSE);
    const looks = () =>
      a === paths.all.find(({ connected }) => connected) &&
      (!paths.all.some((other) => other.edge !== a.edge && missesPlans(other)) ||
        !a.placement ||
        c.reached(a.placement.born + 2 * GRANT_LIFE));
    return missesPlans(a) && (paths.all.some(hearsPlans) || looks()) ? a.dialer.spread(UNHURRIED) : undefined;
  }

  private dialStandby(a: Path, failing: boolean, delay: Duration): void {
    const [{ c, paths }, { link }, others] = [this, a, this.otherEdges(a)];
    const wanted = a.wanted && others.length > 0;
    const seeks = missesPlans(a) && (!a.placement || c.now >= a.placement.born + GRANT_LIFE);
    if (a.standby && (!wanted || (!failing && !seeks && a.standby.edge !== others[0]))) paths.dropStandby(a);
    if (wanted && !a.standby && c.reached(a.wantedAt + delay)) {
      a.standby = new Leg(others[0], 0, a.dialer.another());
      if (failing) a.standby.dialer.hurry(a.heard + HANG_UP_AFTER);
    }
    const s = a.standby;
    if (!s) return;
    const { dialer } = s;
    const passedOver = stranded(a) && s.connected && a.turn < others.length;
    if (seeks && !failing && s.statusAt !== 0 && (missesPlans(s) || stranded(s) || passedOver)) {
      dialer.lost(c.now, a.turn >= others.length ? WARY_FOR : Math.max(REDIAL_PAUSE, paths.backoff.at(c.now)));
      paths.hangups.push({ link, edge: s.edge });
    }
    if (failing && dialer.stage === Stage.Idle)
      dialer.dialAt = Math.min(dialer.dialAt, c.now + dialer.spread(REDIAL_PAUSE));
    else if (!seeks && dialer.stage === Stage.Idle)
      dialer.dialAt = Math.min(dialer.dialAt, c.now + dialer.spread(UNHURRIED));
    const queued = !failing && dialer.stage === Stage.Connecting && !c.reached(dialer.dialAt + 4 * a.status.roundTrip);
    if (!queued && paths.backoff.giveUp(c, dialer, awaitsInVain(c, a, s))) {
      paths.hangups.push({ link, edge: s.edge });
      if (!failing) dialer.lost(c.now, UNHURRIED);
    }
    if (!dialer.dial(c, a.dialer)) return;
    if (!failing && !seeks) a.turn = 0;
    s.forgetConnection();
    s.edge = others[a.turn++ % others.length];
    paths.dials.push({ link, edge: s.edge });
  }

  private otherEdges(a: Path): EdgeID[] {
    const [{ now }, own] = [this.c, this.paths.config.edges.indexOf(a.edge)];
    const rank = (edge: EdgeID) =>
      shuns(a, now, edge) ? 3 : belongsAt(a, now, edge) ? 0 : a.placement?.backup === edge ? 1 : 2;
    return [...this.paths.config.edges.slice(own + 1), ...this.paths.config.edges.slice(0, Math.max(own, 0))].sort(
      (x, y) => rank(x) - rank(y),
    );
  }

  changeOver(a: Path, standby: Leg): void {
    const { now } = this.c;
    if (a.missedAt !== 0) a.hastyAt = now + WARY_FOR;
    if (a.probe) this.paths.fetcher().disown(a);
    this.paths.hangUp(a);
    if (a.probe) [a.shunned, a.shunnedUntil, a.probe] = [a.edge, now + SHUN_FOR, undefined];
    Object.assign(a, standby);
    [a.standby, a.wanted, a.benchedUntil, a.waryUntil, a.heard, a.outdated] = [undefined, false, 0, 0, now, true];
    a.forgetViewing();
    a.hearPlacement(a);
  }
}
