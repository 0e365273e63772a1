import { type ID, Kind, parseID, type Listing as Listed } from "../media";
import type { Duration } from "../plan";
import type { Content, Offer } from "./path";

/** Runs from one tap to the next. */
export class Viewing implements Content {
  readonly id: ID;
  take = 0;
  kind = Kind.None;
  changed: Duration = 0;
  /** The next seq of each take, in the order in which they first played. */
  private readonly places = new Map<number, number>();
  catchUp: Duration = 0;
  played = 0;
  ended = false;

  constructor(
    readonly number: number,
    readonly name: string,
    public due: Duration,
    readonly firstID: number,
  ) {
    this.id = parseID(name);
  }

  fits(l: Listed): boolean {
    return l.kind !== Kind.None && this.name !== "" && l.feed === this.name && [0, l.take].includes(this.id.take);
  }

  order(take: number): number {
    return this.places.has(take) ? [...this.places.keys()].indexOf(take) : this.places.size;
  }

  next(take: number): number {
    return this.places.get(take) ?? 0;
  }

  pass(now: Duration, o: Offer): void {
    if (this.played === 0 || o.take !== this.take) this.changed = now;
    this.places.set(o.take, o.seq + 1);
    [this.take, this.kind, this.ended] = [o.take, o.kind, false];
    this.played++;
  }
}
