// All the ways in which a viewing moves other than by playing, as in follow.go.
import {
  DISPUTE_TIME,
  Kind,
  LEAVE_AFTER,
  MAX_WISHES,
  MOST_BUFFER,
  MOST_LAG,
  MOST_QUIET,
  REST_WITHIN,
  SEEK_LAG,
  SEGMENT_TIME,
  SLOWER_SEQS,
} from "../generated";
import { seqOf } from "../media";
import { type Duration, div } from "../plan";
import { type Statement, disputes, heldFrom, stillFrom } from "../statement";
import type { Clock } from "./clock";
import { type Feed, NO_FEED, filmedAt, frontOf, startAt } from "./feed";
import { nobodyHasNext } from "./fetch/lost";
import { Segment } from "./fetch/segment";
import { interrupted } from "./paths/redial";
import type { Paths } from "./paths/set";
import type { Aim } from "./playout/aim";
import type { Viewing } from "./viewing";

export function identify(v: Viewing, feed: Feed): boolean {
  if (!v.takes.fits(feed)) return false;
  const [first, live] = [v.feed.take === 0 && feed.take === v.takes.current, feed.kind === Kind.Live];
  if (first) v.describe(feed);
  if (first && live) v.next = v.firstOf(Math.min(feed.start, frontOf(feed)));
  if (live && v.segments.length === 1 && feed.take === v.feed.take && feed.start === v.nextSeq + 1) {
    const { choice } = v.segments[0];
    if (v.canMean(choice, feed.start)) v.set(1, new Segment(choice, v.weight, v.feed.cadence));
  }
  return first;
}

/** Keeps a viewing on its feed, and tells whether it has moved. */
export function follow(v: Viewing, c: Clock, paths: Paths, aim: Aim): boolean {
  v.describe(v.takes.describe(c.now, v.feed, paths));
  if (v.feed.end <= v.next && v.stalled(c.now) >= SEGMENT_TIME) v.outageAt = v.due;
  const stale = v.segments.findIndex(({ parts: [{ whole, done }] }, i) => {
    return v.start(i) >= v.next && whole && v.plays(c.now, v.start(i)) > done + MOST_BUFFER - MOST_QUIET;
  });
  const [n, stated] = [v.segments.length, v.takes.stated.get(v.feed.take)];
  if (leaves(v, c, paths)) {
    v.left.set(v.feed.take, v.played);
    const [staysBehind, filmed] = [v.rewound && v.started && v.feed.kind === Kind.Live, filmedAt(v.feed, v.next)];
    const take = staysBehind ? v.takes.after(v.feed.take) : v.takes.current;
    v.describe(v.takes.describe(c.now, { ...NO_FEED, take }, paths));
    [v.segments, v.played, v.cued, v.takes.trustedUntil] = [[], v.left.get(take) ?? 0, take !== v.takes.current, 0];
    const same = Math.max(seqOf(v.feed.end - div(v.feed.endAt - filmed, v.usualTime), v.feed.cadence), v.feed.oldest);
    return v.skip(
      Math.max(
        Math.min(liveStart(v, c.now, aim), staysBehind ? same : Infinity),
        seqOf(v.played + v.perSegment - 1, v.feed.cadence),
      ),
    );
  }
  if (v.takes.removed(v.feed.take)) {
    v.ended = (stated!.kind === Kind.Replay || v.takes.name.take !== 0) && (v.started || informed(v, c, paths));
    v.segments = [];
    return n > 0;
  }
  if (stale >= 0) {
    v.set(stale, new Segment(v.segments[stale].choice, v.weight, v.feed.cadence));
    return true;
  }
  if (
    v.feed.take === 0 &&
    n > 0 &&
    c.reached(v.due) &&
    c.reached(v.segments[0].choice.requested + SEGMENT_TIME + 2 * paths.nearest())
  ) {
    return v.tapAgain();
  }
  if (v.feed.kind === Kind.Replay) v.ended = v.next >= v.feed.end;
  if (v.feed.kind === Kind.Replay || !stated) return false;
  const seq = belongsAt(v, c, paths, stated, aim);
  return seq !== v.nextSeq && v.skip(seq);
}

function leaves(v: Viewing, c: Clock, paths: Paths): boolean {
  if (v.superseded) return v.doubted || !v.hasNext;
  if (!v.takes.supersedes(v.feed.take) || (v.feed.kind === Kind.Replay && v.started)) return false;
  const { stated, current } = v.takes;
  if (v.played) return c.reached(v.due);
  const offAir = !v.started && stated.get(current)!.kind === Kind.Live && !paths.filming(c.now, current);
  return !offAir && c.reached(v.due + LEAVE_AFTER);
}

const informed = (v: Viewing, c: Clock, paths: Paths): boolean => paths.answered() || c.reached(v.due + LEAVE_AFTER);

function liveStart(v: Viewing, now: Duration, aim: Aim): number {
  let delay = v.started ? aim.delay : aim.at(now);
  if (v.started && v.outageAt === v.due) delay = div(delay * 7, 10);
  return startAt(v.feed, now, Math.max(0, delay - Math.max(0, v.due - now)));
}

function belongsAt(v: Viewing, c: Clock, paths: Paths, stated: Statement, aim: Aim): number {
  const [seq, live] = [v.nextSeq, liveStart(v, c.now, aim)];
  const stays = v.rewound || (v.cued && !v.started && live <= seq + MAX_WISHES);
  const stalled = c.reached(v.due);
  let lag = (v.firstOf(stated.front) - v.next) * v.usualTime + Math.max(0, v.due - c.now) - aim.at(c.now);
  if (v.started && !v.rewound && lag <= 0) v.cued = false;
  if (v.cued) lag -= SEEK_LAG;
  const queues = c.now - v.due >= SEGMENT_TIME && paths.granted(c.now).grant.waiting;
  if (!stays && ((live > seq + 1 && (stalled || lag > MOST_LAG)) || (live > seq && queues))) {
    return heldFrom(stated, live);
  }
  if (v.hasNext) return seq;
  if (heldFrom(stated, seq) > seq) return pastGap(v, c, paths, stated, live);
  if (!stalled) return seq;
  const early = !v.started && seq > stated.front + (v.rewound ? SLOWER_SEQS : 1) && paths.filming(c.now, v.feed.take);
  if (early && informed(v, c, paths)) return live;
  const stuck = v.started && v.nextIndex > 0 && v.segments[0].rung > 0 && frontOf(v.feed) > seq;
  const rest = interrupted(c.now, paths) ? (v.perSegment - v.nextIndex) * v.usualTime - REST_WITHIN : 0;
  return stuck && c.reached(v.due + Math.max(LEAVE_AFTER, rest) - v.stalls) ? seq + 1 : seq;
}

function pastGap(v: Viewing, c: Clock, paths: Paths, stated: Statement, live: number): number {
  const [seq, d] = [v.nextSeq, v.takes.dissents.get(v.feed.take)];
  const lost = v.started && nobodyHasNext(v, c);
  if (!lost && (!c.reached(v.due) || (!v.started && !informed(v, c, paths)))) return seq;
  const past = heldFrom(stated, seq < stated.oldest ? Math.min(stated.oldest + 1, live) : seq);
  const held = !lost && d && disputes(d, stated) && stillFrom(d, seq, stated) < d.front;
  const waits = held && !c.reached(v.due + (v.started ? LEAVE_AFTER : DISPUTE_TIME));
  return waits ? Math.min(past, stillFrom(d, seq, stated)) : past;
}
