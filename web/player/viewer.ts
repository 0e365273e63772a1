// Gives the phone's logic its sockets and its clock, as the Go package viewer does.
import type { Edge, Link } from "./discovery";
import { now } from "./clock";
import { Malformed } from "./coder";
import { PATH_URL } from "./generated";
import type { Route } from "./phone/paths/leg";
import { type Config, type Part, Phone, type PhoneStatus } from "./phone/phone";
import type { Cue } from "./phone/seek";
import { type EdgeID, type LinkID, MILLISECOND } from "./plan";
import { decode, encode, subprotocols } from "./proto";

/** The WebSocket status with which a link turns a ticket away. */
const POLICY_VIOLATION = 1008;
/** More headers than this in one frame would only let a link keep the browser busy. */
const MOST_PREPARED = 100;

/** The last dial to one server, which is an edge or a link with an address of its own. */
interface Call {
  socket?: WebSocket;
  /** Why the server last turned the ticket away, until a later try ends otherwise. */
  refusal: string;
  /** Nothing has come of this dial, so the next goes to the server's next address. */
  unanswered: boolean;
  turn: number;
}

/** `urls` has all the addresses that the venue has signed for an edge, if there are several. `url` is the one that answered last. */
export interface Server {
  url: string;
  urls?: string[];
}

function hangUp(call: Call | undefined): void {
  const socket = call?.socket;
  if (!socket) return;
  socket.onmessage = socket.onclose = null;
  socket.close();
  call.socket = undefined;
}

/** Does what one socket asks for in order, for as long as that is wanted. Nothing is put off unless there is something to wait for. */
class Turns {
  private last?: Promise<void>;

  constructor(private readonly wanted: () => boolean) {}

  after(awaited: Promise<unknown>[], act: () => void): void {
    if (!this.last && awaited.length === 0) return act();
    const turn = (this.last = Promise.allSettled([this.last, ...awaited]).then(() => {
      if (this.last === turn) this.last = undefined;
      if (this.wanted()) act();
    }));
  }
}

export class Viewer {
  readonly phone: Phone;
  private readonly servers = new Map<EdgeID, Server>();
  private readonly calls = new Map<EdgeID, Call>();
  private timer = 0;

  /** `advanced` is called after each step of the phone's, with the parts that have come up to play. */
  constructor(
    private readonly config: Omit<Config, "entropy" | "zeroMs" | "seed" | "blindDial" | "edges">,
    private readonly advanced: (parts: Part[]) => void,
  ) {
    this.phone = new Phone({
      ...config,
      zeroMs: Math.floor(Date.now() - now() / MILLISECOND),
      entropy: crypto.getRandomValues(new Uint32Array(4)).join(),
      seed: Math.floor(Math.random() * 2 ** 32),
      blindDial: true,
      edges: [],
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
    for (const link of links) this.servers.set(link.id, link);
    this.phone.move(
      now(),
      links.map(({ id }) => ({ link: id, signalKbps: 0 })),
    );
    this.advance();
  }

  /** Uses a shared link, at any of these edges. It begins with the first. */
  share(link: LinkID, edges: Edge[]): void {
    for (const edge of edges) this.servers.set(edge.id, edge);
    const first = link % edges.length; // the place at which the phone begins
    this.phone.setEdges(edges.map((_, i) => edges.at(i - first)!.id));
    if (!this.phone.paths.to(link)) this.phone.move(now(), [{ link, signalKbps: 0, shared: true }]);
    this.advance();
  }

  status(): PhoneStatus {
    return this.phone.status(now());
  }

  unanswered(edge: EdgeID): boolean | undefined {
    return this.calls.get(edge)?.unanswered;
  }

  admitted(): boolean {
    return this.phone.paths.all.some((path) => path.connected);
  }

  /** Why a link has turned the ticket away, if one has and none has taken it. */
  refusal(): string {
    return this.admitted() ? "" : (this.refusals().find(Boolean) ?? "");
  }

  /** Whether there is no point in looking for other links. One link's refusal may be a lie. */
  refusedByAll(): boolean {
    return this.refusals().length > 0 && this.refusals().every(Boolean);
  }

  /** For each path, that of its edge or else of its standby's. */
  private refusals(): string[] {
    const at = (edge = -1) => this.calls.get(edge)?.refusal ?? "";
    return this.phone.paths.all.map(({ edge, standby }) => at(edge) || at(standby?.edge));
  }

  private dial(route: Route): void {
    const greeting = subprotocols(this.phone.greeting(now(), route));
    const [server, last] = [this.servers.get(route.edge)!, this.calls.get(route.edge)];
    const urls = server.urls ?? [server.url];
    const turn = last ? (last.turn + Number(last.unanswered)) % urls.length : 0;
    const socket = new WebSocket(urls[turn].replace(/^http/, "ws") + PATH_URL, greeting);
    const call: Call = { refusal: "", ...last, socket, turn, unanswered: true };
    this.calls.set(route.edge, call);
    socket.binaryType = "arraybuffer";
    const inTurn = new Turns(() => call.socket === socket);
    socket.onmessage = ({ data }) => {
      call.refusal = "";
      call.unanswered = false;
      server.url = urls[turn];
      const frame = new Uint8Array(data);
      inTurn.after(this.prepare(frame), () => this.receive(route, frame));
    };
    socket.onclose = ({ code, reason }) => {
      call.refusal = code === POLICY_VIOLATION ? reason : "";
      inTurn.after([], () => this.lose(route, code === POLICY_VIOLATION));
    };
  }

  private lose(route: Route, rejected: boolean): void {
    hangUp(this.calls.get(route.edge));
    this.phone.lost(now(), route, rejected);
    this.advance();
  }

  /** Begins to check a frame's signatures. A tap on a feed with short parts brings up to 80 before its first picture. */
  private prepare(frame: Uint8Array): Promise<unknown>[] {
    const headers: Uint8Array[] = [];
    try {
      for (const m of decode(frame)) {
        if (m.type === "piece") headers.push(m.signed, ...m.sides.map((side) => side.signed));
        if (m.type === "status") headers.push(...m.statements);
      }
    } catch {} // receive finds the same fault
    return headers.slice(0, MOST_PREPARED).flatMap((signed) => this.config.keys.prepare(signed) ?? []);
  }

  private receive(route: Route, frame: Uint8Array): void {
    const arrived = now();
    try {
      for (const message of decode(frame)) this.phone.receive(arrived, route, message);
    } catch (error) {
      if (error instanceof Malformed) return this.lose(route, false);
      throw error;
    }
    this.advance();
  }

  private advance(): void {
    const { sends, hangups, dials, parts, wake } = this.phone.advance(now());
    for (const { edge, messages } of sends) this.calls.get(edge)?.socket?.send(encode(messages));
    for (const { edge } of hangups) hangUp(this.calls.get(edge));
    for (const route of dials) this.dial(route);
    clearTimeout(this.timer);
    if (wake < Infinity) this.timer = window.setTimeout(() => this.advance(), Math.ceil((wake - now()) / MILLISECOND));
    this.advanced(parts);
  }
}
