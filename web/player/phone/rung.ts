// The choice of rung, as in rung.go.
import {
  GRANT_LIFE,
  Grade,
  LEAVE_AFTER,
  MAX_RUNGS,
  MOST_BUFFER,
  NO_CEILING,
  PART_TIME,
  REPAIR_TIME,
  RESCUE_LEAD,
  SEGMENT_TIME,
  SETTLE_TIME,
  START_WITHIN,
} from "../generated";
import { type Duration, type Grant, type Kbps, type Rung, bytesIn, div, shareOn, timeFor } from "../plan";
import { ONE_RUNG, type Paths } from "./paths";
import { firstBytes } from "./seek";
import { Segment } from "./segment";
import type { Viewing } from "./viewing";

export class Chooser {
  private settledAt: Duration = 0;

  constructor(
    private readonly rungs: number,
    private readonly seed: number,
  ) {}

  disturb(now: Duration): void {
    this.settledAt = Math.max(this.settledAt, now + SETTLE_TIME);
  }

  top(ladder: Kbps[]): Rung {
    return Math.max(1, Math.min(ladder.length, this.rungs || MAX_RUNGS)) - 1;
  }

  choose(now: Duration, paths: Paths, v: Viewing, aim: Duration): Segment {
    const [granted, ladder, inHand] = [paths.granted(now).grant, paths.ladder(), v.inHand(now)];
    if (ladder.length === 0) return new Segment({ rung: 0, bitrate: 0, requested: now }, v.weight);
    const grant = { ...granted, rung: Math.min(granted.rung, this.top(ladder)) };
    for (const { grade, status } of paths.all) {
      const { plan, born, grant: told } = status.granted;
      if (grade !== Grade.Down && plan.epoch !== 0 && now < born + GRANT_LIFE)
        grant.rung = Math.min(grant.rung, told.rung);
    }
    let rung = Math.min(grant.rung, this.ceiling(now, paths, grant, ladder[grant.rung]));
    if (!paths.planned()) {
      rung = 0;
    } else if (now >= this.settledAt) {
      rung = steady(now, paths, v, grant, rung, aim);
    } else if (paths.bring(SEGMENT_TIME) === 0) {
      rung = 0;
    } else if (inHand === 0) {
      while (rung > 0 && firstBytes(v, ladder[rung]) > paths.bring(START_WITHIN)) rung--;
    } else if (inHand < div(aim, 3) || drains(now, paths, v, grant, ladder[rung], aim)) {
      rung = Math.max(0, rung - 1);
    }
    return new Segment({ rung, bitrate: ladder[rung], requested: now }, v.weight);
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

/** The rung of a viewer that has settled, whose links have room for some rung. */
function steady(now: Duration, paths: Paths, v: Viewing, grant: Grant, room: Rung, aim: Duration): Rung {
  const [ladder, inHand] = [paths.ladder(), v.inHand(now)];
  let floor = Math.max(0, Math.min(grant.base, grant.rung) - (grant.tight ? 0 : 1));
  const heavy = v.weight.of(ladder[floor]) > ladder[Math.min(floor + 1, ladder.length - 1)];
  const stalled = v.stalls + v.stalled(now) >= LEAVE_AFTER;
  if (heavy && floor > room && floor === Math.min(grant.base, grant.rung) && inHand < div(3 * aim, 4)) floor--;
  const granted = Math.ceil(ladder[grant.rung] / 2 ** v.speed);
  const share = div(11 * granted, 10);
  const carried = paths.peak() < div(7 * granted, 8) ? div(7 * paths.peak(), 8) : paths.peak();
  for (let least = -PART_TIME; floor > 0; floor--) {
    const needs = v.needs(ladder[floor]);
    const wouldStall = heavy && needs > share && leftAfter(now, v, ladder[floor], share) < least;
    const pathsShort = needs > carried && (stalled || inHand < div(aim, 2));
    if (!pathsShort && !(floor > room && (stalled || wouldStall))) break;
    least = Math.min(2 * PART_TIME, div(aim, 2));
  }
  let rung = Math.max(room, floor);
  while (rung > floor && drains(now, paths, v, grant, ladder[rung], aim)) rung--;
  return rung;
}

function drains(now: Duration, paths: Paths, v: Viewing, grant: Grant, bitrate: Kbps, aim: Duration): boolean {
  return leftAfter(now, v, bitrate, paths.dependable(grant, v.weight)) < div(2 * aim, 3);
}

function leftAfter(now: Duration, v: Viewing, bitrate: Kbps, rate: Kbps): Duration {
  return v.inHand(now) + SEGMENT_TIME - timeFor(Math.max(1, rate), bytesIn(v.needs(bitrate), SEGMENT_TIME));
}

/** Whether a segment that plays after some lead should begin again as a fresh one. */
export function better(fresh: Segment, than: Segment, lead: Duration, inHand: Duration, paths: Paths): boolean {
  if (fresh.rung >= than.rung) return false;
  if (!than.parts[0].whole && !paths.planned()) return true;
  const pressed = paths.all.some((a) => inHand <= REPAIR_TIME + 10 * a.status.roundTrip);
  if (!pressed && paths.planned() && than.parts.some((part) => part.have !== 0)) return false;
  const [then, now] = [than.afresh(fresh.choice), than].map((segment) => segment.lacks(div(paths.reach(), 2)));
  const whole = than.afresh(than.choice).lacks(1).bytes;
  if (inHand > 0 && paths.planned() && whole - now.bytes > now.bytes - then.bytes) return false;
  return then.bytes < now.bytes && then.lead <= Math.max(lead - RESCUE_LEAD, now.lead);
}
