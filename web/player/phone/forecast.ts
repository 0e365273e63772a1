import { type Pieces, common } from "../media";
import { type Duration, MILLISECOND, type Rung, bytesIn, timeFor } from "../plan";
import { usable } from "./paths";
import { Lane, State } from "./state";
import { doubt, grants } from "./trust";

const CHUNK_GAP = 30 * MILLISECOND;
const CHUNK_BYTES = 4096;

/** When a lane will be done with the pieces that it is to bring. */
export interface Forecast {
  lane: Lane;
  pieces: Pieces;
  ready: Duration;
  done: Duration;
}

/** The forecast for a whole fetch. */
export interface Outlook {
  lanes: Forecast[];
  done: Duration;
}

export function ready(p: State, l: Lane): Duration {
  if (l.id !== 0) return Math.max(p.now + l.path.rtt, l.turn);
  return p.now + l.path.rtt + l.path.wait(p.viewing.due - p.now);
}

export const lateness = (p: State, l: Lane): Duration =>
  2 * Math.max(0, p.now - l.turn - l.path.rtt - CHUNK_GAP - timeFor(l.path.speed(), CHUNK_BYTES));

export function assign(p: State, c: Forecast, pieces: Pieces): Forecast {
  const { layout, joiner } = p.fetch!;
  const left = layout.bytes(pieces) - joiner.holds(common(pieces, c.lane.asked));
  c.pieces = pieces;
  c.done = pieces === 0 ? 0 : c.ready + timeFor(c.lane.path.speed(), left);
  return c;
}

export const latest = (lanes: Forecast[]) => lanes.reduce((worst, c) => (c.done > worst.done ? c : worst));

export function atLower(p: State, lanes: Forecast[], rung: Rung): Forecast[] {
  const f = p.fetch!;
  for (const a of usable(p, rung)) {
    const old = f.lane(a);
    const others = lanes.filter((c) => c.lane !== old);
    if (grants(p, a) < rung || grants(p, a) >= f.rung || (old.standing.vouched && others.length < lanes.length))
      continue;
    const lane = new Lane(a);
    lanes = [...others, { lane, pieces: 0, ready: ready(p, lane) + old.lateness + doubt(p, lane), done: 0 }];
  }
  return lanes;
}

export function together(lanes: Forecast[], bytes: number): Duration {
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
