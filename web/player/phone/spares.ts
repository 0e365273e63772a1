// The links in reach to which a phone holds no path, as in spares.go.
import { Grade, MAX_PATHS, SEGMENT_TIME } from "../generated";
import { type Duration, type Kbps, ceiling } from "../plan";
import type { Path, Paths, Reach } from "./paths";

export class Spares {
  private all: (Reach & { kbps: Kbps })[] = [];
  private tryAt: Duration = 0;

  /** Returns the links to hold, and keeps the others. */
  sort(now: Duration, reach: Reach[], paths: Paths): Reach[] {
    const [hold, before] = [[] as Reach[], this.all];
    let free = MAX_PATHS - reach.filter(({ link }) => paths.to(link)).length;
    [this.all, this.tryAt] = [[], now + SEGMENT_TIME];
    for (const r of reach) {
      const known = before.find(({ link, signalKbps }) => link === r.link && signalKbps === r.signalKbps);
      if (paths.to(r.link) || free-- > 0) hold.push(r);
      else this.all.push(known ?? { ...r, kbps: ceiling(r.signalKbps, 0) });
    }
    return hold;
  }

  /** Returns the links to hold from now on, if they are to change. */
  swap(now: Duration, paths: Paths, wanted: Kbps): Reach[] | undefined {
    if (this.all.length === 0 || now < this.tryAt || paths.peak() >= wanted) return undefined;
    if (paths.all.some((a) => a.status.overloaded)) return undefined;
    const carries = (a: Path) => (a.grade === Grade.Down && !a.rests ? 0 : Math.max(a.high, a.kbps));
    const weakest = paths.all.reduce((a, b) => (carries(b) < carries(a) ? b : a));
    const best = this.all.reduce((a, b) => (b.kbps > a.kbps ? b : a));
    if (best.kbps < 2 * carries(weakest)) return undefined;
    const { link, signalKbps } = weakest;
    this.all = [...this.all.filter((other) => other !== best), { link, signalKbps, kbps: carries(weakest) }];
    this.tryAt = now + SEGMENT_TIME;
    return [...paths.all.filter((a) => a !== weakest), best];
  }
}
