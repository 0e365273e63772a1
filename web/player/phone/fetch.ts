import { Manifest } from "../manifest";
import { type Pieces, head, indexes, sameRef, union, without } from "../media";
import { type LinkID, MILLISECOND, SEGMENT_TIME, div, shareOn, timeFor } from "../plan";
import { type Message, Reason } from "../proto";
import { type Outlook, lateness, ready } from "./forecast";
import { hold } from "./lead";
import { sizeBy, worthChanging } from "./listing";
import { type Offer, REPAIR_TIME, Path } from "./path";
import { usable } from "./paths";
import { Occasion, chooseRung, notePlayed } from "./rung";
import { Fetch, Lane, MARGIN, State, buffer, up, waiting } from "./state";
import { fail, noteLate } from "./trust";

const QUARANTINE_FOR = 500 * MILLISECOND;
export const RETRY_AFTER = 300 * MILLISECOND;

export function start(p: State, why: Occasion, o: Offer, ahead?: Outlook): boolean {
  const rung = chooseRung(p, why, o, ahead);
  if (rung === p.fetch?.rung && why !== Occasion.SizeCorrected) return false;
  const late = p.fetch?.lanes.filter((l) => l.lateness !== 0) ?? [];
  abandon(p);
  const { plan, grant } = p.grant();
  const f = (p.fetch = new Fetch(p.viewing.id.feed, o, rung, p.now, plan, grant.rung));
  for (const l of late) f.lane(l.path).lateness = l.lateness;

  const paths = usable(p, rung);
  const total = paths.reduce((sum, a) => sum + shareOn(grant, a.link), 0);
  if (total === 0 || p.now >= p.viewing.due || late.length > 0) return true;
  if (paths.every((a) => a.tick.overloaded)) {
    const most = paths.reduce((best, a) => (shareOn(grant, a.link) > shareOn(grant, best.link) ? a : best));
    f.lane(most).pieces = f.layout.all;
    return true;
  }
  let sum = 0;
  let dealt = 0;
  for (const a of paths) {
    sum += shareOn(grant, a.link);
    const upTo = head(f.layout.all, div(2 * sum * f.layout.count + total, 2 * total));
    f.lane(a).pieces = without(upTo, dealt);
    dealt = upTo;
  }
  return true;
}

export function abandon(p: State): void {
  const f = p.fetch;
  if (!f) return;
  for (const l of f.lanes) cancel(p, l, l.asked);
  p.wasted += f.joiner.holds(f.layout.all);
  p.fetch = undefined;
}

function cancel(p: State, l: Lane, pieces: Pieces): void {
  if (pieces === 0) return;
  p.send(l.path, { type: "cancel", id: l.id, pieces });
  l.asked = without(l.asked, pieces);
}

export const laneOf = (p: State, from: Path, id: number) =>
  p.fetch?.lanes.find((l) => id !== 0 && l.path === from && l.id === id);

export function ask(p: State): void {
  const f = p.fetch!;
  const everyLink = p.now >= p.viewing.due - MARGIN;
  const remind = !f.joiner.manifest && p.reached(f.remindAt);
  if (remind) {
    f.remindAt = p.now + REPAIR_TIME;
    p.wakeAt(f.remindAt);
    for (const a of p.paths) f.lane(a);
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
    const due = p.viewing.due - p.now - timeFor(l.path.kbps(), f.layout.bytes(l.pieces));
    p.send(l.path, {
      type: "request",
      id: l.id,
      take: f.offer.take,
      seq: f.offer.seq,
      rung: l.pieces === 0 && f.rung > l.path.top() ? 0 : f.rung,
      pieces: more,
      due,
      manifest,
      opening: false,
    });
    l.asked = l.pieces;
    l.ever = union(l.ever, more);
    l.path.expectAnswer(p.now);
    p.wakeAt(l.path.downAt());
  }
}

export function queued(p: State, from: Path, m: Message<"queued">): void {
  const l = laneOf(p, from, m.id);
  if (!l) return;
  l.turn = p.now + Math.max(0, m.wait);
  l.lateness = 0;
  l.standing.delivering = false;
}

export function refused(p: State, from: Path, m: Message<"refused">): void {
  if (m.reason === Reason.NoPlan) from.tick.planned = false;
  if (m.id === from.opening?.id) from.opening = undefined;
  const l = laneOf(p, from, m.id);
  if (!l) return;
  noteLate(p, l);
  closeLane(p, l);
  l.refused = p.now + RETRY_AFTER;
}

