// The latest statement that a phone has seen, by which it knows an old one, as in latest.go.
import { type Cameras, Kind, Removal, OFF_AIR, SEGMENT_TIME, SLOT } from "../../generated";
import type { Keys } from "../../header";
import { type Duration, div } from "../../plan";
import type { FromPhone } from "../../proto";
import { type Statement, later, readStatement } from "../../statement";
import type { Path } from "../paths/path";
import type { Progress } from "./takes";

function isOffAir(v: Progress, at: number): boolean {
  const s = v.takes.stated.get(v.take);
  return s?.kind === Kind.Live && !v.chosen && later(s.asOf, OFF_AIR) <= at;
}

export class Latest {
  private signed?: Uint8Array;
  private asOf = 0;
  private reckoned = 0;
  private at: Duration = 0;

  private reckon(now: Duration): number {
    const passed = later(0, now - this.at);
    return this.reckoned + passed - div(passed, 1000);
  }

  hear(now: Duration, s: Statement, signed: Uint8Array): void {
    if (s.asOf <= this.asOf) return;
    [this.signed, this.asOf, this.reckoned, this.at] = [
      signed.slice(),
      s.asOf,
      Math.max(s.asOf, this.reckon(now)),
      now,
    ];
  }

  read(now: Duration, v: Progress, from: Path, keys: Keys): void {
    const [signed, s] = [from.latest!, readStatement(from.latest!)];
    if (s && v.active && !v.started && !isOffAir(v, s.asOf)) return;
    if (s && s.asOf > later(this.asOf, SEGMENT_TIME) && keys.open(signed)) this.hear(now, s, signed);
    from.latest = undefined;
  }

  /** Tells whether an origin signed the first statement that is newer than what a path's edge has, if one is. */
  showsNewer(now: Duration, v: Progress, a: Path, keys: Keys, has: Cameras["takes"][0], shown: Uint8Array[]) {
    if (a.latest) this.read(now, { ...v, active: false }, a, keys);
    const own = v.takes.stated.get(has.take);
    const newer = shown.find((signed) => {
      const s = readStatement(signed);
      if (s?.feed !== has.feed || s.removal !== Removal.Kept || v.takes.removed(s.take)) return false;
      if (s.kind === Kind.Live ? later(s.asOf, OFF_AIR) <= this.reckon(now) : has.take !== 0) return false;
      return s.take === has.take
        ? s.front > has.front
        : [0, s.take].includes(v.takes.name.take) && (!own || s.asOf > later(own.asOf, SEGMENT_TIME));
    });
    return newer && !!keys.open(newer);
  }

  doubts(now: Duration, v: Progress): boolean {
    const old = isOffAir(v, this.asOf) || (!v.started && isOffAir(v, this.reckon(now)));
    return old && !v.takes.confirmed(now, v.take);
  }

  offer(now: Duration, v: Progress, to: Path): FromPhone[] {
    const { take } = to.status.feed;
    const due = isOffAir(v, this.asOf) || (take !== v.takes.current && v.stalled >= SLOT);
    if (!this.signed || take === 0 || !due || now < to.offerAt) return [];
    to.offerAt = now + SEGMENT_TIME;
    return [{ type: "latest", statement: this.signed }];
  }
}
