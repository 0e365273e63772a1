// The origins' list of replays, from which the page takes all that it says of them.
import { type ListedReplay, type VenueEvent, call, reason, send } from "./api";

const ASK_MS = 2000;

export interface Listing {
  /** When the last answer was asked for, by performance.now. */
  askedAt: number;
  /** The newest first. */
  replays: ListedReplay[];
  event?: VenueEvent;
  /** The origins that had no part in it. */
  unheard?: string;
  /** Why there is no newer answer. */
  failure?: string;
}

let listing: Listing = { askedAt: -Infinity, replays: [] };
let lastAskedAt = -Infinity;
let lastEndedAt = -Infinity;
const readers: ((listing: Listing) => void)[] = [];

export const onListing = (read: (listing: Listing) => void) => readers.push(read);

export async function refreshListing() {
  const askedAt = (lastAskedAt = performance.now());
  const news = await ask(askedAt).catch((error: unknown) => ({ ...listing, failure: reason(error) }));
  if (askedAt < lastEndedAt) return;
  [listing, lastEndedAt] = [news, askedAt];
  for (const read of readers) read(listing);
}

async function ask(askedAt: number): Promise<Listing> {
  const [answer, event] = await Promise.all([send("GET", "replays?held"), call<VenueEvent>("GET", "event")]);
  return { askedAt, event, replays: await answer.json(), unheard: answer.headers.get("Kestrel-Unheard") ?? undefined };
}

export function keepListing() {
  if (performance.now() - lastAskedAt >= ASK_MS) void refreshListing();
}