export function closeLane(p: State, l: Lane): void {
  cancel(p, l, l.asked);
  Object.assign(l, new Lane(l.path), { refused: l.refused, standing: l.standing });
}

export function takeManifest(p: State, from: Path, m: Message<"manifest">): void {
  const l = laneOf(p, from, m.id);
  const f = p.fetch!;
  if (!l || f.joiner.manifest) return;
  const manifest = Manifest.open(m.signed, p.config.manifestKeys);
  if (!manifest || !sameRef(manifest.ref, { ...f.ref, rung: manifest.ref.rung })) {
    return quarantine(p, l);
  }
  if (!confirms(p, manifest)) return;
  f.offer.proven = true;
  if (manifest.ref.rung !== f.rung) return;
  if (manifest.layout.length !== f.layout.length) return resize(p, manifest.layout.length);
  f.joiner.manifest = manifest;
  check(p);
}

function resize(p: State, bytes: number): void {
  const { offer, rung } = p.fetch!;
  for (const a of p.paths.filter((a) => rung < a.ladder.length)) {
    const told = sizeBy(a, offer, rung);
    if (told < bytes || (told > bytes && a.listing.has(offer))) fail(p, a);
  }
  offer.sizes[rung] = bytes;
  start(p, Occasion.SizeCorrected, offer);
  p.fetch!.remindAt = p.now;
}

export function takeChunk(p: State, from: Path, m: Message<"chunk">): void {
  const l = laneOf(p, from, m.id);
  let taken = 0;
  if (l) {
    const f = p.fetch!;
    const before = f.joiner.full;
    taken = f.joiner.write(from.link, m.offset, m.bytes, l.ever, l.pieces);
    if (taken > 0) {
      l.turn = Math.min(p.now, l.turn + 2 * timeFor(from.speed(), m.bytes.length));
      l.lateness = lateness(p, l);
    }
    check(p);
    const filled = without(f.joiner.full, before);
    l.asked = without(l.asked, filled);
    l.standing.delivering ||= filled !== 0;
    for (const other of f.lanes) other.pieces = without(other.pieces, filled);
  }
  if (m.id >= p.viewing.firstID) p.wasted += m.bytes.length - taken;
}

function check(p: State): void {
  const f = p.fetch!;
  for (const i of indexes(f.joiner.check())) {
    const { bytes, liar } = f.joiner.reject(i);
    p.wasted += bytes;
    const a = p.paths.find((a) => a.link === liar);
    if (a) quarantine(p, f.lane(a));
  }
}

function quarantine(p: State, l: Lane): void {
  l.path.quarantinedUntil = p.now + Math.max(QUARANTINE_FOR, buffer(p));
  fail(p, l.path);
  closeLane(p, l);
}

export function finish(p: State): void {
  const { fetch: f, viewing: v } = p;
  const bytes = f?.joiner.whole();
  if (!f || !bytes) return;
  const links = new Map<LinkID, number>();
  for (const l of f.lanes) {
    cancel(p, l, l.asked);
    const kept = f.joiner.holds(f.joiner.from(l.path.link));
    if (kept > 0) links.set(l.path.link, kept);
  }
  const plays = Math.max(p.now, v.due);
  const segment = {
    viewing: v.number,
    ref: f.ref,
    bytes,
    requested: f.requested,
    done: p.now,
    plays,
    plan: f.plan,
    grantedRung: f.grantedRung,
    links,
    sources: f.joiner.sources() as LinkID[],
    wasted: p.wasted,
  };
  hold(p, segment, f.offer);
  p.reporter.waited += waiting(p);
  p.reporter.admitted ||= v.played > 0 && usable(p, 1).length === 0;
  notePlayed(p, f.rung);
  p.fetch = undefined;
  p.wasted = 0;
  v.due = plays + SEGMENT_TIME;
  v.pass(p.now, f.offer);
}

function confirms(p: State, m: Manifest): boolean {
  const { offer } = p.fetch!;
  const first = p.viewing.noteDate(offer.take, m.date);
  if (m.length !== offer.length) offer.from.listing.entries = [];
  else if (!first || p.viewing.played === 0 || worthChanging(p, offer)) return true;
  fail(p, offer.from);
  abandon(p);
  return false;
}
