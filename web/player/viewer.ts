// Gives the phone's logic its sockets and its clock, as the Go package viewer does.
import type { Link } from "./guide";
import { lost, move } from "./phone/path";
import { type Config, Phone, type Segment } from "./phone/phone";
import { watch } from "./phone/viewing";
import { type Duration, type LinkID, MILLISECOND } from "./plan";
import type { Ref } from "./segment";
import { PATH_URL, VERSION, decode, encode } from "./wire";

const FIRST_REDIAL_MS = 100;
const LAST_REDIAL_MS = 2000;
/** How long a link may take to welcome a new connection. */
const WELCOME_WITHIN_MS = 4000;
/** The WebSocket status with which a link turns a ticket away. */
const POLICY_VIOLATION = 1008;

const now = (): Duration => Math.round(performance.now() * MILLISECOND);

/** Keeps a WebSocket open to one link. */
class Line {
  /** Why the link last turned the ticket away, until a later try ends otherwise. */
  refusal = "";
  private socket?: WebSocket;
  private timer = 0;
  private redialMs = FIRST_REDIAL_MS;

  constructor(
    private readonly link: Link,
    private readonly ticket: string,
    private readonly onFrame: (frame: Uint8Array) => void,
    private readonly onLost: () => void,
  ) {
    this.dial();
  }

  send(frame: Uint8Array<ArrayBuffer>): void {
    this.socket?.send(frame);
  }

  /** Ends the connection, and makes another after a pause that is random, so that a hall does not return as one. */
  redial(): void {
    this.close();
    this.timer = window.setTimeout(() => this.dial(), this.redialMs * (0.5 + Math.random()));
    this.redialMs = Math.min(2 * this.redialMs, LAST_REDIAL_MS);
  }

  close(): void {
    clearTimeout(this.timer);
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    this.socket = undefined;
  }

  private dial(): void {
    const socket = (this.socket = new WebSocket(this.link.url.replace(/^http/, "ws") + PATH_URL));
    socket.binaryType = "arraybuffer";
    this.timer = window.setTimeout(() => this.fail(), WELCOME_WITHIN_MS);
    socket.onopen = () => socket.send(encode({ type: "hello", version: VERSION, ticket: this.ticket, stamp: now() }));
    socket.onmessage = ({ data }) => {
      clearTimeout(this.timer);
      this.redialMs = FIRST_REDIAL_MS;
      this.refusal = "";
      this.onFrame(new Uint8Array(data));
    };
    socket.onclose = ({ code, reason }) => {
      this.refusal = code === POLICY_VIOLATION ? reason : "";
      this.fail();
    };
  }

  fail(): void {
    this.redial();
    this.onLost();
  }
}

export interface Listener {
  /** This segment is on its way. */
  fetching(ref: Ref): void;
  segment(segment: Segment): void;
  /** Whether the last segment of a replay has been handed over. It is called often. */
  ended(ended: boolean): void;
}

export class Viewer {
  readonly phone: Phone;
  private readonly lines = new Map<LinkID, Line>();
  private timer = 0;

  constructor(
    config: Config,
    private readonly ticket: string,
    private readonly on: Listener,
  ) {
    this.phone = new Phone(config);
  }

  /** Starts a new viewing. The empty name stops watching. */
  watch(feed: string): void {
    watch(this.phone, now(), feed);
    this.carryOut();
  }

  /** Replaces the links in use. With none, the viewer holds no socket. */
  move(links: Link[]): void {
    for (const [id, line] of this.lines) {
      if (links.some((link) => link.id === id)) continue;
      line.close();
      this.lines.delete(id);
    }
    for (const link of links.filter(({ id }) => !this.lines.has(id))) {
      const onLost = () => {
        lost(this.phone, now(), link.id);
        this.carryOut();
      };
      this.lines.set(link.id, new Line(link, this.ticket, (frame) => this.receive(link.id, frame), onLost));
    }
    move(
      this.phone,
      now(),
      links.map(({ id }) => ({ link: id, signalKbps: 0 })),
    );
    this.carryOut();
  }

  /** Why a link has turned the ticket away, if one has and none has taken it. */
  refusal(): string {
    if (this.phone.paths.some((path) => path.connected)) return "";
    return [...this.lines.values()].find((line) => line.refusal)?.refusal ?? "";
  }

  /** Whether there is no point in looking for other links. One link's refusal may be a lie. */
  refusedByAll(): boolean {
    return [...this.lines.values()].every((line) => line.refusal);
  }

  private receive(link: LinkID, frame: Uint8Array): void {
    let messages;
    try {
      messages = [...decode(frame)];
    } catch {
      return this.lines.get(link)?.fail();
    }
    const arrived = now();
    for (const message of messages) this.phone.receive(arrived, link, message);
    this.advance();
  }

  private advance(): void {
    this.phone.advance(now());
    this.carryOut();
  }

  private carryOut(): void {
    const { sends, hangups, segments, wake } = this.phone.take();
    for (const { link, message } of sends) this.lines.get(link)?.send(encode(message));
    for (const link of hangups) this.lines.get(link)?.redial();
    clearTimeout(this.timer);
    if (wake < Infinity) this.timer = window.setTimeout(() => this.advance(), Math.ceil((wake - now()) / MILLISECOND));
    for (const segment of segments) this.on.segment(segment);
    this.on.ended(this.phone.viewing.ended);
    if (this.phone.fetch) this.on.fetching(this.phone.fetch.ref);
  }
}
