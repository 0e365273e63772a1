// Keeps the list of feeds up to date. Nobody signs it, so it is asked of more than one link, and has whatever any of
// them lists. A link that lies can then add feeds for as long as it is followed, but can hide or change none.
import type { SeqDate } from "./dates";
import { type Angle, type Feed, type Link, type Part, fromBase64, getProgramme } from "./discovery";
import { Removal } from "./generated";
import { parseID } from "./media";
import { readStatement } from "./statement";

/** Two are enough against one bad link, and each holds a connection open on a link that has room for only so many. */
const FOLLOWED = 2;
/** While each of them misses an origin, so many are followed. Most likely those others are dead, and are then asked seldom. */
const FOLLOWED_APART = 5;
const SELDOM_MS = 2000;
/** Far more than a venue's cameras and its newest replays. */
const MOST_FEEDS = 500;
/** The most angles of a replay, and the most dates of a take. */
const MOST_ITEMS = 16;
/** The longest title that an origin takes. Laying out a much longer one would stop the picture. */
const MOST_CHARACTERS = 200;
/** The pause between two questions to a link, whatever it answers. */
const PAUSE_MS = 250;

interface Source {
  /** Undefined until the link has answered. */
  feeds?: Feed[];
  asking?: AbortController;
  failing: boolean;
  partial?: boolean;
  /** When the link was first asked in vain, or began to say that it hears no origin. Infinity while its list is current. */
  currentUntil: number;
}

/**
 * What a fan picks a feed or an angle by, and for a replay all that it is played by. Links that differ on any of it are each given their say.
 * A camera's take and dates change, so honest links differ on those for a moment.
 */
export function identity(feed: Feed | Angle): string {
  const { name, title, length, take, endMs, dates, camera }: Partial<Feed> = feed;
  return JSON.stringify([name, title, length, length !== 0 && [take, endMs, dates, camera]]);
}

export class Programme {
  private sources = new Map<Link, Source>();
  private shown = "";
  /** The takes whose withdrawal an origin has signed. */
  private readonly withdrawn = new Set<string>();

  constructor(
    private readonly changed: (feeds: Feed[], firstCameras: Feed[]) => void,
    private readonly ask = getProgramme,
    private readonly signed?: (statement: Uint8Array) => unknown,
    readonly ticket?: string,
  ) {}

  /** Follows the first few of these links, and forgets all that any other has said. */
  follow(links: Link[]): void {
    const old = this.sources;
    const first = [...old.values()].slice(0, FOLLOWED);
    const apart = first.some((source) => source.partial) && first.every((source) => source.partial || source.failing);
    this.sources = new Map(
      links
        .slice(0, apart ? FOLLOWED_APART : FOLLOWED)
        .map((link) => [link, old.get(link) ?? { failing: false, currentUntil: 0 }]),
    );
    for (const [link, source] of this.sources) if (!old.has(link)) void this.listen(link, source);
    this.show();
  }

  /** A link that answers, and so has a connection open. It is one that lists the feed, if any does. */
  link(feed?: Feed): Link | undefined {
    const open = [...this.sources].filter(([, source]) => source.feeds && !source.failing);
    return (open.find(([, source]) => source.feeds!.some(({ name }) => name === feed?.name)) ?? open[0])?.[0];
  }

  /** Whether an origin has signed a take's withdrawal. Only links that miss an origin tell of that. */
  withdrew({ name, take }: Feed | Angle): boolean {
    return this.withdrawn.has(`${parseID(name).feed}~${take}`);
  }

  /** For when the network is back. A question that was open meanwhile may never be answered, and only times out much later. */
  askAgain(): void {
    for (const { asking } of this.sources.values()) asking?.abort();
  }

  online(): boolean {
    return [...this.sources.values()].some((source) => !source.failing);
  }

  private async listen(link: Link, source: Source): Promise<void> {
    const lapse = (at: number) => (source.currentUntil = Math.min(source.currentUntil, at));
    for (let version = ""; this.sources.get(link) === source;) {
      try {
        const askedAt = performance.now();
        const answer = await this.ask(link, version, (source.asking = new AbortController()), this.ticket).catch(
          (error) => {
            lapse(askedAt);
            throw error;
          },
        );
        source.feeds = checked(answer.feeds ?? apply(answer.parts!, source.feeds ?? []));
        source.partial = answer.partial;
        this.withdraw(answer.withdrawn ?? []);
        [version, source.failing, source.currentUntil] = [
          short(answer.version),
          false,
          answer.stale ? lapse(performance.now()) : Infinity,
        ];
      } catch {
        source.failing = true; // the version stays, so that a break in the network costs no whole list
      }
      this.show();
      const spare = source.failing && [...this.sources.keys()].indexOf(link) >= FOLLOWED;
      await new Promise((wake) => setTimeout(wake, spare ? SELDOM_MS : PAUSE_MS));
    }
  }

