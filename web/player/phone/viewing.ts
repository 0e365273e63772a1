import { type ID, Kind, parseID, type Listing as Listed } from "../media";
import type { Duration } from "../plan";
import { type Content, type Offer, live } from "./path";

/** Runs from one tap to the next. */
export class Viewing implements Content {
  readonly id: ID;
  take = 0;
  length = 0;
  changed: Duration = 0;
  /** The next seq of each take. */
  private readonly places = new Map<number, number>();
  private readonly dates = new Map<number, number>();
  catchUp: Duration = 0;
  played = 0;
  ended = false;
  mayPause = false;
  resumes: Duration = 0;

  constructor(
    readonly number: number,
    readonly name: string,
    public due: Duration,
    readonly firstID: number,
  ) {
    this.id = parseID(name);
  }

  fits(l: Listed): boolean {
    return this.name !== "" && l.feed === this.name && (l.kind === Kind.None || [0, l.take].includes(this.id.take));
  }

  kind(): Kind {
    return this.played === 0 ? Kind.None : live(this) ? Kind.Live : Kind.Replay;
  }

  date(take: number): number {
    return this.dates.get(take) ?? Number.MAX_SAFE_INTEGER;
  }

  noteDate(take: number, date: number): boolean {
    const old = this.dates.get(take);
    this.dates.set(take, Math.max(old ?? 0, date));
    return old === undefined;
  }

  next(take: number): number {
    return this.places.get(take) ?? 0;
  }

  pass(now: Duration, o: Offer): void {
    if (this.played === 0 || o.take !== this.take) this.changed = now;
    this.places.set(o.take, o.seq + 1);
    [this.take, this.length, this.ended] = [o.take, o.length, o.seq + 1 === o.length];
    this.played++;
  }
}
