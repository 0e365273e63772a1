// All that a viewing believes of its feed, as in takes.go.
import type { Filming } from "../../attestation";
import { type Challenge, Kind, OFF_AIR, OFF_AIR_SEQS, Removal, SEGMENT_TIME } from "../../generated";
import { parseID, partTimeOf, positionOf, seqOf } from "../../media";
import { type Duration, MILLISECOND, div } from "../../plan";
import { type Statement, isDissent, later, outdates } from "../../statement";
import { type Dates, type Feed, delayOf, filmedAt } from "../feed";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";

type Attested = Filming & { at: Duration };

const backs = ({ cameras, status }: Path, s: Statement) =>
  status.feed.take === s.take ||
  cameras?.takes.some(({ feed, take, front }) => take === s.take && feed === s.feed && front - s.front < OFF_AIR_SEQS);

/** How far a viewing has got, and what it believes. */
export interface Progress {
  takes: Takes;
  take: number;
  active: boolean;
  started: boolean;
  played: boolean;
  chosen: boolean;
  stalled: Duration;
}

export class Takes {
  readonly name: { feed: string; take: number };
  readonly stated = new Map<number, Statement>();
  readonly dissents = new Map<number, Statement>();
  readonly expiries = new Map<number, Statement>();
  readonly attested = new Map<number, Attested>();
  readonly unasked = new Set<number>();
  trustedUntil: Duration = 0;
  challengeAt: Duration = 0;
  challenge?: Challenge;
  playing = 0;
  current = 0;

  constructor(name: string) {
    this.name = parseID(name);
  }

  isNews(s: Statement): boolean {
    const [{ feed, take }, known] = [this.name, this.stated.get(s.take)];
    if (s.feed !== feed || (take !== 0 && take !== s.take)) return false;
    if (s.removal === Removal.Expired) return !this.expiries.has(s.take);
    return !known || outdates(s, known) || isDissent(s, known, this.dissents.get(s.take));
  }

  hear(s: Statement): void {
    if (s.removal === Removal.Expired) this.expiries.set(s.take, s);
    else this.add(s);
  }

  add(s: Statement): void {
    const known = this.stated.get(s.take);
    if (known && !outdates(s, known)) return void this.dissents.set(s.take, s);
    if (known && isDissent(known, s, this.dissents.get(s.take))) this.dissents.set(s.take, known);
    if (known) [s.order, s.asOf] = [Math.max(s.order, known.order), Math.max(s.asOf, known.asOf)];
    this.stated.set(s.take, s);
    this.unasked.add(s.take);
  }

  choose(now: Duration, paths: Paths): void {
    const all = [...this.stated.values()];
    this.current = this.best(all.filter((s) => !this.disputed(now, s, paths))) || this.best(all);
  }

  confirms(now: Duration, { seq, named, at }: Attested, s: Statement): boolean {
    return (named || this.name.take !== 0) && seq + div(now - at, SEGMENT_TIME) - s.front < OFF_AIR_SEQS;
  }

  confirmed(now: Duration, take: number): boolean {
    const word = this.attested.get(take);
    return word !== undefined && this.confirms(now, word, this.stated.get(take)!);
  }

  disputed(now: Duration, s: Statement | undefined, paths: Paths): boolean {
    if (s?.kind !== Kind.Live || s.removal !== Removal.Kept || this.name.take !== 0) return false;
    const omits = (a: Path) => !backs(a, s) && (a.cameras !== undefined || s.take !== this.playing);
    return paths.all.some(omits) && !this.confirmed(now, s.take);
  }

  private best(all: Statement[]): number {
    const latest = Math.max(0, ...all.filter(({ kind }) => kind === Kind.Live).map(({ asOf }) => asOf));
    const onAir = ({ take, kind, removal, asOf }: Statement) =>
      removal === Removal.Kept
        ? kind === Kind.Replay || later(asOf, OFF_AIR) > latest
        : take === this.current && (kind === Kind.Replay || asOf === latest);
    return (
      all
        .filter(onAir)
        .sort((a, b) => a.order - b.order || a.take - b.take)
        .at(-1)?.take ?? 0
    );
  }

  mayHaveExpired(take: number): boolean {
    return this.expiries.has(take) && !this.removed(take);
  }

  expire(take: number): void {
    this.add({ ...this.expiries.get(take)!, removal: Removal.Withdrawn });
  }

  removed(take: number): boolean {
    return this.stated.has(take) && !this.kept(take);
  }

  supersedes(take: number): boolean {
    return this.current !== 0 && this.current !== take && !this.removed(this.current);
  }

  after(take: number): number {
    const [own, current] = [this.stated.get(take), this.stated.get(this.current)!];
    const between = [...this.stated.values()].filter(
      (s) => own && this.kept(s.take)?.kind === Kind.Live && own.asOf < s.asOf && s.asOf < current.asOf,
    );
    return (between.sort((a, b) => a.asOf - b.asOf || a.take - b.take)[0] ?? current).take;
  }

  fits({ take, kind, cadence, end }: Feed): boolean {
    const s = this.kept(take);
    return (
      s?.kind === kind &&
      s.cadence === cadence &&
      (kind === Kind.Replay || seqOf(end, cadence) === s.front || seqOf(end, cadence) === s.front - 1)
    );
  }

  describe(now: Duration, last: Feed, paths: Paths): Feed {
    const s = this.kept(last.take);
    if (!s) return last;
    const { end, endAt } = [last, ...paths.all.map((a) => a.status.feed)]
      .filter((word) => s.kind === Kind.Live && word.take === s.take && this.fits(word))
      .sort((a, b) => a.end - b.end)
      .at(-1) ?? { end: positionOf(s.front, 0, s.cadence), endAt: now };
    const next = s.kind === Kind.Live && this.current !== s.take ? this.kept(this.current) : undefined;
    const endedBy =
      next?.kind === Kind.Live
        ? now - (next.asOf - s.asOf) * MILLISECOND + (end - positionOf(s.front, 0, s.cadence)) * partTimeOf(s.cadence)
        : Infinity;
    return {
      take: s.take,
      kind: s.kind,
      cadence: s.cadence,
      start: 0,
      end,
      endAt: Math.min(endAt, endedBy),
      oldest: s.oldest,
      delay: 0,
    };
  }

  dates(feed: Feed, delay: Duration, at: number, paths: Paths): Dates {
    const d = { filmed: filmedAt(feed, at), due: filmedAt(feed, at) + delay };
    for (const { status } of paths.all) {
      if (status.feed.take !== feed.take || !this.fits(status.feed)) continue;
      const filmed = filmedAt(status.feed, at);
      [d.filmed, d.due] = [Math.max(d.filmed, filmed), Math.min(d.due, filmed + delayOf(status))];
    }
    const transit = div(paths.nearest(), 2);
    return { filmed: d.filmed + transit, due: d.due + transit };
  }

  private kept(take: number): Statement | undefined {
    const s = this.stated.get(take);
    return s?.removal === Removal.Kept ? s : undefined;
  }
}
