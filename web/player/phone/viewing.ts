import type { Duration } from "../plan";
import { type ID, Kind, type Listing as News, parseID } from "../segment";
import { type Content, Listing, type Offer } from "./listing";
import { sendWatch } from "./path";
import type { Phone } from "./phone";
import { waiting } from "./report";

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

  fits(l: News): boolean {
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

/** Starts a new viewing of a feed, by its short or full name, and returns its number. The empty name stops watching. */
export function watch(p: Phone, now: Duration, name: string): number {
  p.now = now;
  p.reporter.waited += waiting(p);
  p.fetch = undefined;
  p.viewing = new Viewing(p.viewing.number + 1, name, now, p.lastID + 1);
  for (const a of p.paths) {
    a.listing = new Listing();
    sendWatch(p, a);
  }
  p.advance(now);
  return p.viewing.number;
}

export const buffer = (p: Phone): Duration => Math.max(0, p.viewing.due - p.now);
