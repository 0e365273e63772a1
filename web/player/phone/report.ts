// Reports to the controller, through each link in turn, as in report.go.
import {
  Grade,
  MAX_PATHS,
  MOST_QUIET,
  NEEDED_WITHIN,
  Phase,
  REPORT_WITHIN,
  RESTING_REPORT,
  type Report,
  SLOT,
  Speed,
} from "../generated";
import { type Duration, MILLISECOND, type Rung, div } from "../plan";
import { sealed } from "../seal";
import type { Clock } from "./clock";
import type { Path } from "./paths/path";
import type { Paths } from "./paths/set";
import type { Viewing } from "./viewing";

export class Reporter {
  /** All the stalls that are over. */
  waited: Duration = 0;
  private told: Duration = 0;
  private sentAt: Duration = 0;
  private turn = 0;
  private inPlan = false;
  private speed = Speed.FullSpeed;
  private admitted = false;
  private seated = 0;
  private held: Rung = 0;
  private top: Rung = 0;
  calm = 0;

  constructor(
    private readonly ticket: string,
    private readonly zeroMs: number,
  ) {}

  /** Has an idle report sent again, since the last may have gone into a dead connection. */
  welcomed(): void {
    this.inPlan = this.turn > 0;
  }

  /** Finds whether the phone is still calm. */
  note(now: Duration, paths: Paths, v: Viewing, top: Rung): void {
    const news = !this.admitted || this.top !== top || this.held !== paths.granted(now).grant.rung;
    const near = paths.liveDelay() <= NEEDED_WITHIN || v.inHand(now) < MOST_QUIET;
    if (news || near || paths.all.some((a) => a.grade !== Grade.Good)) this.calm = 0;
  }

  /** The path that is to take a report now, if any. */
  carrier(c: Clock, paths: Paths, wants: boolean, speed: Speed): Path | undefined {
    if (!wants && !this.inPlan) return undefined;
    const [{ all, best }, resting] = [paths, paths.resting()];
    const within = this.calm > 1 || resting || paths.sole(c.now) ? RESTING_REPORT : REPORT_WITHIN;
    const inTurn = all
      .map((_, i) => all[(this.turn + 1 + i) % all.length])
      .filter((a) => a.connected && (a.rests || (!resting && a.grade <= best)));
    const ridesFrom = this.sentAt + within - REPORT_WITHIN + SLOT / 2;
    const writing = inTurn.find((a) => a.subscribes && (speed !== this.speed || c.now >= ridesFrom));
    return (
      writing ??
      (wants !== this.inPlan ||
      speed !== this.speed ||
      (c.reached(this.sentAt + REPORT_WITHIN) && c.reached(this.sentAt + within))
        ? inTurn[0]
        : undefined)
    );
  }

  report(c: Clock, wants: boolean, paths: Paths, v: Viewing, top: Rung): Report {
    const [{ plan, grant }, waited] = [paths.granted(c.now), this.waited + v.stalled(c.now)];
    this.seated = v.inHand(c.now) > 0 && !paths.planned() ? this.seated + 1 : 0;
    this.admitted = wants && (this.admitted || this.seated > MAX_PATHS || (plan.epoch !== 0 && !grant.waiting));
    const report = {
      phase: this.admitted ? Phase.Playing : wants ? Phase.Starting : Phase.Idle,
      maxRung: top,
      speed: v.plannedSpeed,
      held: grant.rung,
      bufferMs: div(v.inHand(c.now), MILLISECOND),
      waitedMs: div(Math.max(0, waited - this.told), MILLISECOND),
      paths: paths.describe(),
    };
    [this.sentAt, this.turn, this.inPlan, this.speed, this.told] = [c.now, this.turn + 1, wants, report.speed, waited];
    [this.held, this.top, this.calm] = [grant.rung, top, this.calm + 1];
    c.reached(c.now + REPORT_WITHIN);
    return { type: "report", stamp: c.now, report: sealed(report, this.ticket, this.zeroMs + div(c.now, MILLISECOND)) };
  }
}
