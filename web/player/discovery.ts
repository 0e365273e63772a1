// Asks a link for the venue's links, its feeds, and what a decoder needs for each. See internal/discovery.
import type { Doubt, SeqDate } from "./dates";
import { type Keys, matches } from "./header";
import { type Rendition, fullName, parseID, renditionName } from "./media";
import type { LinkID } from "./plan";
import { claimsOf, shown } from "./seal";

/** A link with an address of its own. */
export interface Link {
  id: LinkID;
  name: string;
  /** Without a slash at the end. */
  url: string;
  /** The link has no address of its own, and url is one edge's. */
  shared?: boolean;
  /** An edge has the venue's, of its id and url. */
  signature?: string;
}

/** A server that sends on the other links. Its id is no such link's, and it answers as one does. */
export type Edge = Link;

export interface Venue {
  name: string;
  /** Its colours, as #rrggbb, and whether a link's /v1/logo gives a picture. */
  background?: string;
  accent?: string;
  logo?: boolean;
  /** That of its cameras, in frames a second. */
  frameRate?: number;
  /** The asker's link. Unless that is among `links`, it is reached at `edges`, of which its sender is the first. */
  link: LinkID;
  links: Link[];
  /** The neighbours of that link, the nearest first. */
  near?: LinkID[];
  edges: Edge[];
  manifestKeys: string[];
}

export interface Feed {
  /** The name to watch it by, and the take that this stands for now. */
  name: string;
  take: number;
  title: string;
  /** A replay's number of segments, and 0 for a camera. */
  length: number;
  /** For display. Clocks can be wrong, so it orders nothing. */
  created: string;
  /** When it was filmed. There are none if that is not known. */
  dates?: SeqDate[];
  /** In place of dates, for some seconds after a camera has come or returned. The last of them may be seconds late. */
  provisional?: SeqDate[];
  /** Where the dates may be wrong. A fan who changes angle there should be told. */
  doubts?: Doubt[];
  /** No video of the camera has come for some seconds. */
  offAir?: boolean;
  /** The venue keeps the camera from fans until further notice. It has no take, and is offAir too. */
  blackout?: boolean;
  /** A camera's earlier takes that can still be sought, the newest first, each with its endMs; and how far back footage is kept. */
  before?: Feed[];
  windowMs?: number;
  /** The media time at which a replay ends, which may be inside its last segment. */
  endMs?: number;
  /** The title of the camera that a replay was cut from. */
  camera?: string;
  /** Whether pictureURL leads to a picture. */
  picture?: boolean;
  /** The same play from other cameras. */
  angles?: Angle[];
}

/** A replay that is listed only with another. It has a full name, and its camera's title. */
export type Angle = Required<Pick<Feed, "name" | "take" | "title" | "length" | "endMs" | "dates">> &
  Pick<Feed, "doubts">;

/** A link's feeds: either in full, or as the parts that make them from those of the version that was asked after. */
export interface Answer {
  version: string;
  feeds?: Feed[];
  parts?: Part[];
  stale?: boolean;
  /** The link misses an origin. Others may list more, and some of the replays that these signed statements withdraw. */
  partial?: boolean;
  withdrawn?: string[];
}

/** A new feed, or else a run of the old ones. */
export interface Part {
  feed?: Feed;
  from?: number;
  count?: number;
}

/** Over twice the longest honest answer, which lists 256 cameras and 30 replays with the longest titles. */
const MOST_BYTES = 1 << 20;
const PATIENCE_MS = 2000;
/** A link holds a question about its feeds for 10 s, and may keep the answer waiting for 5 s. */
const PROGRAMME_PATIENCE_MS = 15_000 + PATIENCE_MS;

export const fromBase64 = (text: string) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

async function get<T>(url: string, signal: AbortSignal): Promise<T> {
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(`${url}: ${response.status}`);
  const reader = response.body!.getReader();
  const decoder = new TextDecoder();
  for (let text = "", bytes = 0; ;) {
    const { done, value } = await reader.read();
    if (done) return JSON.parse(text);
    if ((bytes += value.length) > MOST_BYTES) {
      await reader.cancel();
      throw new Error(`${url}: the answer is too long`);
    }
    text += decoder.decode(value, { stream: true });
  }
}

export const getVenue = (url: string) => get<Venue>(`${url}/v1/venue`, AbortSignal.timeout(4 * PATIENCE_MS));

/** Waits, for some seconds at most, until the link's feeds differ from the version in hand. */
export function getProgramme(
  link: Link,
  version: string,
  asking = new AbortController(),
  ticket = "",
): Promise<Answer> {
  const timer = setTimeout(() => asking.abort(), PROGRAMME_PATIENCE_MS);
  return get<Answer>(
    `${link.url}/v1/feeds?after=${encodeURIComponent(version)}${rights(link, ticket)}`,
    asking.signal,
  ).finally(() => clearTimeout(timer));
}

/** A JPEG of 160 by 90, which never changes. Ask for one at a time, since a new connection costs a link more than it does. */
export const pictureURL = (link: Link, replay: Feed, ticket = "") =>
  `${takeURL(link, replay)}/picture?ticket=${shown(ticket, link.id)}`;

/** Lists go by a ticket that names its feeds. Any other would only cost a signature. */
const rights = (link: Link, ticket: string) =>
  claimsOf(ticket).kestrel_feeds ? `&ticket=${shown(ticket, link.id)}` : "";

const takeURL = (link: Link, { name, take }: Feed | Angle) =>
  `${link.url}/v1/feeds/${encodeURIComponent(fullName({ ...parseID(name), take }))}`;

/** Whether a link knows that a replay has been withdrawn, or has expired. One that has only left the list still plays. */
export const isGone = (link: Link, replay: Feed | Angle) =>
  fetch(`${takeURL(link, replay)}/segments`, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) }).then(
    (response) => response.status === 410,
    () => false,
  );

export const reaches = (link: Link, withinMs = PATIENCE_MS) =>
  fetch(`${link.url}/v1/venue`, { method: "HEAD", signal: AbortSignal.timeout(withinMs) }).then(
    (response) => response.ok,
    () => false,
  );

/** Whether an origin has signed some bytes under a name. */
export function vouched(keys: Keys, name: Rendition, signed: string, bytes: Uint8Array): boolean {
  const header = keys.open(fromBase64(signed));
  return header !== undefined && renditionName(header) === renditionName(name) && matches(header, [bytes]);
}

/** Fetches an init segment, and fails unless an origin has signed it for that rendition. */
export async function getInit(link: Link, rendition: Rendition, keys: Keys): Promise<Uint8Array<ArrayBuffer>> {
  const url = `${link.url}/v1/feeds/${renditionName(rendition)}`;
  const answer = await get<{ init: string; signed: string }>(url, AbortSignal.timeout(PATIENCE_MS));
  const init = fromBase64(answer.init);
  if (vouched(keys, { ...rendition, feed: `${rendition.feed}/init` }, answer.signed, init)) return init;
  throw new Error(`${link.name} sent an init segment that no origin signed`);
}
