// The choice of rung, as in rung.go.
import {
  ALL_SLICES,
  Grade,
  LEAVE_AFTER,
  MAX_RUNGS,
  NO_CEILING,
  PARTS,
  PART_TIME,
  RESCUE_LEAD,
  SETTLE_TIME,
  SLICES_PER_PART,
} from "../generated";
import type { Header } from "../header";
import { type Slices, size, without } from "../media";
import { type Duration, type Grant, type Kbps, type Rung, SECOND, bytesIn, div, shareOn, timeFor } from "../plan";
import type { Path, Paths } from "./paths";
import { Segment } from "./segment";
import type { Viewing } from "./viewing";

/** A link's ceiling is in hundredths of a rung. */
const ONE_RUNG = NO_CEILING / MAX_RUNGS;
const START_WITHIN = 40e6;

export class Chooser {
  readonly sizes = new Sizes();
  private settledAt: Duration = 0;

  constructor(
    private readonly rungs: number,
    private readonly seed: number,
  ) {}

  disturb(now: Duration): void {
    this.settledAt = now + SETTLE_TIME;
  }

  top(): Rung {
    return Math.max(1, Math.min(this.sizes.ladder.length, this.rungs || MAX_RUNGS)) - 1;
  }

  choose(now: Duration, paths: Paths, v: Viewing, aim: Duration): Rung {
    if (!paths.planned()) return 0;
    const [{ grant }, inHand] = [paths.granted(now), v.inHand(now)];
    let [rung, floor] = [Math.min(grant.rung, this.top(), this.ceiling(now, paths, grant)), 0];
    if (now >= this.settledAt && v.stalls + v.stalled(now) < LEAVE_AFTER) {
      floor = Math.min(grant.base, grant.rung, this.top()) - 1;
    } else if (inHand === 0) {
      while (rung > 0 && timeFor(paths.reach(), this.sizes.of(rung, 0, ALL_SLICES)) > START_WITHIN) rung--;
    } else if (inHand < div(aim, 3)) {
      rung--;
    }
    return Math.max(rung, floor, 0);
  }

  private ceiling(now: Duration, paths: Paths, grant: Grant): Rung {
    let [sum, shares] = [0, 0];
    const carries = (a: Path) => bytesIn(a.kbps, PART_TIME) > this.sizes.nominal(grant.rung);
    const roomy = paths.all.some((a) => a.grade === Grade.Good && a.status.ceiling === NO_CEILING && carries(a));
    for (const a of paths.all) {
      let ceiling = Math.min(a.status.ceiling, ONE_RUNG * grant.rung);
      if (a.grade === Grade.Down) ceiling = ONE_RUNG * (roomy ? grant.rung : Math.max(0, grant.rung - 2));
      [sum, shares] = [sum + shareOn(grant, a.link) * ceiling, shares + shareOn(grant, a.link)];
    }
    return div(div(sum, Math.max(shares, 1)) + ((this.seed + div(now, SECOND)) % ONE_RUNG), ONE_RUNG);
  }

  prefers(fresh: Segment, s: Segment, lead: Duration, paths: Paths): boolean {
    if (fresh.rung >= s.rung) return false;
    if (!s.parts[0].whole && !paths.planned()) return true;
    const lacking = (s: Segment, parts = PARTS) => this.sizes.lacking(s, parts);
    const needs = (s: Segment) =>
      Math.max(...s.parts.map((_, i) => timeFor(div(paths.reach(), 2), lacking(s, i + 1)) - i * PART_TIME));
    return lacking(fresh) < lacking(s) && needs(fresh) <= Math.max(lead - RESCUE_LEAD, needs(s));
  }
}

/** Foretells the length of parts from the last ones. */
export class Sizes {
  ladder: Kbps[] = [];
  private keyPercent = 200;
  private otherPercent = 90;

  learn({ bytes, rung, index }: Header): void {
    const percent = div(bytes * 100, Math.max(this.nominal(rung), 1));
    if (index === 0) this.keyPercent = percent;
    else this.otherPercent = div(this.otherPercent + percent, 2);
  }

  of(rung: Rung, index: number, some: Slices): number {
    return div(
      div(this.nominal(rung) * (index === 0 ? this.keyPercent : this.otherPercent), 100) * size(some),
      SLICES_PER_PART,
    );
  }

  lacking({ rung, parts }: Segment, first: number): number {
    return parts
      .slice(0, first)
      .reduce((bytes, part, i) => bytes + this.of(rung, i, without(ALL_SLICES, part.have)), 0);
  }

  nominal(rung: Rung): number {
    return bytesIn(this.ladder[Math.min(rung, this.ladder.length - 1)] ?? 0, PART_TIME);
  }
}
