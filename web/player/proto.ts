// The messages of a path. internal/core/proto/phone.go says what each one means.
import { Malformed, Reader, Writer } from "./coder";
import type { Duration, Grant, Kbps, LinkID, PlanID, Report, Rung } from "./plan";
import { MAX_PATHS, MAX_RUNGS, Phase, PathState } from "./plan";
import { Kind, type Listing, MAX_SEGMENT_BYTES, MAX_TAKE, type Pieces } from "./media";

export const VERSION = 5;
export const PATH_URL = "/v1/path";
export const MAC_BYTES = 8;

const MAX_LINK_FRAME = 256 << 10;
const MAX_NAME_BYTES = 128;
const MAX_ENTRIES = 1024;
const MAX_SIGNED_BYTES = 2048;
const MAX_SEQ = 2 ** 48;
const MAX_DATE_MS = 2 ** 47;
const MAX_RUNG = MAX_RUNGS - 1;
const MAX_LINK = 2 ** 16 - 1;
const ALL_PIECES = 2 ** 32 - 1;

export type FromPhone =
  | { type: "hello"; version: number; ticket: string; stamp: Duration }
  | { type: "report"; stamp: Duration; report: Report }
  | { type: "watch"; stamp: Duration; viewing: number; feed: string; signalKbps: Kbps }
  | {
      type: "request";
      id: number;
      take: number;
      seq: number;
      rung: Rung;
      pieces: Pieces;
      due: Duration;
      manifest: boolean;
      opening: boolean;
    }
  | { type: "cancel"; id: number; pieces: Pieces };

export type FromLink =
  | { type: "welcome"; version: number; link: LinkID; ladder: Kbps[] }
  | {
      type: "tick";
      planned: boolean;
      draining: boolean;
      overloaded: boolean;
      pathKbps: Kbps;
      spareKbps: Kbps;
      backlog: Duration;
      slack: Duration;
      next: Duration;
      omitted: boolean;
    }
  | { type: "granted"; plan: PlanID; born: Duration; grant: Grant }
  | { type: "listed"; viewing: number; listing: Listing }
  | { type: "picked"; id: number; take: number; seq: number }
  | { type: "queued"; id: number; wait: Duration }
  | { type: "manifest"; id: number; signed: Uint8Array }
  | { type: "chunk"; id: number; offset: number; bytes: Uint8Array }
  | { type: "refused"; id: number; reason: Reason };

/** One kind of a link's messages. */
export type Message<T extends FromLink["type"]> = Extract<FromLink, { type: T }>;

export enum Reason {
  NoPlan = 1,
  NoSegment,
  TooMany,
}

/** Makes a frame of one message. */
export function encode(message: FromPhone): Uint8Array<ArrayBuffer> {
  const body = new Writer();
  const frame = new Writer();
  frame.bytes.push(writeBody(body, message));
  frame.count(body.bytes.length);
  return Uint8Array.from(frame.bytes.concat(body.bytes));
}

