import { type Duration, MILLISECOND, PathState, type Rung, bytesIn, div, timeFor } from "../plan";
import { type Pieces, common, head, indexes, last, piece, size, union, without } from "../segment";
import { LAST_MARGIN, MARGIN, affordable, choose } from "./choose";
import { Lane, RETRY_AFTER, closeLane, start } from "./fetch";
import { weighGrants } from "./grant";
import { up, usable } from "./path";
import type { Phone } from "./phone";
import { SHORT_STALL, floor, holdsOn, inTime } from "./settled";
import { HANDICAP, distrusts, fail, letDown } from "./trust";

const STEAL_AHEAD = 10 * MILLISECOND;
const STEAL_FOR = 60 * MILLISECOND;
const STEAL_GAIN = 15 * MILLISECOND;
const RESTART_GAIN = 80 * MILLISECOND;
const WASTE_GAIN = 300 * MILLISECOND;
const CHUNK_GAP = 30 * MILLISECOND;
const CHUNK_BYTES = 4096;
const LOOK_EVERY = 10 * MILLISECOND;

/** When a lane will be done with the pieces that it is to bring. */
interface Forecast {
  lane: Lane;
  pieces: Pieces;
  ready: Duration;
  done: Duration;
}

export function rescue(p: Phone): void {
  let f = p.fetch!;
  const { due } = p.viewing;
  const lower = affordable(p);
  if (lower < f.rung && p.now < due && f.joiner.holds(f.cut.all) === 0 && p.holdsGrant()) {
    start(p, f.offer, lower);
    f = p.fetch!;
  }
  const lanes = forecasts(p);
  if (lanes.length === 0) return stranded(p);
  adopt(p, lanes);
  const { done } = latest(lanes);
  if (done > due - MARGIN) steal(p, lanes);
  const best = Math.min(done, together(lanes, f.cut.length - f.joiner.holds(f.cut.all)));
  if (best > inTime(p, f.rung, LAST_MARGIN)) {
    const carriers = usable(p, f.rung);
    if (carriers.length < usable(p, Math.min(f.rung, 1)).length) {
      for (const a of carriers) fail(p, a);
      weighGrants(p);
      start(p, f.offer, Math.min(f.rung - 1, choose(p, f.offer)));
      return rescue(p);
    }
    const hope = p.now < due - HANDICAP && f.lanes.some((l) => p.now < l.refused);
    const restart = sooner(p, lanes);
    if (!hope && restart.done < best - RESTART_GAIN && (restart.rung >= floor(p) || restart.done > due - MARGIN)) {
      start(p, f.offer, restart.rung);
      return rescue(p);
    }
  }
  p.wakeAt(p.now + Math.max(LOOK_EVERY, div(due - MARGIN - done, 2)));
}

function stranded(p: Phone): void {
  const f = p.fetch!;
  if (f.rung > 0 && usable(p, f.rung).length === 0 && usable(p, 0).length > 0) {
    start(p, f.offer, Math.min(f.rung - 1, choose(p, f.offer)));
    rescue(p);
  } else {
    p.wakeAt(p.now + RETRY_AFTER);
  }
}

function forecasts(p: Phone): Forecast[] {
  const f = p.fetch!;
  const paths = usable(p, f.rung);
  for (const a of paths) f.lane(a);
  const lanes: Forecast[] = [];
  for (const l of f.lanes) {
    const a = l.path;
    const open = common(l.pieces, l.asked) !== 0;
    if (open) a.expected = Math.min(a.expected, Math.max(l.turn, a.heard));
    const distrusted = distrusts(p, a);
    if (!up(p, a) || ((!open || distrusted) && (p.now < l.refused || !paths.includes(a)))) {
      if (a.connected && a.state(p.now) === PathState.Down) l.pieces = 0;
      else if (l.pieces !== 0 || (l.id !== 0 && !a.connected)) {
        letDown(p, l);
        closeLane(p, l);
      }
      continue;
    }
    let from = ready(p, l);
    if (open) {
      from = Math.max(p.now, l.turn);
      l.doubt = doubt(p, l);
      p.wakeAt(a.downAt());
    }
    const c = assign(p, { lane: l, pieces: 0, ready: from + l.doubt, done: 0 }, l.pieces);
    if (open && c.done > p.viewing.due - LAST_MARGIN) letDown(p, l);
    if (distrusted) c.ready += HANDICAP;
    lanes.push(assign(p, c, l.pieces));
  }
  return lanes;
}

export function ready(p: Phone, l: Lane): Duration {
  if (l.id !== 0) return Math.max(p.now + l.path.rtt, l.turn);
  return p.now + l.path.rtt + l.path.wait(p.viewing.due - p.now);
}

