// Gathers what the choice of rung needs, as in rung.go.
import {
  GRANT_LIFE,
  Grade,
  IN_GOOD_TIME,
  MAX_RUNGS,
  MOST_BUFFER,
  NO_CEILING,
  REPAIR_TIME,
  SETTLE_TIME,
  START_WITHIN,
} from "../generated";
import { type Tracks, below } from "../media";
import { type Duration, type Grant, type Kbps, type Rung, div, shareOn } from "../plan";
import { chooseRung } from "./abr/abr";
import { Segment } from "./fetch/segment";
import { ONE_RUNG } from "./paths/path";
import type { Paths } from "./paths/set";
import type { Aim } from "./playout/aim";
import type { Viewing } from "./viewing";

export class Chooser {
  /** How many share the grant. */
  angles = 1;
  private settledAt: Duration = 0;

  constructor(
    private readonly rungs: number,
    private readonly seed: number,
    private readonly paths: Paths,
    private readonly aim: Aim,
  ) {}

  disturb(now: Duration): void {
    this.settledAt = Math.max(this.settledAt, now + SETTLE_TIME);
  }

  top(ladder: Kbps[]): Rung {
    return Math.max(1, Math.min(ladder.length, this.rungs || MAX_RUNGS)) - 1;
  }

  /** The highest rung that all the angles can have within one, or else the lowest. */
  private each(ladder: Kbps[], all: Rung): Rung {
    let rung = all;
    while (rung > 0 && ladder[rung] * this.angles > ladder[all]) rung--;
    return Math.min(rung, this.top(ladder));
  }

  /** The lowest rung within which each angle can have some one, or else the highest. */
  private all(ladder: Kbps[], each: Rung): Rung {
    let rung = each;
    while (rung < ladder.length - 1 && ladder[rung] < ladder[each] * this.angles) rung++;
    return rung;
  }

  missing(v: Viewing, seq: number): Tracks {
    return this.paths.all
      .flatMap(({ status, grade }) => (status.viewing === v.number && grade !== Grade.Down ? status.missing : []))
      .reduce((all, m) => all | (m.seq === seq ? m.rungs : 0), 0);
  }

  usable(v: Viewing): Rung {
    const [ladder, next] = [this.paths.ladder(), v.nextSeq + v.segments.length];
    return this.all(ladder, below(this.missing(v, next) | this.missing(v, next - 1), this.top(ladder)));
  }

  leaveMissing(now: Duration, v: Viewing): void {
    v.segments.forEach(({ rung, parts }, i) => {
      if (v.start(i) < v.next || parts.at(-1)!.whole || below(this.missing(v, v.nextSeq + i), rung) === rung) return;
      v.set(i, this.choose(now, v, i, true));
      this.paths.outdate();
    });
  }

  reconsider(now: Duration, v: Viewing, late: boolean): void {
    if (!late && (v.inHand(now) >= div(2 * this.aim.at(now), 3) || this.paths.best === Grade.Down)) return;
    v.segments.forEach(({ rung }, i) => {
      if (v.start(i) < v.next || rung === 0) return;
      const fresh = this.choose(now, v, i, late);
      if (fresh.rung >= rung) return;
      v.set(i, fresh);
      this.paths.outdate();
    });
  }

  choose(now: Duration, v: Viewing, i: number, late: boolean): Segment {
    const { paths } = this;
    const [granted, ladder] = [paths.granted(now).grant, paths.ladder()];
    if (ladder.length === 0) return new Segment({ rung: 0, bitrate: 0, requested: now }, v.weight, v.feed.cadence);
    const grant = { ...granted, rung: Math.min(granted.rung, this.all(ladder, this.top(ladder))) };
    for (const { grade, status } of paths.all) {
      const { plan, born, grant: told } = status.granted;
      if (grade !== Grade.Down && plan.epoch !== 0 && now < born + GRANT_LIFE)
        grant.rung = Math.min(grant.rung, told.rung);
    }
    const [planned, settled, begun] = [paths.planned(), now >= this.settledAt, v.segments.at(i)];
    const floor = Math.max(0, Math.min(granted.base, granted.rung) - (granted.tight ? 0 : 1));
    const goesOn = begun && (planned || begun.parts[0].whole) && begun.rung < ladder.length;
    const chosen = chooseRung({
      ladder,
      cadence: v.feed.cadence,
      weight: v.weight,
      speed: v.speed,
      room: planned ? this.each(ladder, Math.min(grant.rung, this.ceiling(now, paths, grant, ladder[grant.rung]))) : 0,
      floor: planned && settled ? this.each(ladder, Math.min(floor, grant.rung)) : 0,
      settled,
      tight: grant.tight,
      paths: paths.reach(),
      peak: paths.peak(),
      granted: div(Math.ceil(ladder[grant.rung] / 2 ** v.speed), this.angles),
      sure: paths.dependable(grant, (rate) => v.weight.of(rate)),
      most: paths.most(now, (bitrate) => v.needs(bitrate)),
      left: paths.left(now, v.plays(now, v.start(i)) - now > IN_GOOD_TIME, grant, (rate) => v.weight.of(rate)),
      burst: paths.bring(START_WITHIN),
      inHand: v.inHand(now),
      aim: this.aim.at(now),
      extra: this.aim.extra(now),
      stalled: v.stalls + v.stalled(now),
      lead: v.plays(now, v.start(i)) - now,
      skip: v.lead,
      parts: v.kept(i),
      late,
      rescued: v.rescued,
      slack: Math.max(0, ...paths.all.map((a) => a.status.slack)),
      pressed: !planned || paths.all.some((a) => v.inHand(now) <= REPAIR_TIME + 10 * a.status.roundTrip),
      begun: goesOn ? { rung: begun.rung, have: begun.parts.map(({ have }) => have) } : undefined,
    });
    const rung = below(this.missing(v, v.nextSeq + i), chosen);
    return new Segment({ rung, bitrate: ladder[rung], requested: now }, v.weight, v.feed.cadence);
  }

  private ceiling(now: Duration, paths: Paths, grant: Grant, bitrate: Kbps): Rung {
    let [sum, shares] = [0, 0];
    const roomy = paths.all.some((a) => a.grade === Grade.Good && a.status.ceiling === NO_CEILING && a.kbps > bitrate);
    for (const a of paths.all) {
      let ceiling = Math.min(a.status.ceiling, ONE_RUNG * grant.rung);
      if (a.grade === Grade.Down) ceiling = ONE_RUNG * (roomy ? grant.rung : Math.max(0, grant.rung - 2));
      [sum, shares] = [sum + shareOn(grant, a.crosses) * ceiling, shares + shareOn(grant, a.crosses)];
    }
    return div(div(sum, Math.max(shares, 1)) + ((this.seed + div(now, MOST_BUFFER)) % ONE_RUNG), ONE_RUNG);
  }
}
