// The links in reach to which a phone holds no path, as in spares.go.
import { ANSWER_TIME, Grade, HEAL_TIME, MAX_PATHS, PROVEN_BYTES } from "../../generated";
import { Joiner } from "../../joiner";
import { type Duration, type Kbps, bytesIn, ceiling, div } from "../../plan";
import type { Clock } from "../clock";
import type { Path, Reach } from "./path";
import type { Paths } from "./set";

interface Spare extends Reach {
  last: Kbps;
  once: Kbps;
  healsAt: Duration;
}

const shown = (a: Path) => a.proven || a.kbps !== ceiling(a.signalKbps, 0);
const onTrial = (a: Path) => a.assumed > 0 && a.signalKbps === 0 && !shown(a);
const carries = (a: Path) => (a.grade === Grade.Down && !a.rests ? 0 : Math.max(a.high, a.kbps));
const weakestOf = (paths: Paths) => paths.used.reduce((a, b) => (carries(b) < carries(a) ? b : a));

function offers(a: Path): Kbps {
  const { feed, lacks, resting } = a.status;
  return feed.take === 0 || lacks || resting || a.probe || a.brought < a.toBring ? 0 : a.kbps;
}

export class Spares {
  private all: Spare[] = [];
  private tryAt: Duration = 0;

  /** Returns the links to hold, and keeps the others. */
  sort(now: Duration, reach: Reach[], paths: Paths): Reach[] {
    const [hold, before] = [[] as Reach[], this.all];
    let free = MAX_PATHS - reach.filter(({ link }) => paths.to(link)).length;
    [this.all, this.tryAt] = [[], now + ANSWER_TIME];
    for (const r of reach) {
      const known = before.find(({ link, signalKbps }) => link === r.link && signalKbps === r.signalKbps);
      if (paths.to(r.link) || free-- > 0) hold.push(r);
      else this.all.push(known ?? { ...r, last: 0, once: 0, healsAt: 0 });
    }
    return hold;
  }

  /** Dials the best spare, if that is worth it. */
  begin(now: Duration, paths: Paths, wanted: Kbps): void {
    if (this.all.length === 0 || now < this.tryAt) return;
    let sum = 0;
    for (const a of paths.all) {
      if (shown(a)) a.once = Math.max(a.once, a.kbps);
      sum += onTrial(a) ? Math.min(carries(a), a.assumed) : carries(a);
    }
    if (sum >= wanted || paths.all.some((a) => a.status.overloaded)) return;
    const promise = (s: Spare) => (now < s.healsAt ? s.last : ceiling(s.signalKbps, s.once));
    const least = carries(weakestOf(paths));
    const best = this.all.reduce((a, b) => (promise(b) > promise(a) ? b : a));
    if (promise(best) < Math.max(1, 2 * least)) return;
    [this.all, this.tryAt] = [this.all.filter((other) => other !== best), now + ANSWER_TIME];
    const a = paths.add(best);
    [a.once, a.assumed] = [best.once, Math.max(div((paths.ladder()[0] ?? 0) * 9, 8), 2 * least)];
    const fellShort = best.healsAt !== 0 && promise(best) > 2 * best.last;
    if (least > 0 && (fellShort || paths.used.some(onTrial))) {
      [a.probe, a.probeAt] = [new Joiner(), Infinity];
      a.toBring = Math.min(PROVEN_BYTES / 2 + bytesIn(2 * least, ANSWER_TIME / 2), 2 * PROVEN_BYTES);
    }
  }

  /** Returns the path that has become a spare, if the candidate has won or its time is up. */
  settle(c: Clock, paths: Paths, candidate: Path): Path | undefined {
    const weakest = weakestOf(paths);
    const due = this.tryAt + (candidate.dialer.far ? ANSWER_TIME : 0);
    if (offers(candidate) <= carries(weakest)) return c.reached(due) ? this.giveUp(c.now, paths, candidate) : undefined;
    [candidate.outdated, this.tryAt] = [true, c.now];
    return this.giveUp(c.now, paths, weakest);
  }

  giveUp(now: Duration, paths: Paths, a: Path): Path {
    paths.all = paths.all.filter((other) => other !== a);
    this.all.push({
      link: a.link,
      signalKbps: a.signalKbps,
      shared: a.shared,
      last: carries(a),
      once: a.once,
      healsAt: now + HEAL_TIME,
    });
    return a;
  }
}