export const doubt = (p: Phone, l: Lane): Duration =>
  2 * Math.max(0, p.now - l.turn - l.path.rtt - CHUNK_GAP - timeFor(l.path.speed(), CHUNK_BYTES));

function assign(p: Phone, c: Forecast, pieces: Pieces): Forecast {
  const { cut, joiner } = p.fetch!;
  const left = cut.bytes(pieces) - joiner.holds(common(pieces, c.lane.asked));
  c.pieces = pieces;
  c.done = pieces === 0 ? 0 : c.ready + timeFor(c.lane.path.speed(), left);
  return c;
}

const latest = (lanes: Forecast[]) => lanes.reduce((worst, c) => (c.done > worst.done ? c : worst));

function soonest(p: Phone, lanes: Forecast[], i: number): Forecast {
  const doneWith = (c: Forecast) => assign(p, { ...c }, union(c.pieces, piece(i))).done;
  return lanes.reduce((best, c) => (doneWith(c) < doneWith(best) ? c : best));
}

function adopt(p: Phone, lanes: Forecast[]): void {
  const f = p.fetch!;
  const orphans = f.lanes.reduce((rest, l) => without(rest, l.pieces), without(f.cut.all, f.joiner.full));
  if (orphans === 0) return;
  for (const i of indexes(orphans)) {
    const to = soonest(p, lanes, i);
    assign(p, to, union(to.pieces, piece(i)));
  }
  let rest = orphans;
  for (const c of lanes) {
    const run = head(rest, size(common(c.pieces, orphans)));
    c.lane.pieces = union(c.lane.pieces, run);
    rest = without(rest, run);
    assign(p, c, union(without(c.pieces, orphans), run));
  }
}

function steal(p: Phone, lanes: Forecast[]): void {
  const waste = div((WASTE_GAIN / MILLISECOND) * p.wasted, p.fetch!.cut.length) * MILLISECOND;
  for (const thief of lanes) {
    const dry = thief.done - thief.lane.path.rtt - STEAL_AHEAD;
    const queued = thief.lane.turn > p.now + STEAL_FOR;
    if (p.now < dry && !queued) {
      p.wakeAt(Math.max(dry, p.now + LOOK_EVERY));
      continue;
    }
    while (thief.done < thief.ready + STEAL_AHEAD + STEAL_FOR) {
      const from = latest(lanes);
      if (from === thief || from.pieces === 0 || from.done <= p.viewing.due - MARGIN - STEAL_FOR) break;
      const loot = piece(last(from.pieces));
      const taking = assign(p, { ...thief }, union(thief.pieces, loot));
      const gain = STEAL_GAIN + (distrusts(p, from.lane.path) ? 0 : waste);
      if (taking.done > from.done - gain) break;
      Object.assign(thief, taking);
      assign(p, from, without(from.pieces, loot));
    }
  }
  for (const c of lanes) c.lane.pieces = c.pieces;
}

function sooner(p: Phone, lanes: Forecast[]): { rung: Rung; done: Duration } {
  const f = p.fetch!;
  let best = { rung: 0, done: Infinity };
  const lowest = least(p, lanes);
  for (let rung = Math.min(f.rung - 1, p.grant().grant.rung); rung >= lowest; rung--) {
    if (best.done <= inTime(p, best.rung, LAST_MARGIN)) break;
    if (rung === 0) lanes = withUnplanned(p, lanes);
    best = { rung, done: together(lanes, f.offer.sizes[rung]) + latest(lanes).lane.path.rtt };
  }
  return best;
}

function least(p: Phone, lanes: Forecast[]): Rung {
  if (!holdsOn(p)) return 0;
  lanes = withUnplanned(p, lanes);
  const by = p.viewing.due + SHORT_STALL - MARGIN / 2;
  const silent = lanes.every((c) => c.lane.doubt !== 0);
  return (silent && p.now < by) || together(lanes, p.fetch!.offer.sizes[0]) < by ? floor(p) : 0;
}

function withUnplanned(p: Phone, lanes: Forecast[]): Forecast[] {
  const unplanned = usable(p, 0).filter((a) => !a.tick.planned && !lanes.some((c) => c.lane.path === a));
  return lanes.concat(
    unplanned.map((a) => new Lane(a)).map((lane) => ({ lane, pieces: 0, ready: ready(p, lane), done: 0 })),
  );
}

function together(lanes: Forecast[], bytes: number): Duration {
  const inTurn = [...lanes].sort((a, b) => a.ready - b.ready);
  let kbps = 0;
  for (let i = 0; ; i++) {
    const c = inTurn[i];
    const next = inTurn.at(i + 1);
    kbps += c.lane.path.speed();
    const done = c.ready + timeFor(kbps, bytes);
    if (!next || done <= next.ready) return done;
    bytes -= bytesIn(kbps, next.ready - c.ready);
  }
}
