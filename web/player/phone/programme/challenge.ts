// Asks the origins about a take that is disputed, or seems old, as in challenge.go.
import { attested, findFilming, nonce, rootOf } from "../../attestation";
import { type Attestation, type Challenge, MOST_ANSWERS, OFF_AIR, SEGMENT_TIME, SLOT } from "../../generated";
import type { Keys } from "../../header";
import { type Duration, div } from "../../plan";
import type { Statement } from "../../statement";
import type { Clock } from "../clock";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";
import { Latest } from "./latest";
import type { Progress } from "./takes";

const MS = 1e6;

export function withholds(v: Progress, c: Clock, paths: Paths): boolean {
  if (v.chosen || !v.takes.disputed(c.now, v.takes.stated.get(v.take), paths)) {
    v.takes.trustedUntil = c.now + OFF_AIR;
    if (v.played) v.takes.playing = v.take;
    return false;
  }
  v.takes.playing = 0;
  return !v.played || c.reached(v.takes.trustedUntil);
}

export class Challenger {
  readonly latest = new Latest();

  constructor(
    private readonly entropy: string,
    protected readonly keys: Keys,
    protected readonly paths: Paths,
  ) {}

  renew(c: Clock, v: Progress): void {
    const { unasked, stated } = v.takes;
    const due =
      [...unasked].some((take) => this.inQuestion(c.now, v, stated.get(take)!)) ||
      (v.active &&
        v.takes.mayHaveExpired(v.take) &&
        (!v.takes.challenge || c.reached(v.takes.challenge.stamp + SEGMENT_TIME)));
    if (!due || !c.reached(v.takes.challengeAt)) return;
    unasked.clear();
    v.takes.challengeAt = c.now + SLOT;
    v.takes.challenge = { type: "challenge", stamp: c.now, nonce: this.nonce(c.now) };
    for (const a of this.paths.all) a.answers = 0;
  }

  ask(now: Duration, v: Progress, to: Path): Challenge[] {
    if (!v.takes.challenge || !to.connected || to.challenge === v.takes.challenge) return [];
    const open = [...v.takes.stated.values()].some((s) => this.inQuestion(now, v, s));
    if (!open && !v.takes.mayHaveExpired(v.take)) return [];
    to.challenge = v.takes.challenge;
    return [v.takes.challenge];
  }

  hear(now: Duration, v: Progress, from: Path, { challenge: { stamp }, siblings, list, signed }: Attestation): void {
    if (!v.takes.challenge || from.answers === MOST_ANSWERS || stamp > now) return;
    const news = [...v.takes.stated.values()].flatMap((s) => {
      const filming = findFilming(list, s.feed, s.take);
      const word = filming && { ...filming, take: s.take, at: stamp };
      const anew = !v.takes.confirmed(now, s.take) || stamp > v.takes.attested.get(s.take)!.at;
      return word && anew && v.takes.confirms(now, word, s) ? [word] : [];
    });
    const listed = findFilming(list, `${v.takes.name.feed}/expired`, v.take) !== undefined;
    const expired = listed && now < stamp + OFF_AIR && v.takes.mayHaveExpired(v.take);
    if (news.length === 0 && !expired) return;
    from.answers++;
    if (!attested(this.keys, rootOf(this.nonce(stamp), siblings), list, signed)) return;
    for (const word of news) v.takes.attested.set(word.take, word);
    if (expired) v.takes.expire(v.take);
  }

  private inQuestion(now: Duration, v: Progress, s: Statement): boolean {
    return v.takes.disputed(now, s, this.paths) || (s.take === v.take && this.latest.doubts(now, v));
  }

  private nonce(stamp: Duration): Uint8Array {
    return nonce(new TextEncoder().encode(`${div(stamp, MS)} ${this.entropy}`));
  }
}
