// A viewer's logic, with no I/O. This folder follows internal/core/phone name by name, and the reasons for what it does
// are written there. Change the Go first: phone.test.ts fails until the two decide alike again.
import { Kind } from "../media";
import type { Duration, Grant, Kbps, LinkID, PathReport, PlanID } from "../plan";
import type { FromLink, FromPhone } from "../proto";
import { accepted, greeting, lost, rejected, welcomed } from "./dial";
import { ask, finish, queued, refused, takeChunk, takeManifest } from "./fetch";
import { takeGrant, weighGrants } from "./grant";
import { handOver } from "./lead";
import { list } from "./listing";
import { begin, mustWait, noteWithdrawal, review } from "./next";
import { dealOpenings, picked } from "./opening";
import { Listing, type Reach } from "./path";
import { allowForOversleep, describePaths, move, watchPaths } from "./paths";
import { report } from "./report";
import { rescue } from "./rescue";
import { noteRungHistory } from "./rung";
import { type Output, State, buffer, pathTo, sendWatch, waiting } from "./state";
import { Viewing } from "./viewing";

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

export type ConnectionEvent = "accepted" | "lost" | "rejected";

export class Phone extends State {
  /** Starts a new viewing of a feed, by its short or full name, and returns its number. The empty name stops watching. */
  watch(now: Duration, name: string): number {
    this.now = now;
    this.reporter.waited += waiting(this);
    [this.fetch, this.held] = [undefined, []];
    this.viewing = new Viewing(this.viewing.number + 1, name, now, this.lastID + 1);
    weighGrants(this);
    for (const a of this.paths) a.opening = undefined;
    if (!mustWait(this)) dealOpenings(this);
    for (const a of this.paths) {
      a.listing = new Listing();
      sendWatch(this, a);
    }
    this.advance(now);
    return this.viewing.number;
  }

  /** Replaces the links that the phone reaches. */
  move(now: Duration, reach: Reach[]): void {
    this.now = now;
    const hadNone = this.paths.length === 0;
    move(this, reach);
    if (hadNone && !mustWait(this)) dealOpenings(this);
    this.advance(now);
  }

  /** A new connection's first frame. */
  greeting(now: Duration, link: LinkID): FromPhone[] {
    this.now = now;
    return greeting(this, pathTo(this, link));
  }

  /** Says what has become of a dial or its connection. */
  connection(now: Duration, link: LinkID, event: ConnectionEvent): void {
    this.now = now;
    const a = pathTo(this, link);
    if (a) ({ accepted, lost, rejected })[event](this, a);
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
    if (m.type === "tick") {
      from.tick = { ...m };
      if (m.omitted) from.omitted = now;
    }
    from.hear(now);
    switch (m.type) {
      case "granted":
        return takeGrant(from, now, m);
      case "listed":
        if (m.viewing === this.viewing.number && this.viewing.fits(m.listing)) list(from, now, m.listing);
        break;
      case "picked":
        if (!this.fetch) {
          weighGrants(this);
          begin(this);
        }
        return picked(this, from, m);
      case "queued":
        return queued(this, from, m);
      case "manifest":
        return takeManifest(this, from, m);
      case "chunk":
        return takeChunk(this, from, m);
      case "refused":
        return refused(this, from, m);
    }
  }

  advance(now: Duration): void {
    this.now = now;
    allowForOversleep(this, now - this.out.wake);
    this.out.wake = Infinity;
    finish(this);
    handOver(this);
    watchPaths(this);
    noteWithdrawal(this);
    weighGrants(this);
    noteRungHistory(this);
    if (this.fetch) review(this);
    if (!this.fetch) begin(this);
    if (this.fetch) rescue(this);
    if (this.fetch) ask(this);
    report(this);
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
      kind: viewing.kind(),
      ended: viewing.ended,
    };
  }
}
