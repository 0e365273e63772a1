// Asks a second path for a part that is late, as in rescue.go.
import {
  ALL_SLICES,
  GRACE,
  Grade,
  MAIN_QUIET,
  MOST_QUIET,
  RESCUE_LEAD,
  SILENT_AFTER,
  SLOT,
  STRAYED,
} from "../../generated";
import { type Position, type Slices, union, without } from "../../media";
import { type Duration, MILLISECOND, div, shareOn, timeFor } from "../../plan";
import type { Clock } from "../clock";
import { filmedAt } from "../feed";
import { miss } from "../paths/edges";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";
import type { PartBuffer } from "./buffer";
import type { Fetch, Segment } from "./segment";

/** The first part that one path alone owes slices of. */
interface Debt {
  part: Fetch;
  segment: Segment;
  at: Position;
  slices: Slices;
  overdue: Duration;
}

export class Rescuer {
  constructor(
    private readonly clock: Clock,
    private readonly v: PartBuffer,
    private readonly paths: Paths,
  ) {}

  /** Tells whether any path was late. */
  rescue(): boolean {
    const { clock, v, paths } = this;
    let late = false;
    for (const a of paths.all) {
      const d = this.debtOf(a);
      const refuses =
        a.connected &&
        v.pending().some(({ at, segment, part }) => part.owed[a.slot] !== 0 && !a.serves(segment.rung, v.indexAt(at)));
      if (refuses || a.probe || (a.grade === Grade.Down && a.connected && paths.best < Grade.Down)) {
        v.withdraw(a, 0);
        continue;
      }
      if (!d || clock.now < d.overdue) continue;
      const lead = v.plays(clock.now, d.at) - clock.now;
      let busy = a.status.overloaded
        ? clock.now < a.heard + MAIN_QUIET || a.swamped
        : a.status.slack < lead + RESCUE_LEAD / 2 && clock.now < a.heard + MOST_QUIET;
      let owed = a.quietUntil;
      if (a.status.viewing !== v.number)
        owed = Math.min(owed, clock.now, Math.max(d.part.dealt, a.heard) + a.status.roundTrip + GRACE);
      else if (!busy && d.at < a.status.feed.end) owed = Math.min(owed, clock.now);
      if (owed <= clock.now) miss(clock, paths, a, owed);
      const stalled = v.started && a.status.planned && !a.status.overloaded ? clock.now - v.due : 0;
      if (stalled > 0 && a.status.slack + stalled > RESCUE_LEAD / 2) busy = false;
      const helper = this.helperFor(a, d, lead, busy);
      if (helper) {
        [d.part.owed[helper.slot], helper.outdated] = [union(d.part.owed[helper.slot], d.slices), true];
        v.withdraw(a, d.at + 1);
        v.rescued = true;
      } else {
        d.part.dealt = clock.now;
      }
      late = true;
      if (helper || (!busy && d.at < a.status.feed.end && !a.status.lacks)) {
        a.benchedUntil = clock.now + SLOT;
        paths.grade(clock, true);
      }
    }
    return late;
  }

  watch(): void {
    const { clock } = this;
    for (const a of this.paths.all) {
      const d = this.debtOf(a);
      if (!d) continue;
      clock.reached(Math.max(clock.now + MILLISECOND, d.overdue));
      a.owes(clock, d.part.dealt, this.v.plays(clock.now, d.at));
    }
  }

  private overdue(a: Path): Duration {
    return this.debtOf(a)?.overdue ?? Infinity;
  }

  private debtOf(a: Path): Debt | undefined {
    const { v } = this;
    for (const { at, segment, part } of v.pending()) {
      const slices = without(part.owed[a.slot], part.owedExcept(a.slot));
      if (slices === 0) continue;
      const [reach, plays] = [this.paths.reach(), v.plays(this.clock.now, at)];
      const since = Math.max(
        part.dealt,
        v.lead > 0 ? a.pieceAt : -Infinity,
        Math.min(filmedAt(v.feed, at + 1), v.due + (at - v.next) * v.usualTime),
      );
      const needs = 2 * (a.status.roundTrip + timeFor(reach, segment.bytes(at, ALL_SLICES))) + GRACE;
      const lead = RESCUE_LEAD + timeFor(Math.max(reach - a.kbps, div(a.kbps, 4)), segment.bytes(at, slices));
      const overdue = Math.max(since + Math.min(needs, SILENT_AFTER), plays - Math.min(div(plays - since, 3), lead));
      return { part, segment, at, slices, overdue };
    }
  }

  private wouldGain(helper: Path, late: Path, d: Debt, lead: Duration): boolean {
    if (this.clock.now > late.pieceAt + MOST_QUIET) return true;
    const bytes = d.segment.bytes(d.at, d.slices);
    const ahead = this.v
      .pending()
      .reduce((sum, { at, segment, part }) => sum + (at <= d.at ? segment.bytes(at, part.owed[helper.slot]) : 0), 0);
    const quiet = this.clock.now - Math.min(late.pieceAt, this.v.due);
    return (
      timeFor(Math.max(helper.kbps, helper.signalKbps), ahead + bytes) <=
      Math.max(lead, timeFor(late.kbps, bytes) + quiet)
    );
  }

  private helperFor(late: Path, d: Debt, lead: Duration, busy: boolean): Path | undefined {
    const { now } = this.clock;
    const { grant } = this.paths.granted(now);
    const sooner = ({ status }: Path) =>
      status.slack >= lead && (!busy || (!status.overloaded && status.slack >= late.status.slack + RESCUE_LEAD / 2));
    const entitled = (a: Path) =>
      shareOn(grant, a.crosses) > STRAYED * shareOn(grant, late.crosses) &&
      !a.status.overloaded &&
      (this.debtOf(a)?.at ?? Infinity) > d.at;
    return this.paths.all
      .filter((a) => sooner(a) || entitled(a))
      .filter(
        (a) =>
          a !== late &&
          a.grade !== Grade.Down &&
          a.missedAt === 0 &&
          a.serves(d.segment.rung, this.v.indexAt(d.at)) &&
          this.overdue(a) > now &&
          this.wouldGain(a, late, d, lead),
      )
      .sort((a, b) => a.grade - b.grade || b.kbps - a.kbps)[0];
  }
}
