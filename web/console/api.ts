// The operator's API. docs/api.md describes it, and internal/operator/api.go defines it.
import type { SeqDate } from "../player/dates";

export const NOT_KNOWN = "not known yet";

/** With the worst last. */
export const STATES = [
  "idle",
  "up",
  "moving",
  "degraded",
  "overloaded",
  "slow supply",
  "no origin",
  "no plan",
  "taking no fans",
  "draining",
  "unreachable",
  "down",
] as const;

/** What links and edges have in common. */
export interface Service {
  name: string;
  state: (typeof STATES)[number];
  /** Left out unless a majority of the controllers has just confirmed it. */
  drain?: boolean;
  sent_kbps: number;
  phones: number;
  dependents?: number;
  safe_to_stop?: boolean;
}

export interface Link extends Service {
  /** Its sender. A link that is an edge of its own has none. */
  edge?: string;
  wire_kbps: number;
  declared_kbps: number;
  granted_kbps: number;
  /** In shares of all time. */
  radio?: { declared: number; other: number; bookable: number; granted: number; used: number; queue_ms: number };
}

export interface Edge extends Service {
  links: number;
}

export interface Health {
  name: string;
  healthy: boolean;
  state: string;
}

/** What a camera sends. A rate is 0 if it has none, and silence is -96. */
export interface Signal {
  kbps: number;
  fps: number;
  peak_dbfs: number;
}

export interface Status {
  venue: string;
  ladder_kbps: number[];
  via: string;
  leader: string;
  leader_unknown?: boolean;
  /** Why the figures on viewers and links cannot be trusted, if they cannot. */
  hall_unknown?: string;
  /** Why no majority has confirmed the drains, if none has. */
  drains_unknown?: string;
  /** Why changes act, but are not yet confirmed. */
  unconfirmed?: string;
  verdict: { level: "good" | "warn" | "bad" | "unknown"; headline: string; lead: string; troubles: string[] };
  slot: { epoch: number; number: number; solve_ms: number; commit_ms: number; total_ms: number; unconfirmed?: boolean };
  viewers: {
    total: number;
    by_rung: number[];
    cut_off: number;
    unheard: number;
    no_capacity: number;
    ungranted: number;
    unlocated?: number;
    waited: number;
    stalled: number;
    stalling: number;
    without_video?: string[];
    wait_ms: number;
    behind_ms: number;
    furthest_ms: number;
  };
  edges: Edge[];
  links: Link[];
  controllers: (Health & { console: string })[];
  origins: Health[];
  /** Null if no origin answers. */
  cameras:
    | {
        name: string;
        title: string;
        on_air: boolean;
        blacked_out?: boolean;
        state: string;
        capture_times?: string;
        signal?: Signal;
        slow_percent?: number;
        missing_ms?: number;
        lost_lately?: boolean;
      }[]
    | null;
  certificates?: string[];
}

export interface Viewer {
  id: string;
  kbps: number;
  buffer_ms: number;
  why: string;
  paths: {
    link: string;
    state: string;
    signal_kbps: number;
    measured_kbps: number;
    share_kbps: number;
    limits: boolean;
  }[];
}

export interface Camera {
  name: string;
  full_name: string;
  title?: string;
  origin: string;
  frame_rate: number;
  seqs: number[];
  end: number;
  on_air: boolean;
  silent_ms?: number;
  dates?: SeqDate[];
  final_at?: number;
  doubts?: { stretches?: { from: number; to: number }[] };
  other_takes?: Camera[];
  codecs?: string;
  init?: string;
}

/** A stretch of a play that one camera's angle does not show, or may not. */
export interface Lack {
  camera: string;
  from?: number;
  to?: number;
  why: string;
}

export interface Replay {
  feed: string;
  angles?: string[];
  lacks?: Lack[];
  /** The cameras whose capture times are only those of their arrival. */
  by_arrival?: string[];
  saved_on: string[];
}

export interface ListedReplay {
  name: string;
  full_name: string;
  title: string;
  created: number;
  length_ms: number;
  earlier?: boolean;
  /** Why fans cannot get it, if it is damaged. */
  fault?: string;
  /** How much of it lacks its top rungs. */
  thin_ms?: number;
  /** It may be a play that was withdrawn, and is kept from fans until it is offered. */
  held?: boolean;
  unapproved?: boolean;
  /** The full names of its other angles. */
  angles?: string[];
  saved_on: string[];
}

/** Why fans are not offered a replay, or nothing if they are. */
export function whyNotOffered({ held, unapproved, fault, earlier }: ListedReplay): string | undefined {
  if (held) return "it is held, since it may be a play that was withdrawn";
  if (unapproved) return fault ?? "it is a draft, and awaits approval";
  return fault ?? (earlier ? "it is of an earlier event" : undefined);
}

export interface Withdrawal {
  /** A majority of the controllers have saved it. It is in effect either way. */
  confirmed: boolean;
  held?: string[];
  doubt?: string;
  saved_on: string[];
}

export interface Blackout {
  camera: string;
  since: number;
  full_names: string[];
  unconfirmed?: string;
}

export interface Blackouts {
  blackouts: Blackout[];
  /** Why the call's own order is not yet confirmed. */
  unconfirmed?: string;
}

export interface Session {
  name: string;
  role: "draft" | "replay" | "operator";
  /** Only a person's own login has an end. */
  until?: string;
  desk_pass: string;
  /** The controller's clock. */
  now: string;
}

export interface Action {
  at: number;
  who: string;
  what: string;
  detail?: string;
  outcome: string;
}

export interface VenueEvent {
  number: number;
  title: string;
  started?: string;
}

/** An answer that is not a success. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** Whether a call has surely changed nothing. */
export const isRefused = (error: unknown): error is Refusal => error instanceof Refusal && error.status < 500;
export const isSignedOut = (error: unknown) => isRefused(error) && error.status === 401;

/** Why a call failed, in words for an operator. */
export const reason = (error: unknown) => (error instanceof Refusal ? error.message : "the controller does not answer");

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** How long an answer is waited for. */
const READ_MS = 3000;
export const CHANGE_MS = 25_000;
/** How long a controller that runs takes to say so. */
const PROBE_MS = 1500;

/** Whether the controller at an address still runs. That takes no other node. */
export const runs = (base = "") =>
  fetch(`${base}icon.svg`, {
    method: "HEAD",
    mode: "no-cors",
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_MS),
  }).then(
    () => true,
    () => false,
  );

/** The failure of a call that a controller has held up though it runs. It is then waiting for the nodes that it must ask. */
export function overdue(path: string): Refusal {
  const others = /^(replays|event|cameras|blackouts|actions|walk)/.test(path) ? "the origins" : "other nodes";
  return new Refusal(504, `the controller runs, but ${others} do not answer it in time`);
}

export async function call<T = void>(method: string, path: string, body?: object): Promise<T> {
  const response = await send(method, path, body);
  return (response.status === 204 ? undefined : await response.json()) as T;
}

export function send(method: string, path: string, body?: object): Promise<Response> {
  const signal = AbortSignal.timeout(method === "GET" ? READ_MS : CHANGE_MS);
  return answerTo(`api/v1/${path}`, { method, body: body && JSON.stringify(body), signal }).catch(
    async (error: unknown) => {
      throw signal.aborted && (await runs()) ? overdue(path) : error;
    },
  );
}

export async function answerTo(url: string, request: RequestInit): Promise<Response> {
  const response = await fetch(url, request);
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ error: response.statusText }));
    throw new Refusal(response.status, problem.error);
  }
  return response;
}
