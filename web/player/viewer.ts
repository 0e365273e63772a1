// Gives the phone's logic its sockets and its clock, as the Go package viewer does.
import type { Link } from "./discovery";
import { now } from "./clock";
import { Malformed } from "./coder";
import { PATH_URL } from "./generated";
import { type Config, type Part, Phone, type PhoneStatus } from "./phone/phone";
import type { Cue } from "./phone/seek";
import { type LinkID, MILLISECOND } from "./plan";
import { decode, encode, subprotocols } from "./proto";

/** The WebSocket status with which a link turns a ticket away. */
const POLICY_VIOLATION = 1008;

/** A link in use, and its present connection. */
interface Route {
  readonly link: Link;
  socket?: WebSocket;
  /** Why the link last turned the ticket away, until a later try ends otherwise. */
  refusal: string;
}

function hangUp(route: Route): void {
  const { socket } = route;
  if (!socket) return;
  socket.onmessage = socket.onclose = null;
  socket.close();
  route.socket = undefined;
}

export class Viewer {
  readonly phone: Phone;
  private readonly routes = new Map<LinkID, Route>();
  private timer = 0;

  /** `advanced` is called after each step of the phone's, with the parts that have come up to play. */
  constructor(
    config: Omit<Config, "entropy" | "zeroMs" | "seed" | "blindDial">,
    private readonly advanced: (parts: Part[]) => void,
  ) {
    this.phone = new Phone({
      ...config,
      zeroMs: Math.floor(Date.now() - now() / MILLISECOND),
      entropy: crypto.getRandomValues(new Uint32Array(4)).join(),
      seed: Math.floor(Math.random() * 2 ** 32),
      blindDial: true,
    });
  }

  /** Starts a new viewing. The empty name stops watching. */
  watch(feed: string, cue?: Cue): void {
    if (cue) this.phone.seek(now(), feed, cue);
    else this.phone.watch(now(), feed);
    this.advance();
  }

  /** Replaces the links in use. With none, the viewer holds no socket. */
  move(links: Link[]): void {
    for (const [id, route] of this.routes) {
      if (links.some((link) => link.id === id)) continue;
      hangUp(route);
      this.routes.delete(id);
    }
    for (const link of links) if (!this.routes.has(link.id)) this.routes.set(link.id, { link, refusal: "" });
    const reach = links.map(({ id }) => ({ link: id, signalKbps: 0 }));
    this.phone.move(now(), reach);
    this.advance();
  }

  status(): PhoneStatus {
    return this.phone.status(now());
  }

  admitted(): boolean {
    return this.phone.paths.all.some((path) => path.connected);
  }

  /** Why a link has turned the ticket away, if one has and none has taken it. */
  refusal(): string {
    if (this.admitted()) return "";
    return [...this.routes.values()].find((route) => route.refusal)?.refusal ?? "";
  }

  /** Whether there is no point in looking for other links. One link's refusal may be a lie. */
  refusedByAll(): boolean {
    return this.routes.size > 0 && [...this.routes.values()].every((route) => route.refusal);
  }

  private dial(route: Route): void {
    const greeting = subprotocols(this.phone.greeting(now(), route.link.id));
    const socket = (route.socket = new WebSocket(route.link.url.replace(/^http/, "ws") + PATH_URL, greeting));
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => this.receive(route, new Uint8Array(data));
    socket.onclose = ({ code, reason }) => {
      route.refusal = code === POLICY_VIOLATION ? reason : "";
      this.lose(route, code === POLICY_VIOLATION);
    };
  }

  private lose(route: Route, rejected: boolean): void {
    hangUp(route);
    this.phone.lost(now(), route.link.id, rejected);
    this.advance();
  }

  private receive(route: Route, frame: Uint8Array): void {
    route.refusal = "";
    const arrived = now();
    try {
      for (const message of decode(frame)) this.phone.receive(arrived, route.link.id, message);
    } catch (error) {
      if (error instanceof Malformed) return this.lose(route, false);
      throw error;
    }
    this.advance();
  }

  private advance(): void {
    const { sends, hangups, dials, parts, wake } = this.phone.advance(now());
    for (const { link, messages } of sends) this.routes.get(link)?.socket?.send(encode(messages));
    for (const [link, route] of this.routes) {
      if (hangups.includes(link)) hangUp(route);
      if (dials.includes(link)) this.dial(route);
    }
    clearTimeout(this.timer);
    if (wake < Infinity) this.timer = window.setTimeout(() => this.advance(), Math.ceil((wake - now()) / MILLISECOND));
    this.advanced(parts);
  }
}
