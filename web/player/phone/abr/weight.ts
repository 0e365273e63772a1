// How heavy the picture is, as in weight.go.
import { ALL_SLICES, MOST_WEIGHT, NOMINAL, PARTS } from "../../generated";
import type { Header } from "../../header";
import { type Slices, usualBytes } from "../../media";
import { type Kbps, div } from "../../plan";

export class Weight {
  constructor(private readonly over: readonly number[] = Array(PARTS).fill(0)) {}

  /** The weight once a signed header has been seen. */
  see(h: Header, ladder: Kbps[]): Weight {
    if (h.bytes === 0 || h.rung >= ladder.length) return this;
    const usual = usualBytes(ladder[h.rung], h.index, ALL_SLICES);
    const over = Math.min(div(NOMINAL * h.bytes, Math.max(usual, 1)), MOST_WEIGHT) - NOMINAL;
    return new Weight(this.over.map((before, index) => (index === h.index ? over : before)));
  }

  of(rate: Kbps): Kbps {
    const over = this.over.reduce((sum, part) => sum + part, this.over[0]);
    return div(rate * (NOMINAL + div(Math.max(over, 0), PARTS + 1)), NOMINAL);
  }

  bytes(bitrate: Kbps, index: number, some: Slices): number {
    return div(usualBytes(bitrate, index, some) * (NOMINAL + Math.max(this.over[index], 0)), NOMINAL);
  }
}
