import { Joiner } from "../joiner";
import { Manifest } from "../manifest";
import { type Duration, type LinkID, MILLISECOND, type PlanID, type Rung, SEGMENT_TIME } from "../plan";
import { div, shareOn, timeFor } from "../plan";
import { Cut, type Pieces, common, has, head, indexes, without } from "../segment";
import { type Message, Reason } from "../wire";
import { MARGIN } from "./choose";
import { PATIENCE, type Path, SHUN_FOR, usable } from "./path";
import type { Phone } from "./phone";
import { waiting } from "./report";
import type { Entry } from "./viewing";

export const RETRY_AFTER = 300 * MILLISECOND;

/** One path's part in a fetch. */
export class Lane {
  id = 0;
  pieces: Pieces = 0;
  asked: Pieces = 0;
  manifest = false;
  turn: Duration = 0;
  doubt: Duration = 0;
  refused: Duration = 0;

  constructor(readonly path: Path) {}
}

/** One segment at one rung on its way. */
export class Fetch {
  readonly cut: Cut;
  readonly joiner: Joiner;
  readonly lanes: Lane[] = [];

  constructor(
    readonly entry: Entry,
    readonly rung: Rung,
    readonly requested: Duration,
    readonly plan: PlanID,
    readonly grantedRung: Rung,
  ) {
    this.cut = new Cut(entry.sizes[rung]);
    this.joiner = new Joiner(this.cut);
  }

  missing(l: Lane): Pieces {
    return without(l.pieces, this.joiner.full);
  }

  lane(a: Path): Lane {
    if (!this.lanes.some((l) => l.path === a)) this.lanes.push(new Lane(a));
    return this.lanes.find((l) => l.path === a)!;
  }

  /** The link that brought each piece that has been accepted. */
  sources(): (LinkID | undefined)[] {
    const source = (i: number) => this.lanes.find((l) => has(common(l.pieces, this.joiner.checked), i))?.path.link;
    return indexes(this.cut.all).map(source);
  }
}

export function start(p: Phone, e: Entry, rung: Rung): void {
  abandon(p);
  const { plan, grant } = p.grant();
  const f = (p.fetch = new Fetch(e, rung, p.now, plan, grant.rung));

  const paths = usable(p, rung);
  const total = paths.reduce((sum, a) => sum + shareOn(grant, a.link), 0);
  if (total === 0 || p.now >= p.viewing.due) return;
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
  for (const l of f.lanes) cancel(p, l, without(l.asked, f.joiner.full));
  p.wasted += f.joiner.holds(f.cut.all);
  p.fetch = undefined;
}

function cancel(p: Phone, l: Lane, pieces: Pieces): void {
  if (pieces !== 0) p.send(l.path, { type: "cancel", id: l.id, pieces });
}

const laneOf = (p: Phone, from: Path, id: number) =>
  p.fetch?.lanes.find((l) => id !== 0 && l.path === from && l.id === id);

export function ask(p: Phone): void {
  const f = p.fetch!;
  const everyLink = p.now >= p.viewing.due - MARGIN;
  let manifestAsked = false;
  for (const l of f.lanes) {
    cancel(p, l, without(l.asked, l.pieces));
    const more = without(f.missing(l), l.asked);
    if (more !== 0) {
      if (common(l.asked, f.missing(l)) === 0) {
        l.turn = Math.max(l.turn, p.now + l.path.rtt + l.path.wait(p.viewing.due - p.now));
      }
      l.id ||= ++p.lastID;
      const manifest: boolean = !f.joiner.manifest && !l.manifest && (everyLink || !manifestAsked);
      l.manifest ||= manifest;
      manifestAsked ||= manifest;
      const due = p.viewing.due - p.now - timeFor(l.path.kbps(), f.cut.bytes(f.missing(l)));
      p.send(l.path, { type: "request", id: l.id, seq: f.entry.seq, rung: f.rung, pieces: more, due, manifest });
      l.path.question(p.now);
      p.wakeAt(l.path.expected + PATIENCE);
    }
    l.asked = l.pieces;
  }
}

export function queued(p: Phone, from: Path, m: Message<"queued">): void {
  const l = laneOf(p, from, m.id);
  if (l) l.turn = p.now + Math.max(0, m.wait);
}

export function refused(p: Phone, from: Path, m: Message<"refused">): void {
  if (m.reason === Reason.NoPlan) from.tick.planned = false;
  const l = laneOf(p, from, m.id);
  if (!l) return;
  closeLane(p, l);
  l.refused = p.now + RETRY_AFTER;
}

export function closeLane(p: Phone, l: Lane): void {
  const { joiner } = p.fetch!;
  cancel(p, l, without(l.asked, joiner.full));
  p.wasted += joiner.drop(l.pieces);
  const pieces = common(l.pieces, joiner.checked);
  Object.assign(l, new Lane(l.path), { pieces, asked: pieces, refused: l.refused });
}

export function described(p: Phone, from: Path, m: Message<"manifest">): void {
  const l = laneOf(p, from, m.id);
  const f = p.fetch!;
  if (!l || f.joiner.manifest) return;
  const manifest = Manifest.open(m.signed, p.config.manifestKeys);
  if (manifest?.ref.feed !== p.viewing.feed || manifest.ref.seq !== f.entry.seq || manifest.ref.rung !== f.rung) {
    return shun(p, l);
  }
  if (manifest.cut.length !== f.cut.length) {
    f.entry.sizes[f.rung] = manifest.cut.length;
    return abandon(p);
  }
  f.joiner.manifest = manifest;
  check(p);
}

export function arrived(p: Phone, from: Path, m: Message<"chunk">): void {
  const l = laneOf(p, from, m.id);
  let taken = 0;
  if (l?.manifest && !p.fetch!.joiner.manifest) {
    shun(p, l);
  } else if (l) {
    taken = p.fetch!.joiner.write(m.offset, m.bytes, l.pieces);
    if (taken > 0) l.turn = Math.min(p.now, l.turn + timeFor(from.speed(), taken));
    check(p);
  }
  if (m.id >= p.viewing.firstID) p.wasted += m.bytes.length - taken;
}

function check(p: Phone): void {
  const bad = p.fetch!.joiner.check();
  for (const l of p.fetch!.lanes) if (common(l.pieces, bad) !== 0) shun(p, l);
}

function shun(p: Phone, l: Lane): void {
  l.path.shunned = p.now + SHUN_FOR;
  closeLane(p, l);
}

export function finish(p: Phone): void {
  const { fetch: f, viewing: v } = p;
  if (!f || f.joiner.checked !== f.cut.all) return;
  const bytes = f.joiner.whole();
  if (!bytes) {
    abandon(p);
    return v.pass(f.entry.seq);
  }
  const plays = Math.max(p.now, v.due);
  p.out.segments.push({
    viewing: v.number,
    ref: { feed: v.feed, seq: f.entry.seq, rung: f.rung },
    bytes,
    requested: f.requested,
    done: p.now,
    plays,
    plan: f.plan,
    grantedRung: f.grantedRung,
    sources: f.sources() as LinkID[],
    wasted: p.wasted,
  });
  p.reporter.waited += waiting(p);
  p.reporter.admitted ||= v.played > 0 && usable(p, 1).length === 0;
  p.fetch = undefined;
  p.wasted = 0;
  v.due = plays + SEGMENT_TIME;
  v.played++;
  v.pass(f.entry.seq);
}
