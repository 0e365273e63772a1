// Shares parts out among paths, as in deal.go.
import {
  ALL_SLICES,
  Grade,
  IN_THE_WAY,
  MOST_CREDIT,
  MAX_PATHS,
  RESCUE_LEAD,
  SLICES_PER_PART,
  SLOT,
} from "../../generated";
import { type Slices, head, size, union, without } from "../../media";
import { type Duration, type Kbps, div, shareOn, timeFor } from "../../plan";
import { filmedAt } from "../feed";
import type { Path } from "../paths/path";
import type { Paths } from "../paths/set";
import type { PartBuffer } from "./buffer";
import type { Fetch } from "./segment";

/** One path during a deal. */
interface Hand {
  path: Path;
  share: Kbps;
  free: Duration;
  minor: boolean;
  bySplit: boolean;
  turn: Duration;
}

const arrival = (h: Hand, bytes: number) => h.free + timeFor(h.path.kbps, bytes);
const inTurn = (h: Hand, bytes: number) => Math.max(h.free, h.turn) + timeFor(h.path.kbps, bytes);

function handsOf(now: Duration, paths: Paths, started: boolean): Hand[] {
  const [{ all, best }, newest] = [paths, paths.granted(now)];
  const sole = paths.sole(now);
  if (sole) return [{ path: sole, share: sole.kbps, minor: false, bySplit: true, turn: 0, free: now }];
  const granted = (path: Path) => shareOn(newest.grant, path.crosses);
  const queue = ({ status: { granted: told, overloaded } }: Path, excused: Duration) =>
    told.plan.epoch === 0 || overloaded ? 0 : Math.max(0, newest.born - told.born - SLOT - excused);
  const sum = (some: Path[]) => some.reduce((kbps, path) => kbps + granted(path), 0);
  const [onAll, onBest] = [sum(all), sum(all.filter((path) => path.grade === best))];
  return all
    .filter((path) => path.grade !== Grade.Down || (best === Grade.Down && !path.probe))
    .map((path) => ({
      path,
      share: path.grade !== best ? 0 : onBest > 0 ? granted(path) : path.kbps,
      minor: 3 * granted(path) < onAll,
      bySplit: onBest === onAll,
      turn: 0,
      free:
        now +
        path.status.roundTrip +
        queue(path, path.excused(now)) +
        (started ? 0 : timeFor(path.kbps, IN_THE_WAY)) +
        (path.grade === Grade.Benched ? now - path.heard - path.excused(now) : 0),
    }));
}

function queueUp(takers: Hand[], plays: Duration): void {
  const mostSlack = Math.max(0, ...takers.map((h) => h.path.status.slack));
  for (const h of takers) {
    const { slack } = h.path.status;
    h.turn = h.minor && slack < mostSlack - RESCUE_LEAD / 2 ? plays - slack : 0;
  }
}

export class Dealer {
  private readonly credit: number[] = Array(MAX_PATHS).fill(0);

  deal(now: Duration, v: PartBuffer): void {
    if (!v.undealt) return;
    const hands = handsOf(now, v.paths, v.started);
    v.undealt = false;
    for (const { at, segment, part } of v.pending()) {
      const [index, from] = [v.indexAt(at), Math.max(now, filmedAt(v.feed, at + 1))];
      for (const h of hands)
        h.free = Math.max(h.free, from) + timeFor(h.path.kbps, segment.bytes(at, part.owed[h.path.slot]));
      const takers = hands.filter((h) => h.path.serves(segment.rung, index));
      const left = without(ALL_SLICES, union(part.have, part.owedExcept(-1)));
      if (left === 0) continue;
      v.undealt ||= takers.length === 0;
      if (takers.length === 0) continue;
      queueUp(takers, v.plays(now, at));
      this.dealPart(part, left, takers, segment.bytes(at, 1) + 1, div(from + v.plays(now, at), 2), index === 0);
      part.dealt = now;
    }
  }

  private dealPart(part: Fetch, left: Slices, takers: Hand[], sliceBytes: number, by: Duration, key: boolean): void {
    const { credit } = this;
    const shares = takers.reduce((sum, h) => sum + h.share, 0);
    const [bytes, most] = [size(left) * sliceBytes, MOST_CREDIT * SLICES_PER_PART * sliceBytes];
    for (const { path, share } of takers) {
      credit[path.slot] = Math.min(Math.max(credit[path.slot] + div(bytes * share, Math.max(shares, 1)), -most), most);
    }
    const first = this.taker(takers, 0, Infinity);
    const step = part.doubted || (!key && first.share > 0 && arrival(first, bytes) <= by) ? size(left) : 1;
    const counts = Array(MAX_PATHS).fill(0);
    for (let dealt = 0; dealt < size(left); dealt += step) {
      const h = this.taker(takers, step * sliceBytes, by);
      counts[h.path.slot] += step;
      credit[h.path.slot] -= step * sliceBytes;
      h.free = arrival(h, step * sliceBytes);
    }
    for (const { path } of takers) {
      const share = head(left, counts[path.slot]);
      [part.owed[path.slot], left] = [union(part.owed[path.slot], share), without(left, share)];
      path.outdated ||= share !== 0;
    }
  }

  private taker(takers: Hand[], bytes: number, by: Duration): Hand {
    const hasRoom = (h: Hand) =>
      h.share > 0 && arrival(h, bytes) <= by && (h.turn <= by || (h.bySplit && this.credit[h.path.slot] > 0));
    return takers.reduce((best, h) => {
      if (hasRoom(best)) return hasRoom(h) && this.credit[h.path.slot] > this.credit[best.path.slot] ? h : best;
      return hasRoom(h) || inTurn(h, bytes) < inTurn(best, bytes) ? h : best;
    });
  }
}
