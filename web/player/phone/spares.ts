// The links in reach to which a phone holds no path, as in spares.go.
import { Grade, HEAL_TIME, MAX_PATHS, PROVEN_BYTES, SEGMENT_TIME } from "../generated";
import { type Duration, type Kbps, ceiling, div } from "../plan";
import type { Path, Paths, Reach } from "./paths";

interface Spare extends Reach {
  last: Kbps;
  once: Kbps;
  healsAt: Duration;
}

export class Spares {
  private all: Spare[] = [];
  private tryAt: Duration = 0;

  /** Returns the links to hold, and keeps the others. */
  sort(now: Duration, reach: Reach[], paths: Paths): Reach[] {
    const [hold, before] = [[] as Reach[], this.all];
    let free = MAX_PATHS - reach.filter(({ link }) => paths.to(link)).length;
    [this.all, this.tryAt] = [[], now + SEGMENT_TIME];
    for (const r of reach) {
      const known = before.find(({ link, signalKbps }) => link === r.link && signalKbps === r.signalKbps);
      if (paths.to(r.link) || free-- > 0) hold.push(r);
      else this.all.push(known ?? { ...r, last: 0, once: 0, healsAt: 0 });
    }
    return hold;
  }

  /** Returns the links to hold from now on, if they are to change, and the trial of the last. */
  swap(now: Duration, paths: Paths, wanted: Kbps, lowest: Kbps) {
    if (this.all.length === 0 || now < this.tryAt) return undefined;
    for (const a of paths.all)
      if (a.brought >= PROVEN_BYTES || a.kbps !== ceiling(a.signalKbps, 0)) a.once = Math.max(a.once, a.kbps);
    if (paths.peak() >= wanted || paths.all.some((a) => a.status.overloaded)) return undefined;
    const carries = (a: Path) => (a.grade === Grade.Down && !a.rests ? 0 : Math.max(a.high, a.kbps));
    const promise = (s: Spare) => (now < s.healsAt ? s.last : ceiling(s.signalKbps, s.once));
    const weakest = paths.all.reduce((a, b) => (carries(b) < carries(a) ? b : a));
    const best = this.all.reduce((a, b) => (promise(b) > promise(a) ? b : a));
    const [{ link, signalKbps }, last] = [weakest, carries(weakest)];
    const tried = weakest.assumed > 0 && (weakest.connected || weakest.brought > 0);
    const once = Math.max(weakest.once, tried ? 1 : 0);
    if (promise(best) < Math.max(1, 2 * last)) return undefined;
    this.all = [
      ...this.all.filter((other) => other !== best),
      { link, signalKbps, last, once, healsAt: now + HEAL_TIME },
    ];
    this.tryAt = now + SEGMENT_TIME;
    const hold: Reach[] = [...paths.all.filter((a) => a !== weakest), best];
    return { hold, once: best.once, assumed: Math.max(div(lowest * 9, 8), 2 * last) };
  }
}