  /** It stops at the first that no origin has signed, so a liar costs one check for each answer. */
  private withdraw(statements: string[]): void {
    for (const bytes of statements.slice(0, MOST_FEEDS).map(fromBase64)) {
      const s = readStatement(bytes);
      if (s && this.withdrawn.has(`${s.feed}~${s.take}`)) continue;
      if (s?.removal !== Removal.Withdrawn || !this.signed?.(bytes)) return;
      this.withdrawn.add(`${s.feed}~${s.take}`);
    }
  }

  /** A list that can no longer change would keep what has been withdrawn, so it counts only while there is no fresher one. */
  private lists(): Feed[][] {
    const heard = [...this.sources.values()].filter((source) => source.feeds);
    // An edge that restarted with no origin in reach has an empty list, which must not displace a real one.
    const counts = (source: Source) => source.currentUntil === Infinity || source.feeds!.length > 0;
    const latest = Math.max(...heard.filter(counts).map((source) => source.currentUntil));
    return heard.filter((source) => source.currentUntil >= latest).map((source) => source.feeds!);
  }

  private show(): void {
    const lists = this.lists();
    const feeds = merge(lists, join).filter((feed) => !this.withdrew(feed));
    const firstCameras = onAirFirst(
      lists.flatMap((list) => onAirFirst(list.filter((feed) => feed.length === 0))[0] ?? []),
    );
    const text = JSON.stringify([feeds, firstCameras]);
    if (lists.length === 0 || text === this.shown) return;
    this.shown = text;
    this.changed(feeds, firstCameras);
  }
}

const onAirFirst = (cameras: Feed[]) => cameras.sort((a, b) => Number(a.offAir ?? false) - Number(b.offAir ?? false));

const apply = (parts: Part[], old: Feed[]) =>
  parts.slice(0, MOST_FEEDS).flatMap(({ feed, from = 0, count = 0 }) => feed ?? old.slice(from, from + count));

const short = (text: unknown) => String(text).slice(0, MOST_CHARACTERS);

/** Gives each field its type and its bound, whatever the link sent. */
const checked = (feeds: Feed[]): Feed[] =>
  feeds.slice(0, MOST_FEEDS).map((feed) => ({
    ...checkedAngle(feed),
    ...(feed.provisional && { provisional: checkedDates(feed.provisional) }),
    ...(feed.offAir && { offAir: true }),
    ...(feed.blackout && { blackout: true }),
    ...(feed.before && {
      before: feed.before
        .slice(0, MOST_ITEMS)
        .map((take) => ({ ...checkedAngle(take), name: short(feed.name), created: "" })),
      windowMs: Number(feed.windowMs),
    }),
    created: short(feed.created),
    camera: short(feed.camera ?? ""),
    picture: Boolean(feed.picture),
    angles: (feed.angles ?? []).slice(0, MOST_ITEMS).map(checkedAngle),
  }));

const checkedAngle = ({ name, take, title, length, endMs = 0, dates = [], doubts }: Feed | Angle): Angle => ({
  name: short(name),
  take: Number(take),
  title: short(title),
  length: Number(length),
  endMs: Number(endMs),
  dates: checkedDates(dates),
  ...(doubts && { doubts: doubts.slice(0, MOST_ITEMS).map(({ fromMs, toMs }) => ({ fromMs: +fromMs, toMs: +toMs })) }),
});

const checkedDates = (dates: SeqDate[]) =>
  dates.slice(0, MOST_ITEMS).map(({ seq, filmed }) => ({ seq: Number(seq), filmed: Number(filmed) }));

/**
 * One feed as two links list it. A camera on whose take or dates they differ is undated, so that no change to it shows a wrong instant.
 * It is provisional, off the air or blacked out only if both say so, or one could make every change wait, or hide the camera.
 */
function join({ provisional, offAir, blackout, ...first }: Feed, second: Feed): Feed {
  const agreed = (a?: SeqDate[], b?: SeqDate[]) =>
    first.take === second.take && JSON.stringify(a) === JSON.stringify(b) ? a : [];
  return {
    ...first,
    dates: agreed(first.dates, second.dates),
    ...(provisional && second.provisional && { provisional: agreed(provisional, second.provisional) }),
    ...(second.doubts && first.take === second.take && !first.doubts?.length && { doubts: second.doubts }),
    ...(offAir && second.offAir && { offAir }),
    ...(blackout && second.blackout && { blackout }),
    picture: first.picture || second.picture,
    angles: merge([first.angles ?? [], second.angles ?? []], (angle) => angle),
  };
}

/** The first list, in its order. What only a later list has goes after the one that it follows there. */
function merge<T extends Feed | Angle>(lists: T[][], join: (first: T, second: T) => T): T[] {
  const merged: T[] = [];
  const identities: string[] = [];
  for (const list of lists) {
    const joined = new Set<string>(); // or a link could add angles without bound, by listing a feed over and over
    let at = 0;
    for (const feed of list) {
      const id = identity(feed);
      const known = identities.indexOf(id);
      if (known < 0) {
        merged.splice(at, 0, feed);
        identities.splice(at, 0, id);
      } else if (!joined.has(id)) {
        merged[known] = join(merged[known], feed);
      }
      joined.add(id);
      at = (known < 0 ? at : known) + 1;
    }
  }
  return merged;
}