/** What to offer in the WebSocket handshake, in order to send a greeting. See internal/core/proto/greeting.go. */
export function subprotocols(greeting: FromPhone[]): string[] {
  const base64 = btoa(String.fromCharCode(...greeting.flatMap((message) => [...encode(message)])));
  return ["kestrel", base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")];
}

/** Writes a message's fields, and returns its kind. */
function writeBody(w: Writer, m: FromPhone): number {
  switch (m.type) {
    case "hello":
      w.count(m.version);
      w.text(m.ticket, 4096);
      w.millis(m.stamp);
      return 1;
    case "report":
      w.millis(m.stamp);
      writeReport(w, m.report);
      return 2;
    case "watch":
      w.millis(m.stamp);
      w.count(m.viewing);
      w.text(m.feed, MAX_NAME_BYTES);
      w.count(m.signalKbps);
      return 3;
    case "request":
      w.count(m.id);
      w.upTo(m.take, MAX_TAKE);
      w.upTo(m.seq, MAX_SEQ);
      w.upTo(m.rung, MAX_RUNG);
      w.upTo(m.pieces, ALL_PIECES);
      w.millis(m.due);
      w.flag(m.manifest);
      w.flag(m.opening);
      return 4;
    case "cancel":
      w.count(m.id);
      w.upTo(m.pieces, ALL_PIECES);
      return 5;
  }
}

export function writeReport(w: Writer, report: Report): void {
  w.upTo(report.phase, Phase.Playing);
  w.upTo(report.maxRung, MAX_RUNG);
  w.upTo(report.held, MAX_RUNG);
  w.count(report.bufferMs);
  w.count(report.waitedMs);
  w.list(report.paths, MAX_PATHS, (path) => {
    w.upTo(path.link, MAX_LINK);
    w.upTo(path.state, PathState.Corrupt);
    w.count(path.signalKbps);
  });
  w.upTo(report.seal?.dateMs ?? 0, MAX_DATE_MS);
  if (report.seal) w.list([...report.seal.mac], MAC_BYTES, (byte) => w.bytes.push(byte));
}

/** Yields a frame's messages, whose bytes point into the frame. It skips unknown kinds, and throws Malformed. */
export function* decode(frame: Uint8Array): Generator<FromLink> {
  if (frame.length > MAX_LINK_FRAME) throw new Malformed();
  for (const r = new Reader(frame); r.left > 0;) {
    const [kind] = r.take(1);
    const message = readBody(new Reader(r.blob(frame.length)), kind);
    if (message) yield message;
  }
}

// An object literal's fields are evaluated in order, so each of these lists the fields as they are on the wire.
function readBody(r: Reader, kind: number): FromLink | undefined {
  switch (kind) {
    case 16:
      return {
        type: "welcome",
        version: r.count(),
        link: r.upTo(MAX_LINK),
        ladder: r.list(MAX_RUNGS, () => r.count()),
      };
    case 17:
      return {
        type: "tick",
        planned: r.flag(),
        draining: r.flag(),
        overloaded: r.flag(),
        pathKbps: r.count(),
        spareKbps: r.count(),
        backlog: r.millis(),
        slack: r.millis(),
        next: r.millis(),
        omitted: r.flag(),
      };
    case 18:
      return {
        type: "granted",
        plan: { epoch: r.upTo(2 ** 64), slot: r.upTo(2 ** 64) },
        born: r.millis(),
        grant: readGrant(r),
      };
    case 19:
      return { type: "listed", viewing: r.count(), listing: readListing(r) };
    case 20:
      return { type: "queued", id: r.count(), wait: r.millis() };
    case 21:
      return { type: "manifest", id: r.count(), signed: r.blob(MAX_SIGNED_BYTES) };
    case 22:
      return { type: "chunk", id: r.count(), offset: r.upTo(MAX_SEGMENT_BYTES), bytes: r.take(r.left) };
    case 23:
      return { type: "refused", id: r.count(), reason: r.upTo(255) };
    case 24:
      return { type: "picked", id: r.count(), take: r.upTo(MAX_TAKE), seq: r.upTo(MAX_SEQ) };
  }
}

function readGrant(r: Reader): Grant {
  return {
    rung: r.upTo(MAX_RUNG),
    base: r.upTo(MAX_RUNG),
    waiting: r.flag(),
    split: r.list(MAX_PATHS, () => ({ link: r.upTo(MAX_LINK), kbps: r.count() })),
  };
}

function readListing(r: Reader): Listing {
  return {
    feed: r.text(MAX_NAME_BYTES),
    take: r.upTo(MAX_TAKE),
    kind: r.upTo(Kind.Replay),
    length: r.count(),
    entries: r.list(MAX_ENTRIES, () => ({
      seq: r.upTo(MAX_SEQ),
      age: r.millis(),
      sizes: r.list(MAX_RUNGS, () => r.upTo(MAX_SEGMENT_BYTES)),
    })),
  };
}
