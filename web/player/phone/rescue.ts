import { common, head, indexes, last, piece, size, union, without } from "../media";
import { MILLISECOND, PathState, div } from "../plan";
import { RETRY_AFTER, closeLane, start } from "./fetch";
import { type Forecast, assign, lateness, latest, ready, together } from "./forecast";
import { usable } from "./paths";
import { Occasion, deadline } from "./rung";
import { LAST_MARGIN, MARGIN, State, up } from "./state";
import { distrusts, doubt, noteLate, noteVouching } from "./trust";

const STEAL_AHEAD = 10 * MILLISECOND;
const STEAL_FOR = 60 * MILLISECOND;
const STEAL_GAIN = 15 * MILLISECOND;
const WASTE_GAIN = 300 * MILLISECOND;
const LOOK_EVERY = 10 * MILLISECOND;

export function rescue(p: State): void {
  start(p, Occasion.LinksLate, p.fetch!.offer);
  const f = p.fetch!;
  const { due } = p.viewing;
  const lanes = forecasts(p);
  if (lanes.length === 0) {
    if (f.rung === 0 || usable(p, f.rung).length > 0 || usable(p, 0).length === 0) return p.wakeAt(p.now + RETRY_AFTER);
    start(p, Occasion.RungUnavailable, f.offer);
    return rescue(p);
  }
  distribute(p, lanes);
  const { done } = latest(lanes);
  if (done > due - MARGIN) steal(p, lanes);
  const ahead = { lanes, done: Math.min(done, together(lanes, f.layout.length - f.joiner.holds(f.layout.all))) };
  if (ahead.done > deadline(p, f.rung, LAST_MARGIN) && start(p, Occasion.FetchLate, f.offer, ahead)) return rescue(p);
  p.wakeAt(p.now + Math.max(LOOK_EVERY, div(due - MARGIN - done, 2)));
}

function forecasts(p: State): Forecast[] {
  const f = p.fetch!;
  const paths = usable(p, f.rung);
  for (const a of paths) f.lane(a);
  const lanes: Forecast[] = [];
  for (const l of f.lanes) {
    const a = l.path;
    const open = common(l.pieces, l.asked) !== 0;
    if (open) a.expected = Math.min(a.expected, Math.max(l.turn, a.heard));
    noteVouching(p, l);
    if (!up(p, a) || ((!open || distrusts(p, a)) && (p.now < l.refused || !paths.includes(a)))) {
      if (a.connected && a.state(p.now) === PathState.Down) l.pieces = 0;
      else if (l.pieces !== 0 || (l.id !== 0 && !a.connected)) {
        noteLate(p, l);
        closeLane(p, l);
      }
      continue;
    }
    let from = ready(p, l);
    if (open) {
      from = Math.max(p.now, l.turn);
      l.lateness = lateness(p, l);
      p.wakeAt(a.downAt());
    }
    const c = assign(p, { lane: l, pieces: 0, ready: from + l.lateness, done: 0 }, l.pieces);
    if (open && c.done > p.viewing.due - LAST_MARGIN) noteLate(p, l);
    c.ready += doubt(p, l);
    lanes.push(assign(p, c, l.pieces));
  }
  return lanes;
}

function soonest(p: State, lanes: Forecast[], i: number): Forecast {
  const doneWith = (c: Forecast) => assign(p, { ...c }, union(c.pieces, piece(i))).done;
  return lanes.reduce((best, c) => (doneWith(c) < doneWith(best) ? c : best));
}

function distribute(p: State, lanes: Forecast[]): void {
  const f = p.fetch!;
  const unassigned = f.lanes.reduce((rest, l) => without(rest, l.pieces), without(f.layout.all, f.joiner.full));
  if (unassigned === 0) return;
  for (const i of indexes(unassigned)) {
    const to = soonest(p, lanes, i);
    assign(p, to, union(to.pieces, piece(i)));
  }
  let rest = unassigned;
  for (const c of lanes) {
    const run = head(rest, size(common(c.pieces, unassigned)));
    c.lane.pieces = union(c.lane.pieces, run);
    rest = without(rest, run);
    assign(p, c, union(without(c.pieces, unassigned), run));
  }
}

function steal(p: State, lanes: Forecast[]): void {
  const waste = div((WASTE_GAIN / MILLISECOND) * p.wasted, p.fetch!.layout.length) * MILLISECOND;
  for (const thief of lanes) {
    const { overloaded } = thief.lane.path.tick;
    if (overloaded && (thief.pieces !== 0 || !p.reached(p.viewing.due - MARGIN))) continue;
    const dry = thief.done - thief.lane.path.rtt - STEAL_AHEAD;
    const queued = thief.lane.turn > p.now + STEAL_FOR;
    if (p.now < dry && !queued) {
      p.wakeAt(Math.max(dry, p.now + LOOK_EVERY));
      continue;
    }
    while (overloaded || thief.done < thief.ready + STEAL_AHEAD + STEAL_FOR) {
      const from = latest(lanes);
      if (from === thief || from.pieces === 0 || from.done <= p.viewing.due - MARGIN - STEAL_FOR) break;
      const stolen = piece(last(from.pieces));
      const taking = assign(p, { ...thief }, union(thief.pieces, stolen));
      const gain = STEAL_GAIN + (doubt(p, from.lane) > 0 ? 0 : waste);
      if (taking.done > from.done - gain) break;
      Object.assign(thief, taking);
      assign(p, from, without(from.pieces, stolen));
    }
  }
  for (const c of lanes) c.lane.pieces = c.pieces;
}
