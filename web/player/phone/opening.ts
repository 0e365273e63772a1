// What opening.go asks of next.go is done in phone.ts here, and watchFor is in state.ts, to keep the imports one way.
import { Layout, MAX_PIECES, common, piece, size, union, without } from "../media";
import { GRANT_LIFE, SEGMENT_TIME, bytesIn, timeFor } from "../plan";
import type { Message } from "../proto";
import { closeLane, laneOf } from "./fetch";
import type { Offer, Path } from "./path";
import { usable } from "./paths";
import { Occasion, chooseRung } from "./rung";
import { Fetch, State } from "./state";
import { distrusts } from "./trust";

const OPENING_LIFE = GRANT_LIFE;

export function dealOpenings(p: State): void {
  if (p.viewing.name === "" || p.paths.length === 0) return;
  const sizes = p.ladder().map((kbps) => bytesIn(kbps, SEGMENT_TIME));
  if (sizes.length === 0) sizes.push(0);
  const rung = chooseRung(p, Occasion.NewSegment, { sizes });
  const trusted = usable(p, rung).filter((a) => !distrusts(p, a));
  const shares =
    trusted.length > 0
      ? trusted.map((a) => ({ a, kbps: a.speed(), pieces: 0 }))
      : p.paths.map((a) => ({ a, kbps: a.kbps(), pieces: 0 }));
  const layout = new Layout(sizes[rung]);
  const done = (s: (typeof shares)[0]) => timeFor(s.kbps, (size(s.pieces) + 1) * layout.pieceBytes);
  for (let i = 0; i < MAX_PIECES; i++) {
    const soonest = shares.reduce((best, s) => (done(s) < done(best) ? s : best));
    soonest.pieces = union(soonest.pieces, piece(i));
  }
  const { plan, grant } = p.grant();
  for (const { a, pieces } of shares.filter((s) => s.pieces !== 0)) {
    const due = -timeFor(a.kbps(), layout.bytes(pieces));
    a.opening = { id: 0, rung, pieces, due, sent: 0, plan, grantedRung: grant.rung };
  }
}

const awaits = (p: State, a: Path): boolean =>
  a.connected && !!a.opening?.id && p.now < a.opening.sent + OPENING_LIFE && p.viewing.played === 0;

export function startOpened(p: State, o: Offer): boolean {
  for (const a of p.paths) {
    if (!awaits(p, a) || a.opening!.rung >= o.sizes.length) continue;
    const { plan, grant } = p.grant();
    p.fetch ??= new Fetch(p.viewing.id.feed, o, a.opening!.rung, p.now, plan, grant.rung);
    adopt(p, a);
  }
  return p.fetch !== undefined;
}

function adopt(p: State, a: Path): void {
  const [f, o] = [p.fetch!, a.opening!];
  const asked = common(o.pieces, f.layout.all);
  const pieces = f.lanes.reduce((left, other) => without(left, f.joiner.from(other.path.link)), asked);
  for (const other of f.lanes) other.pieces = without(other.pieces, pieces);
  const l = f.lane(a);
  [l.id, l.pieces, l.asked, l.ever, l.manifest] = [o.id, pieces, asked, asked, true];
  [l.turn, l.since] = [o.sent + a.rtt, p.now];
  if (o.sent <= f.requested) [f.requested, f.plan, f.grantedRung] = [o.sent, o.plan, o.grantedRung];
  a.opening = undefined;
}

export function picked(p: State, from: Path, m: Message<"picked">): void {
  const [f, o] = [p.fetch, from.opening];
  const agrees = f !== undefined && f.offer.take === m.take && f.offer.seq === m.seq;
  if (o?.id && o.id === m.id) {
    if (agrees && f.rung === o.rung && awaits(p, from) && f.lane(from).id === 0) return adopt(p, from);
    p.send(from, { type: "cancel", id: o.id, pieces: o.pieces });
    from.opening = undefined;
  } else if (!agrees) {
    const l = laneOf(p, from, m.id);
    if (l) closeLane(p, l);
  }
}
