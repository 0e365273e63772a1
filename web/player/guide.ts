// Reads a link's guide: the venue's links, its feeds, and what a decoder needs for each. See internal/guide.
import { Manifest } from "./manifest";
import type { LinkID, Rung } from "./plan";
import { type ID, fullName, sameRef } from "./segment";

export interface Link {
  id: LinkID;
  name: string;
  /** Without a slash at the end. */
  url: string;
}

export interface Venue {
  name: string;
  /** The link that answered. */
  link: LinkID;
  links: Link[];
  manifestKeys: string[];
}

export interface Feed {
  name: string;
  title: string;
  /** A replay's number of segments, and 0 for a camera. */
  length: number;
  created: string;
}

export interface Programme {
  version: string;
  feeds: Feed[];
}

interface Rendition {
  init: string;
  signed: string;
}

const PATIENCE_MS = 2000;

export const fromBase64 = (text: string) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

async function get<T>(url: string, signal: AbortSignal): Promise<T> {
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(`${url}: ${response.status}`);
  return response.json();
}

export const getVenue = (url: string) => get<Venue>(`${url}/v1/venue`, AbortSignal.timeout(4 * PATIENCE_MS));

/** Waits, for some seconds at most, until the link's feeds differ from the version in hand. */
export const getProgramme = (link: Link, version: string, signal: AbortSignal) =>
  get<Programme>(`${link.url}/v1/feeds?after=${version}`, signal);

export const reaches = (link: Link) =>
  fetch(`${link.url}/v1/venue`, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) }).then(
    (response) => response.ok,
    () => false,
  );

/** Fetches one rung's init segment from whichever link first gives one that an origin has signed. */
export function getInit(links: Link[], id: ID, rung: Rung, keys: Uint8Array[]): Promise<Uint8Array<ArrayBuffer>> {
  return Promise.any(
    links.map(async (link) => {
      const url = `${link.url}/v1/feeds/${encodeURIComponent(fullName(id))}/${rung}`;
      const rendition = await get<Rendition>(url, AbortSignal.timeout(PATIENCE_MS));
      const init = fromBase64(rendition.init);
      const manifest = Manifest.open(fromBase64(rendition.signed), keys);
      if (
        !manifest ||
        !sameRef(manifest.ref, { feed: `${id.feed}/init`, take: id.take, seq: 0, rung }) ||
        !manifest.matches(init)
      ) {
        throw new Error(`${link.name} sent an init segment that no origin signed`);
      }
      return init;
    }),
  );
}
