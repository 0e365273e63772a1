// All that a viewing believes of its feed, as in takes.go.
import { Kind, OFF_AIR, Removal } from "../generated";
import { parseID, positionOf, seqOf } from "../media";
import type { Duration } from "../plan";
import { type Statement, outdates } from "../statement";
import type { Feed } from "./feed";
import type { Path, Paths } from "./paths";

const isExpiry = (s: Statement) => s.removal === Removal.Expired && s.kind === Kind.Replay;

export class Takes {
  readonly name: { feed: string; take: number };
  readonly stated = new Map<number, Statement>();
  readonly expired = new Set<number>();
  current = 0;
  private rival = 0;
  private movedAt: Duration = 0;

  constructor(name: string) {
    this.name = parseID(name);
  }

  isNews(s: Statement): boolean {
    if (isExpiry(s) && this.expired.has(s.take)) return false;
    const [{ feed, take }, known] = [this.name, this.stated.get(s.take)];
    return s.feed === feed && (take === 0 || take === s.take) && (!known || outdates(s, known));
  }

  add(now: Duration, s: Statement): void {
    if (isExpiry(s)) return void this.expired.add(s.take);
    const [known, holder] = [this.stated.get(s.take), this.stated.get(this.current)];
    this.stated.set(s.take, s);
    if (s.removal !== Removal.Kept) return void (s.order = known?.order ?? 0);
    const higher = !holder || (s.order - holder.order || s.take - holder.take) > 0;
    if (higher || s.take === this.current) [this.current, this.movedAt, this.rival] = [s.take, now, 0];
    else if (known && now >= this.movedAt + OFF_AIR) this.rival = s.take;
  }

  settle(now: Duration, paths: Paths): void {
    const objects = ({ status: { feed, lacks } }: Path) => feed.take !== this.rival && (feed.take !== 0 || lacks);
    if (this.rival !== 0 && !paths.all.some(objects)) [this.current, this.movedAt, this.rival] = [this.rival, now, 0];
  }

  removed(take: number): boolean {
    return this.stated.has(take) && !this.kept(take);
  }

  supersedes(take: number): boolean {
    return this.current !== 0 && this.current !== take && !this.removed(this.current);
  }

  fits({ take, kind, end }: Feed): boolean {
    const s = this.kept(take);
    return s?.kind === kind && (kind === Kind.Replay || seqOf(end) === s.front || seqOf(end) === s.front - 1);
  }

  describe(now: Duration, last: Feed, paths: Paths): Feed {
    const s = this.kept(last.take);
    if (!s) return last;
    const { end, endAt } = [last, ...paths.all.map((a) => a.status.feed)]
      .filter((word) => s.kind === Kind.Live && word.take === s.take && this.fits(word))
      .sort((a, b) => a.end - b.end)
      .at(-1) ?? { end: positionOf(s.front), endAt: now };
    return { take: s.take, kind: s.kind, start: 0, end, endAt, oldest: s.oldest };
  }

  private kept(take: number): Statement | undefined {
    const s = this.stated.get(take);
    return s?.removal === Removal.Kept ? s : undefined;
  }
}
