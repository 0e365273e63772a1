// Keeps a phone's connections, as in paths.go.
import { type Cameras, Grade, REDIAL_PAUSE, REJECTED_PAUSE, Stage, UNHURRIED } from "../../generated";
import { parseID } from "../../media";
import type { Duration } from "../../plan";
import type { FromLink } from "../../proto";
import type { Clock } from "../clock";
import { Steerer, covers, hearStandby } from "./edges";
import type { Route } from "./leg";
import type { Path, Reach } from "./path";
import { worthRedial } from "./redial";
import { Paths } from "./set";

export class Connections extends Paths {
  /** A page reaches fewer links than a plan can use, so it has no spares. */
  move(reach: Reach[]): void {
    for (const left of this.replace(reach)) this.leave(left);
  }

  tap(now: Duration, name: string, wasWatching: boolean): void {
    this.watchedID = parseID(name);
    for (const a of this.all) {
      a.forgetViewing();
      a.searchAt = a.edgesAsked = 0;
      [a.outdated, a.checkAt, a.greeted] = [true, 0, false];
      if (!wasWatching) a.heard = now;
    }
  }

  /** Returns the path, unless the route is a standby or has been left. */
  greet(now: Duration, { link, edge }: Route): Path | undefined {
    const a = this.to(link);
    const leg = a?.legTo(edge);
    if (leg) leg.heard = now;
    return leg === a ? a : undefined;
  }

  /** Returns the path, if the message is also for the rest of the phone. */
  hear(now: Duration, { link, edge }: Route, m: FromLink, viewing: number): Path | undefined {
    const a = this.to(link);
    const dialer = a?.legTo(edge)?.dialer;
    if (m.type === "welcome" && dialer?.awaitsEdge) this.backoff.note(now, dialer);
    if (a?.standby?.edge === edge) return void hearStandby(a, a.standby, now, m);
    return a?.edge === edge && a.hear(now, m, viewing) ? a : undefined;
  }

  dial(c: Clock, watching: boolean, overslept: Duration): void {
    for (const a of this.all) {
      a.heard = Math.min(c.now, a.heard + overslept);
      const dead = watching && a.connected && c.reached(a.hangUpAt + 2 * this.backoff.at(c.now));
      if (this.backoff.giveUp(c, a.dialer, dead)) this.hangUp(a);
      if (a.dialer.dial(c, a.standby?.dialer)) this.dials.push(a.route);
    }
  }

  /** The judge says whether a statement that is newer is genuine, and nothing if none is newer. */
  scouted(c: Clock, judge: (a: Path, has: Cameras["takes"][0], shown: Uint8Array[]) => boolean | undefined): void {
    for (const a of this.all) {
      const s = a.standby;
      if (!s?.scouts || s.statements.length === 0 || !this.cutOffAt(a) || !this.lagsBehind(a, s)) continue;
      const genuine = judge(a, this.cutOffAt(a)!, s.statements);
      s.statements = [];
      if (genuine && s.connected) new Steerer(c, this).changeOver(a, s);
      else if (genuine !== undefined) this.dropStandby(a);
    }
  }

  steer(c: Clock, watching: boolean, inHand: Duration): void {
    this.grade(c, watching);
    for (const a of this.all) if (a.shared) new Steerer(c, this).steer(a, watching, inHand);
    const granted = this.granted(c.now);
    if (granted.plan.epoch !== 0) this.lastGrant = granted;
  }

  accepted({ link, edge }: Route): void {
    const dialer = this.to(link)?.legTo(edge)?.dialer;
    if (dialer?.stage === Stage.Connecting) dialer.stage = Stage.Handshaking;
  }

  lost(now: Duration, { link, edge }: Route, rejected: boolean): void {
    const a = this.to(link);
    const leg = a?.legTo(edge);
    if (!a || !leg || leg.dialer.stage === Stage.Idle) return;
    const canWait = leg === a ? a.shared && covers(now, this, a) : a.grade !== Grade.Down && a.missedAt === 0;
    const reset = leg === a && !rejected && worthRedial(now, a);
    const pause = rejected ? REJECTED_PAUSE : canWait ? UNHURRIED : REDIAL_PAUSE;
    leg.dialer.lost(now, Math.max(pause, this.backoff.at(now)));
    if (reset) [a.dialer.redials, a.resetAt, a.dialer.dialAt] = [true, now, Infinity];
    if (leg === a) this.disconnected(a);
  }

  private leave(a: Path): void {
    this.hangUp(a);
    this.dropStandby(a);
  }
}
