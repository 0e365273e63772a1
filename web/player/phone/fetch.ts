import { Joiner, Tally } from "../joiner";
import { Manifest } from "../manifest";
import { type Duration, type LinkID, MILLISECOND, type PlanID, type Rung, SEGMENT_TIME } from "../plan";
import { div, shareOn, timeFor } from "../plan";
import { Cut, type Pieces, type Ref, common, head, indexes, piece, sameRef, union, without } from "../segment";
import { type Message, Reason } from "../wire";
import { MARGIN } from "./choose";
import { type Offer, resize } from "./listing";
import { PATIENCE, type Path, SHUN_FOR, up, usable } from "./path";
import type { Phone } from "./phone";
import { waiting } from "./report";
import { doubt, ready } from "./rescue";
import { floor } from "./settled";
import { fail, letDown } from "./trust";
import { buffer } from "./viewing";

export const RETRY_AFTER = 300 * MILLISECOND;

/** One path's part in a fetch. */
export class Lane {
  id = 0;
  pieces: Pieces = 0;
  asked: Pieces = 0;
  ever: Pieces = 0;
  tally = new Tally();
  manifest = false;
  turn: Duration = 0;
  doubt: Duration = 0;
  refused: Duration = 0;
  since: Duration = 0;

  constructor(readonly path: Path) {}
}

/** One segment at one rung on its way. */
export class Fetch {
  readonly ref: Ref;
  readonly cut: Cut;
  readonly joiner: Joiner;
  readonly lanes: Lane[] = [];
  remindAt: Duration;
  tainted = false;

  constructor(
    feed: string,
    readonly offer: Offer,
    readonly rung: Rung,
    readonly requested: Duration,
    readonly plan: PlanID,
    readonly grantedRung: Rung,
  ) {
    this.ref = { feed, take: offer.take, seq: offer.seq, rung };
    this.remindAt = requested + PATIENCE;
    this.cut = new Cut(offer.sizes[rung]);
    this.joiner = new Joiner(this.cut);
  }

  lane(a: Path): Lane {
    if (!this.lanes.some((l) => l.path === a)) this.lanes.push(new Lane(a));
    return this.lanes.find((l) => l.path === a)!;
  }

  /** The link that brought the most of each piece that has been accepted. */
  sources(): (LinkID | undefined)[] {
    const sources = new Array(this.cut.count).fill(undefined);
    for (const i of indexes(this.joiner.checked)) {
      sources[i] = this.lanes.reduce((most, l) => (l.tally.of[i] > most.tally.of[i] ? l : most)).path.link;
    }
    return sources;
  }
}

export function start(p: Phone, o: Offer, rung: Rung): void {
  const doubted = p.fetch?.lanes.filter((l) => l.doubt !== 0) ?? [];
  abandon(p);
  const { plan, grant } = p.grant();
  const f = (p.fetch = new Fetch(p.viewing.id.feed, o, rung, p.now, plan, grant.rung));
  for (const l of doubted) f.lane(l.path).doubt = l.doubt;

  const paths = usable(p, rung);
  const total = paths.reduce((sum, a) => sum + shareOn(grant, a.link), 0);
  if (total === 0 || p.now >= p.viewing.due || doubted.length > 0) return;
  let sum = 0;
  let dealt = 0;
  for (const a of paths) {
    sum += shareOn(grant, a.link);
    const upTo = head(f.cut.all, div(2 * sum * f.cut.count + total, 2 * total));
    f.lane(a).pieces = without(upTo, dealt);
    dealt = upTo;
  }
}

export function abandon(p: Phone): void {
  const f = p.fetch;
  if (!f) return;
  for (const l of f.lanes) cancel(p, l, l.asked);
  p.wasted += f.joiner.holds(f.cut.all);
  p.fetch = undefined;
}

function cancel(p: Phone, l: Lane, pieces: Pieces): void {
  if (pieces === 0) return;
  p.send(l.path, { type: "cancel", id: l.id, pieces });
  l.asked = without(l.asked, pieces);
}

const laneOf = (p: Phone, from: Path, id: number) =>
  p.fetch?.lanes.find((l) => id !== 0 && l.path === from && l.id === id);

export function ask(p: Phone): void {
  const f = p.fetch!;
  const everyLink = p.now >= p.viewing.due - MARGIN;
  const remind = !f.joiner.manifest && p.reached(f.remindAt);
  if (remind) {
    f.remindAt = p.now + PATIENCE;
    p.wakeAt(f.remindAt);
    for (const a of p.paths) f.lane(a);
  }
  for (const l of f.tainted ? f.lanes : []) {
    const moved = without(without(l.ever, l.pieces), f.joiner.full);
    l.ever = without(l.ever, moved);
    drop(p, common(moved, l.tally.pieces()));
  }
  let manifestAsked = false;
  for (const l of f.lanes) {
    cancel(p, l, without(l.asked, l.pieces));
    const more = without(l.pieces, l.asked);
    if (more === 0 && !(remind && up(p, l.path))) continue;
    if (l.asked === 0) [l.turn, l.since] = [ready(p, l), p.now];
    l.id ||= ++p.lastID;
    const manifest: boolean = remind || (!f.joiner.manifest && !l.manifest && (everyLink || !manifestAsked));
    l.manifest ||= manifest;
    manifestAsked ||= manifest;
    const due = p.viewing.due - p.now - timeFor(l.path.kbps(), f.cut.bytes(l.pieces));
    p.send(l.path, {
      type: "request",
      id: l.id,
      take: f.offer.take,
      seq: f.offer.seq,
      rung: f.rung,
      pieces: more,
      due,
      manifest,
    });
    l.asked = l.pieces;
    l.ever = union(l.ever, more);
    l.path.question(p.now);
    p.wakeAt(l.path.downAt());
  }
}

