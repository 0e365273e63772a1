// A viewer's logic, with no I/O. This folder is internal/core/phone, file by file and name by name, and the reasons for
// what it does are written there. Change the Go first: phone.test.ts fails until the two decide alike again.
import { type Duration, type Grant, type Kbps, type LinkID } from "../plan";
import { NO_GRANT, fresh, takeGrant, weighGrants } from "./grant";
import { list, noteEnd, review } from "./listing";
import { type PathReport, type PlanID, type Rung } from "../plan";
import type { Kind, Ref } from "../segment";
import type { FromLink, FromPhone } from "../wire";
import { begin } from "./choose";
import { type Fetch, arrived, ask, described, finish, queued, refused } from "./fetch";
import { accepted, lost, opened, rejected, welcomed } from "./dial";
import { type Path, type Reach, describePaths, move, pathTo, watchPaths, excuse } from "./path";
import { Reporter, report } from "./report";
import { rescue } from "./rescue";
import { Footing, noteFooting } from "./settled";
import { Viewing, buffer } from "./viewing";

export interface Config {
  ticket: string;
  manifestKeys: Uint8Array[];
  /** How many of the lowest rungs the screen wants. Zero means all. */
  rungs: number;
  /** 32 bits, which decide the random part of the pauses between dials. */
  seed: number;
  /** The caller cannot see TCP's handshake, and so never reports "accepted". */
  blindDial: boolean;
}

/** A whole, checked segment. */
export interface Segment {
  viewing: number;
  ref: Ref;
  bytes: Uint8Array<ArrayBuffer>;
  requested: Duration;
  done: Duration;
  /** The later of done and the end of the viewing's previous segment. */
  plays: Duration;
  plan: PlanID;
  grantedRung: Rung;
  /** The bytes kept from each link. */
  links: Map<LinkID, number>;
  /** The link that brought the most of each piece. */
  sources: LinkID[];
  wasted: number;
}

/** The work that a phone hands its caller, to be done in the order of the fields. */
export interface Output {
  sends: { link: LinkID; message: FromPhone }[];
  segments: Segment[];
  hangups: LinkID[];
  dials: LinkID[];
  /** Call advance no later than this. */
  wake: Duration;
}

export interface Status {
  ladder: Kbps[];
  /** Plan and grant are zero while no fresh grant is in hand. */
  plan: PlanID;
  grant: Grant;
  paths: PathReport[];
  buffer: Duration;
  /** The fan has to wait for capacity. */
  waiting: boolean;
  kind: Kind;
  ended: boolean;
}

export type ConnectionEvent = "accepted" | "opened" | "lost" | "rejected";

export class Phone {
  paths: Path[] = [];
  now: Duration = 0;
  out: Output = { sends: [], segments: [], hangups: [], dials: [], wake: Infinity };

  granted = NO_GRANT;
  viewing = new Viewing(0, "", 0, 0);
  fetch?: Fetch;
  lastID = 0;
  wasted = 0;
  reporter = new Reporter();
  footing = new Footing();

  seed: number;

  constructor(readonly config: Config) {
    this.seed = config.seed;
  }

  /** Replaces the links that the phone reaches. */
  move(now: Duration, reach: Reach[]): void {
    this.now = now;
    move(this, reach);
    this.advance(now);
  }

  /** Says what has become of a dial or its connection. */
  connection(now: Duration, link: LinkID, event: ConnectionEvent): void {
    this.now = now;
    const a = pathTo(this, link);
    if (a) ({ accepted, opened, lost, rejected })[event](this, a);
    this.advance(now);
  }

  take(): Output {
    const { out } = this;
    this.out = { sends: [], segments: [], hangups: [], dials: [], wake: out.wake };
    return out;
  }

  /** Only notes what a message says: call advance after each frame. */
  receive(now: Duration, link: LinkID, m: FromLink): void {
    this.now = now;
    const from = pathTo(this, link);
    if (!from) return;
    if (m.type === "welcome") welcomed(this, from, m);
    if (!from.connected) return;
    if (m.type === "tick") [from.tick, from.ticked] = [{ ...m }, now];
    from.hear(now);
    switch (m.type) {
      case "granted":
        return takeGrant(from, now, m);
      case "listed":
        if (m.viewing === this.viewing.number && this.viewing.fits(m.listing)) list(from, now, m.listing);
        break;
      case "queued":
        return queued(this, from, m);
      case "manifest":
        return described(this, from, m);
      case "chunk":
        return arrived(this, from, m);
      case "refused":
        return refused(this, from, m);
    }
  }

  advance(now: Duration): void {
    this.now = now;
    excuse(this, now - this.out.wake);
    this.out.wake = Infinity;
    finish(this);
    watchPaths(this);
    noteEnd(this);
    weighGrants(this);
    noteFooting(this);
    if (this.fetch) review(this);
    if (!this.fetch) begin(this);
    if (this.fetch) rescue(this);
    if (this.fetch) ask(this);
    report(this);
  }

  wakeAt(t: Duration): void {
    this.out.wake = Math.min(this.out.wake, t);
  }

  /** Whether it is time t yet. If not, the phone wakes then. */
  reached(t: Duration): boolean {
    if (this.now < t) this.wakeAt(t);
    return this.now >= t;
  }

  send(to: Path, message: FromPhone): void {
    if (to.connected) this.out.sends.push({ link: to.link, message });
  }

  holdsGrant(): boolean {
    return fresh(this, this.granted);
  }

  /** The grant in hand, or zeros. */
  grant(): { plan: PlanID; grant: Grant } {
    return this.holdsGrant() ? this.granted : NO_GRANT;
  }

  ladder(): Kbps[] {
    return this.paths.reduce<Kbps[]>((most, a) => (a.connected && a.ladder.length > most.length ? a.ladder : most), []);
  }

  topRung(): Rung {
    return Math.min(Math.max(1, this.ladder().length), this.config.rungs || Infinity) - 1;
  }

  status(): Status {
    const { plan, grant } = this.grant();
    const { viewing } = this;
    return {
      ladder: this.ladder(),
      plan,
      grant,
      paths: describePaths(this),
      buffer: buffer(this),
      waiting: grant.waiting && buffer(this) === 0 && viewing.name !== "",
      kind: viewing.kind,
      ended: viewing.ended,
    };
  }
}
