// How heavy the picture is, as in weight.go.
import { ALL_SLICES, FEW_PARTS, NOMINAL, PARTS } from "../generated";
import type { Header } from "../header";
import { usualBytes } from "../media";
import { type Kbps, div } from "../plan";

export class Weight {
  private percent = NOMINAL;

  see(h: Header, ladder: Kbps[]): void {
    if (h.index < PARTS - 1 - FEW_PARTS || h.bytes === 0 || h.rung >= ladder.length) return;
    const usual = usualBytes(ladder[h.rung], 0, ALL_SLICES) + h.index * usualBytes(ladder[h.rung], 1, ALL_SLICES);
    this.percent = div(NOMINAL * (h.offset + h.bytes), Math.max(usual, 1));
  }

  of(rate: Kbps): Kbps {
    return div(rate * Math.max(this.percent, NOMINAL), NOMINAL);
  }
}