export function queued(p: Phone, from: Path, m: Message<"queued">): void {
  const l = laneOf(p, from, m.id);
  if (!l) return;
  l.turn = p.now + Math.max(0, m.wait);
  l.doubt = 0;
}

export function refused(p: Phone, from: Path, m: Message<"refused">): void {
  if (m.reason === Reason.NoPlan) from.tick.planned = false;
  const l = laneOf(p, from, m.id);
  if (!l) return;
  letDown(p, l);
  closeLane(p, l);
  l.refused = p.now + RETRY_AFTER;
}

export function closeLane(p: Phone, l: Lane): void {
  cancel(p, l, l.asked);
  Object.assign(l, new Lane(l.path), { tally: l.tally, refused: l.refused });
}

function drop(p: Phone, pieces: Pieces): void {
  const f = p.fetch!;
  pieces = without(pieces, f.joiner.checked);
  p.wasted += f.joiner.drop(pieces);
  for (const l of f.lanes) {
    l.tally.forget(pieces);
    cancel(p, l, common(l.asked, pieces));
  }
}

export function described(p: Phone, from: Path, m: Message<"manifest">): void {
  const l = laneOf(p, from, m.id);
  const f = p.fetch!;
  if (!l || f.joiner.manifest) return;
  const manifest = Manifest.open(m.signed, p.config.manifestKeys);
  if (!manifest || !sameRef(manifest.ref, f.ref)) {
    return shun(p, l);
  }
  f.offer.proven = true;
  if (manifest.cut.length !== f.cut.length) return resize(p, manifest.cut.length);
  f.joiner.manifest = manifest;
  check(p);
}

export function arrived(p: Phone, from: Path, m: Message<"chunk">): void {
  const l = laneOf(p, from, m.id);
  let taken = 0;
  if (l) {
    const f = p.fetch!;
    const before = f.joiner.full;
    taken = f.joiner.write(m.offset, m.bytes, l.ever, l.tally);
    l.asked = without(l.asked, without(f.joiner.full, before));
    for (const other of f.lanes) other.pieces = without(other.pieces, f.joiner.full);
    if (taken > 0) {
      l.turn = Math.min(p.now, l.turn + 2 * timeFor(from.speed(), m.bytes.length));
      l.doubt = doubt(p, l);
    }
    check(p);
  }
  if (m.id >= p.viewing.firstID) p.wasted += m.bytes.length - taken;
}

function check(p: Phone): void {
  const f = p.fetch!;
  for (const i of indexes(f.joiner.check())) {
    for (const l of f.lanes) {
      if (l.tally.of[i] === f.cut.bytes(piece(i))) shun(p, l);
      else if (l.tally.of[i] > 0) {
        closeLane(p, l);
        f.tainted = true;
      }
    }
    drop(p, piece(i));
  }
}

function shun(p: Phone, l: Lane): void {
  l.path.shunned = p.now + Math.max(SHUN_FOR, buffer(p));
  fail(p, l.path);
  closeLane(p, l);
  drop(p, l.tally.pieces());
}

export function finish(p: Phone): void {
  const { fetch: f, viewing: v } = p;
  const bytes = f?.joiner.whole();
  if (!f || !bytes) return;
  const links = new Map<LinkID, number>();
  for (const l of f.lanes) {
    cancel(p, l, l.asked);
    const kept = l.tally.bytes(f.cut.all);
    if (kept > 0) links.set(l.path.link, (links.get(l.path.link) ?? 0) + kept);
  }
  const plays = Math.max(p.now, v.due);
  p.out.segments.push({
    viewing: v.number,
    ref: f.ref,
    bytes,
    requested: f.requested,
    done: p.now,
    plays,
    plan: f.plan,
    grantedRung: f.grantedRung,
    links,
    sources: f.sources() as LinkID[],
    wasted: p.wasted,
  });
  p.reporter.waited += waiting(p);
  p.reporter.admitted ||= v.played > 0 && usable(p, 1).length === 0;
  p.footing.fallen = f.rung < floor(p);
  p.fetch = undefined;
  p.wasted = 0;
  v.due = plays + SEGMENT_TIME;
  v.pass(p.now, f.offer);
}
