// Counts what the fan has seen, for the report of the night, as in tally.go.
import { MAX_TALLIED, RETOLD_FOR, TALLY_EVERY, TOLD_ENDED, type Tally } from "../generated";
import { type Duration, MILLISECOND, type PathReport, type Rung, div } from "../plan";
import type { Clock } from "./clock";

interface Shown {
  rung: Rung;
  from: Duration;
  until: Duration;
}

/** FNV-1a, in 32 bits. */
const keyOf = (name: string) =>
  new TextEncoder().encode(name).reduce((hash, byte) => Math.imul(hash ^ byte, 16777619) >>> 0, 2166136261);

const millis = (span: Duration) => div(span + MILLISECOND / 2, MILLISECOND);

class Tallied {
  startsAt = Infinity;
  until = Infinity;
  readonly played: Duration[] = [];
  ahead: Shown[] = [];
  skipped: Duration = 0;
  passed = 0;
  ends = 0;

  constructor(
    readonly feed: number,
    readonly sought: boolean,
    readonly from: Duration,
  ) {}

  at(now: Duration): Tally["tally"]["viewings"][number] {
    const [{ feed, sought, from }, at] = [this, Math.max(this.from, Math.min(now, this.until))];
    const played = [...this.played];
    for (const s of this.ahead) played[s.rung] -= Math.max(0, s.until - Math.max(s.from, at));
    const start = Math.min(this.startsAt, at) - from;
    const waited = played.reduce((rest, span) => rest - span, at - from);
    return {
      feed,
      sought,
      ended: this.until <= now,
      waitedMs: millis(Math.max(waited, start + this.skipped)),
      startMs: millis(start),
      playedMs: played.map(millis),
    };
  }
}

export class Tallier {
  private first = 0;
  private feed = "";
  private readonly viewings: Tallied[] = [];
  private readonly told: Tallied[] = [];
  private rung: Rung = 0;
  private sentAt: Duration = 0;

  constructor(private readonly session: number) {}

  end(at: Duration): void {
    for (const v of this.viewings) v.until = Math.min(v.until, at);
  }

  playsOn(now: Duration, until: Duration): void {
    const v = this.viewings.at(-1);
    if (!v || v.until <= now) return;
    v.until = Math.max(v.until, until);
    this.play(now, { rung: this.rung, from: Math.max(now, v.from, ...v.ahead.map((s) => s.until)), until }, 0);
  }

  begin(at: Duration, feed: string, cued: boolean): void {
    const sought = cued && feed === this.feed;
    this.feed = feed;
    if (this.viewings.push(new Tallied(keyOf(feed), sought, at)) > MAX_TALLIED) this.forget();
  }

  play(now: Duration, s: Shown, skipped: Duration): void {
    if (s.until <= s.from) return;
    const v = this.viewings.at(-1)!;
    while (s.rung >= v.played.length) v.played.push(0);
    this.rung = s.rung;
    v.skipped += skipped;
    v.played[s.rung] += s.until - s.from;
    [v.startsAt, v.ahead] = [Math.min(v.startsAt, s.from), [...v.ahead.filter(({ until }) => until > now), s]];
  }

  tally(now: Duration, paths: PathReport[]): Tally[] {
    const { session, first, viewings } = this;
    let due = now >= this.sentAt + TALLY_EVERY;
    for (const v of viewings) {
      const passed = [v.from, v.startsAt, v.until].filter((at) => at <= now).length;
      [due, v.passed] = [due || passed !== v.passed, passed];
    }
    if (!due || viewings.length === 0) return [];
    const tally = { session, first, links: paths.map(({ link }) => link), viewings: viewings.map((v) => v.at(now)) };
    for (const v of viewings) if (v.until <= now) v.ends++;
    while (viewings[0]?.ends >= TOLD_ENDED) this.forget();
    this.sentAt = now;
    return [{ type: "tally", tally }];
  }

  welcomed(now: Duration): void {
    const { told, viewings } = this;
    while (told.length > 0 && viewings.length < MAX_TALLIED && now < told.at(-1)!.until + RETOLD_FOR) {
      viewings.unshift(told.pop()!);
      this.first--;
    }
  }

  remind(c: Clock): void {
    if (this.viewings.length > 0) c.reached(this.sentAt + TALLY_EVERY);
  }

  private forget(): void {
    if (this.told.push(this.viewings.shift()!) > MAX_TALLIED) this.told.shift();
    this.first++;
  }
}
