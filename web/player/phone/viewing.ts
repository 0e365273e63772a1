import type { Duration } from "../plan";
import { type ID, Kind, type Listing, parseID } from "../segment";
import { sendWatch } from "./path";
import type { Phone } from "./phone";
import { waiting } from "./report";

const LIVE_ENTRIES = 5;

export interface Entry {
  id: ID;
  seq: number;
  published: Duration;
  sizes: number[];
}

/** Runs from one tap to the next. */
export class Viewing {
  take = 0;
  kind = Kind.None;
  length = 0;
  entries: Entry[] = [];
  next = 0;
  /** When the newest of the entries came. */
  listed: Duration = 0;
  played = 0;

  constructor(
    readonly number: number,
    readonly feed: string,
    public due: Duration,
    readonly firstID: number,
  ) {}

  ended(): boolean {
    return this.kind === Kind.Replay && this.next >= this.length;
  }

  list(now: Duration, l: Listing, rungs: number): void {
    if (l.kind === Kind.None || l.feed !== this.feed || this.feed === "") return;
    if (l.take !== this.take) {
      if (this.kind === Kind.Replay && this.played > 0) return;
      [this.take, this.entries, this.next] = [l.take, [], 0];
    }
    const id = { feed: parseID(this.feed).feed, take: l.take };
    this.kind = l.kind;
    this.length = l.length;
    for (const { seq, age, sizes } of l.entries) {
      const known = this.entries.some((e) => e.seq === seq);
      if (!known && seq >= this.next && sizes.length === rungs && Math.min(...sizes) > 0) {
        if (this.entries.every((e) => e.seq < seq)) this.listed = now;
        this.entries.push({ id, seq, published: now - age, sizes });
      }
    }
    this.entries.sort((a, b) => a.seq - b.seq);
    if (this.kind === Kind.Live) this.entries = this.entries.slice(-LIVE_ENTRIES);
  }

  upcoming(now: Duration): Entry | undefined {
    const first = this.entries.at(0);
    if (this.kind === Kind.Replay) return first?.seq === this.next ? first : undefined;
    return now >= this.due ? (this.entries.at(-2) ?? first) : first;
  }

  pass(seq: number): void {
    this.next = seq + 1;
    this.entries = this.entries.filter((e) => e.seq > seq);
  }
}

/** Starts a new viewing, and returns its number. The empty name stops watching. */
export function watch(p: Phone, now: Duration, feed: string): number {
  p.now = now;
  p.reporter.waited += waiting(p);
  p.fetch = undefined;
  p.viewing = new Viewing(p.viewing.number + 1, feed, now, p.lastID + 1);
  for (const a of p.paths) sendWatch(p, a);
  p.advance(now);
  return p.viewing.number;
}

export const buffer = (p: Phone): Duration => Math.max(0, p.viewing.due - p.now);
