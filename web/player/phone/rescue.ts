import { type Duration, MILLISECOND, PathState, type Rung, bytesIn, div, timeFor } from "../plan";
import { Kind, type Pieces, common, head, indexes, last, piece, size, union, without } from "../segment";
import { MARGIN, affordable } from "./choose";
import { type Lane, RETRY_AFTER, abandon, closeLane, start } from "./fetch";
import { PATIENCE, usable } from "./path";
import type { Phone } from "./phone";

const MOVE_GAIN = 15 * MILLISECOND;
const RESTART_GAIN = 80 * MILLISECOND;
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
  if (lower < f.rung && p.now < due && f.joiner.holds(f.cut.all) === 0 && p.grant().plan.epoch !== 0) {
    start(p, f.entry, lower);
    f = p.fetch!;
  }
  const lanes = forecasts(p);
  if (lanes.length === 0) return stranded(p);
  adopt(p, lanes);
  let { done } = latest(lanes);
  if (done > due - MARGIN) done = balance(p, lanes, done);
  if (done > due - MARGIN / 4) {
    const restart = sooner(p, lanes);
    if (restart.done < done - RESTART_GAIN) {
      start(p, f.entry, restart.rung);
      return rescue(p);
    }
  }
  p.wakeAt(p.now + Math.max(LOOK_EVERY, div(due - MARGIN - done, 2)));
}

function stranded(p: Phone): void {
  const f = p.fetch!;
  const v = p.viewing;
  if (f.rung > 0 && usable(p, f.rung).length === 0 && usable(p, 0).length > 0) {
    start(p, f.entry, 0);
    rescue(p);
  } else if (v.kind === Kind.Live && v.entries.length > 0 && v.entries[0].seq > f.entry.seq) {
    abandon(p);
    p.wakeAt(p.now);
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
    const missing = f.missing(l);
    const open = common(missing, l.asked) !== 0;
    if (open) a.expected = Math.min(a.expected, Math.max(l.turn, a.heard));
    if (a.state(p.now) !== PathState.Up || (!open && (p.now < l.refused || !paths.includes(a)))) {
      if (missing !== 0 || (l.id !== 0 && !a.connected)) closeLane(p, l);
      continue;
    }
    let ready = Math.max(l.turn, p.now + a.rtt + a.wait(p.viewing.due - p.now));
    if (open) {
      const overdue = p.now - l.turn - a.rtt - CHUNK_GAP - timeFor(a.speed(), CHUNK_BYTES);
      ready = Math.max(p.now, l.turn);
      l.doubt = 2 * Math.max(0, overdue);
      p.wakeAt(a.expected + PATIENCE);
    }
    lanes.push(assign(p, { lane: l, pieces: 0, ready: ready + l.doubt, done: 0 }, missing));
  }
  return lanes;
}

function assign(p: Phone, c: Forecast, pieces: Pieces): Forecast {
  const { cut, joiner } = p.fetch!;
  const left = cut.bytes(pieces) - joiner.holds(common(pieces, c.lane.pieces));
  c.pieces = pieces;
  c.done = pieces === 0 ? 0 : c.ready + timeFor(c.lane.path.speed(), left);
  return c;
}

const latest = (lanes: Forecast[]) => lanes.reduce((worst, c) => (c.done > worst.done ? c : worst));

function soonest(p: Phone, lanes: Forecast[], i: number, except?: Forecast): { to: Forecast; done: Duration } {
  let best = { to: lanes[0], done: Infinity };
  for (const to of lanes) {
    const { done } = assign(p, { ...to }, union(to.pieces, piece(i)));
    if (to !== except && done < best.done) best = { to, done };
  }
  return best;
}

function adopt(p: Phone, lanes: Forecast[]): void {
  const f = p.fetch!;
  const orphans = f.lanes.reduce((rest, l) => without(rest, l.pieces), f.cut.all);
  if (orphans === 0) return;
  for (const i of indexes(orphans)) {
    const { to } = soonest(p, lanes, i);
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

function balance(p: Phone, lanes: Forecast[], done: Duration): Duration {
  const f = p.fetch!;
  const trial = lanes.map((c) => ({ ...c }));
  for (let moves = 0; moves < 2 * f.cut.count; moves++) {
    const from = latest(trial);
    if (from.pieces === 0 || from.done <= p.viewing.due - 2 * MARGIN) break;
    const i = last(from.pieces);
    const { to, done: then } = soonest(p, trial, i, from);
    if (then >= from.done) break;
    assign(p, from, without(from.pieces, piece(i)));
    assign(p, to, union(to.pieces, piece(i)));
  }
  const balanced = latest(trial).done;
  if (balanced > done - MOVE_GAIN - div(Math.max(0, p.viewing.due - p.now), 10)) return done;
  trial.forEach((c, i) => {
    const gone = without(lanes[i].pieces, c.pieces);
    p.wasted += f.joiner.drop(gone);
    c.lane.pieces = union(without(c.lane.pieces, gone), c.pieces);
  });
  return balanced;
}

function sooner(p: Phone, lanes: Forecast[]): { rung: Rung; done: Duration } {
  const f = p.fetch!;
  let best = { rung: 0, done: Infinity };
  for (let rung = Math.min(f.rung - 1, p.grant().grant.rung); rung >= 0; rung--) {
    if (best.done <= p.viewing.due - MARGIN / 4) break;
    best = { rung, done: together(lanes, f.entry.sizes[rung]) + latest(lanes).lane.path.rtt };
  }
  return best;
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
