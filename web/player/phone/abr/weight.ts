// How heavy the picture is, as in weight.go.
import { ALL_SLICES, MOST_WEIGHT, NOMINAL, PARTS } from "../../generated";
import type { Header } from "../../header";
import { type Cadence, type Slices, partsOf, usualBytes } from "../../media";
import { type Kbps, div } from "../../plan";

const perPosition = (cadence: Cadence) => div(partsOf(cadence), PARTS);

export class Weight {
  constructor(readonly over: readonly number[] = Array(PARTS).fill(0)) {}

  of(rate: Kbps): Kbps {
    const over = this.over.reduce((sum, part) => sum + part, this.over[0]);
    return div(rate * (NOMINAL + div(Math.max(over, 0), PARTS + 1)), NOMINAL);
  }

  bytes(cadence: Cadence, bitrate: Kbps, index: number, some: Slices): number {
    return div(
      usualBytes(cadence, bitrate, index, some) * (NOMINAL + Math.max(this.over[div(index, perPosition(cadence))], 0)),
      NOMINAL,
    );
  }
}

export class Scale {
  weight = new Weight();
  private seq = 0;
  private before = this.weight.over;
  private seen: boolean[] = [];
  private known: boolean[] = [];

  see(h: Header, ladder: Kbps[]): void {
    const at = h.index / perPosition(h.cadence);
    if (h.bytes === 0 || h.rung >= ladder.length || h.seq === this.seq - 1 || at % 1 > 0) return;
    if (h.seq !== this.seq) {
      this.seen.forEach((_, i) => (this.known[i] = true));
      [this.seq, this.before, this.seen] = [h.seq, this.weight.over, []];
    }
    const [{ before, seen, known }, over] = [this, [...this.weight.over]];
    const excess = (percent: number) => Math.min(Math.max(percent, 1), MOST_WEIGHT) - NOMINAL;
    over[at] = excess(div(NOMINAL * h.bytes, Math.max(usualBytes(h.cadence, ladder[h.rung], h.index, ALL_SLICES), 1)));
    seen[at] = true;
    let [is, was] = [over, before].map((w) =>
      w.reduce((sum, part, i) => sum + (seen[i] && known[i] ? NOMINAL + part : 0), 0),
    );
    if (4 * is <= 5 * was && 4 * was <= 5 * is) [is, was] = [1, 1];
    this.weight = new Weight(
      over.map((part, i) => (seen[i] || !known[i] ? part : excess(div((NOMINAL + before[i]) * is, was)))),
    );
  }
}
