// Asks the origins about a take that is disputed, or seems old, as in challenge.go.
import { attested, findFilming, nonce, rootOf } from "../attestation";
import { type Attestation, type Challenge, MOST_ANSWERS, OFF_AIR, SEGMENT_TIME, SLOT } from "../generated";
import type { Keys } from "../header";
import { type Duration, div } from "../plan";
import type { Statement } from "../statement";
import type { Clock } from "./clock";
import type { Latest } from "./latest";
import type { Path, Paths } from "./paths";
import type { Viewing } from "./viewing";

const MS = 1e6;

export function withholds(v: Viewing, c: Clock, paths: Paths): boolean {
  if (v.rewound || v.cued || !v.takes.disputed(c.now, v.takes.stated.get(v.feed.take), paths)) {
    v.trustedUntil = c.now + OFF_AIR;
    if (v.played > 0) v.takes.playing = v.feed.take;
    return false;
  }
  v.takes.playing = 0;
  return v.played === 0 || c.reached(v.trustedUntil);
}

export class Challenger {
  constructor(
    private readonly entropy: string,
    private readonly keys: Keys,
    private readonly paths: Paths,
    private readonly latest: Latest,
  ) {}

  renew(c: Clock, v: Viewing): void {
    const { unasked, stated } = v.takes;
    const due =
      [...unasked].some((take) => this.inQuestion(c.now, v, stated.get(take)!)) ||
      (v.active &&
        v.takes.mayHaveExpired(v.feed.take) &&
        (!v.challenge || c.reached(v.challenge.stamp + SEGMENT_TIME)));
    if (!due || !c.reached(v.challengeAt)) return;
    unasked.clear();
    v.challengeAt = c.now + SLOT;
    v.challenge = { type: "challenge", stamp: c.now, nonce: this.nonce(c.now) };
    for (const a of this.paths.all) a.answers = 0;
  }

  ask(now: Duration, v: Viewing, to: Path): Challenge[] {
    if (!v.challenge || !to.connected || to.challenge === v.challenge) return [];
    const open = [...v.takes.stated.values()].some((s) => this.inQuestion(now, v, s));
    if (!open && !v.takes.mayHaveExpired(v.feed.take)) return [];
    to.challenge = v.challenge;
    return [v.challenge];
  }

  hear(now: Duration, v: Viewing, from: Path, { challenge: { stamp }, siblings, list, signed }: Attestation): void {
    if (!v.challenge || from.answers === MOST_ANSWERS || stamp > now) return;
    const news = [...v.takes.stated.values()].flatMap((s) => {
      const filming = findFilming(list, s.feed, s.take);
      const word = filming && { ...filming, take: s.take, at: stamp };
      const anew = !v.takes.confirmed(now, s.take) || stamp > v.takes.attested.get(s.take)!.at;
      return word && anew && v.takes.confirms(now, word, s) ? [word] : [];
    });
    const listed = findFilming(list, `${v.takes.name.feed}/expired`, v.feed.take) !== undefined;
    const expired = listed && now < stamp + OFF_AIR && v.takes.mayHaveExpired(v.feed.take);
    if (news.length === 0 && !expired) return;
    from.answers++;
    if (!attested(this.keys, rootOf(this.nonce(stamp), siblings), list, signed)) return;
    for (const word of news) v.takes.attested.set(word.take, word);
    if (expired) v.takes.expire(v.feed.take);
  }

  private inQuestion(now: Duration, v: Viewing, s: Statement): boolean {
    return v.takes.disputed(now, s, this.paths) || (s.take === v.feed.take && this.latest.doubts(now, v));
  }

  private nonce(stamp: Duration): Uint8Array {
    return nonce(new TextEncoder().encode(`${div(stamp, MS)} ${this.entropy}`));
  }
}
