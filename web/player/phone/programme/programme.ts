// Decides which take a tap stands for, and whether that may be played, as in programme.go.
import { CHECK_EVERY } from "../../generated";
import { readStatement } from "../../statement";
import type { Clock } from "../clock";
import type { Path } from "../paths/path";
import { Challenger, withholds } from "./challenge";
import type { Progress, Takes } from "./takes";

export class Programme extends Challenger {
  /** Takes in the statements that a path has brought. It is false if that is too soon after the last. */
  readStatements(c: Clock, takes: Takes, from: Path): boolean {
    if (from.statements.length > 0 && !c.reached(from.checkAt)) return false;
    for (const signed of from.statements) {
      const s = readStatement(signed);
      if (!s || !takes.isNews(s)) continue;
      from.checkAt = c.now + CHECK_EVERY;
      if (!this.keys.open(signed)) {
        from.blame(c.now);
        break;
      }
      this.latest.hear(c.now, s, signed);
      takes.hear(s);
      takes.choose(c.now, this.paths);
    }
    from.statements = [];
    return true;
  }

  doubts(c: Clock, v: Progress): boolean {
    return withholds(v, c, this.paths) || this.latest.doubts(c.now, v);
  }
}
