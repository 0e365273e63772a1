// Which servers a page uses: the venue's edges, or else a few of the links that have addresses of their own.
import { type Edge, type Link, type Venue, fromBase64, getVenue, reaches } from "./discovery";
import { Finder } from "./finder";
import { GRANT_LIFE, Grade } from "./generated";
import { Keys } from "./header";
import { type LinkID, MILLISECOND } from "./plan";
import type { Server, Viewer } from "./viewer";

/** How long a link must have been of no use before another is looked for. */
const LOST_AFTER_MS = 2000;
/** The pause after a search that found nothing, while some link still works. */
const REST_MS = 10_000;
/** The least time between two readings of the list of edges. */
const REREAD_MS = 3000;
/** How long its link's sender must be out of reach before a page doubts the address. The links of an edge that has failed move sooner. */
const UNREACHED_MS = (3 * GRANT_LIFE) / MILLISECOND;

/** A backup's new address must be known before the sender fails. So the list is read about this often, and this soon once there is a backup again. */
const REFRESH_MS = 300_000;
const RETURNED_MS = 8000;

const afterAbout = (meanMs: number) => performance.now() + meanMs * (0.5 + Math.random());

export interface Servers {
  /** Gives the viewer its first paths. */
  dial(): void;
  fittestFirst(): Link[];
  /** Those to ask for the list of feeds. */
  useful(): Link[];
  /** Looks for other servers, if there is need. */
  review(): Promise<void>;
  close(): void;
}

/** A page on a shared link has one path, and the phone chooses that path's edge. */
export class Edges implements Servers {
  private readAt = -Infinity;
  private refreshAt = afterAbout(REFRESH_MS);
  private senderAt = performance.now();
  private closed = false;

  constructor(
    private readonly venue: Venue,
    private readonly viewer: Viewer,
    private readonly ask = getVenue,
  ) {}

  dial(): void {
    if (!this.closed) this.viewer.share(this.venue.link, this.venue.edges);
  }

  fittestFirst(): Edge[] {
    const path = this.viewer.phone.paths.to(this.venue.link);
    const merit = ({ id }: Edge) => [path?.placement?.edge, path?.placement?.backup, path?.edge].lastIndexOf(id);
    return [...this.venue.edges].sort((a, b) => merit(b) - merit(a));
  }

  useful(): Edge[] {
    return this.fittestFirst();
  }

  /**
   * It takes only addresses that the venue has signed. One edge's word must not move or remove another, which may be the page's only honest one.
   * An old address is signed too, so a second does not replace the first: they take turns until one answers.
   */
  async review(): Promise<void> {
    const [now, path] = [performance.now(), this.viewer.phone.paths.to(this.venue.link)];
    const placement = path?.placement;
    if (!placement || !this.viewer.unanswered(placement.edge)) this.senderAt = now;
    if (placement && placement.backup === placement.edge) this.refreshAt = afterAbout(RETURNED_MS);
    const inDoubt = this.viewer.status().unknownEdge || now > this.senderAt + UNREACHED_MS || now > this.refreshAt;
    if (!inDoubt || now < this.readAt + REREAD_MS) return;
    this.readAt = this.senderAt = now;
    this.refreshAt = afterAbout(REFRESH_MS);
    const { edges } = this.venue;
    try {
      const keys = new Keys(this.venue.manifestKeys.map(fromBase64));
      const asked = edges.find(({ id }) => id === path?.edge) ?? edges[0];
      for (const { id, name, url, signature } of (await this.ask(asked.url)).edges) {
        const known: Server | undefined = edges.find((edge) => edge.id === id);
        const urls = known ? (known.urls ?? [known.url]) : [];
        if (!Number.isInteger(id) || urls.includes(url)) continue;
        if (!keys.signedEdge(id, url, fromBase64(signature ?? ""))) break;
        if (known) known.urls = [...urls, url];
        else edges.push({ id, name: String(name), url, signature });
      }
    } catch {
      return; // it asks again
    }
    this.dial();
  }

  close(): void {
    this.closed = true;
  }
}

export class OwnLinks implements Servers {
  private readonly finder: Finder;
  /** When each link was last of use, or was taken on. */
  private readonly usefulAt = new Map<LinkID, number>();
  private rest = { until: 0, working: 0 };
  private closed = false;

  constructor(
    all: Link[],
    first: Link,
    private readonly viewer: Viewer,
    near: LinkID[] = [],
  ) {
    this.finder = new Finder(all, first, { reaches, lost: (link) => this.lost(link), move: () => this.dial() }, near);
    for (const { id } of this.finder.held) this.usefulAt.set(id, performance.now());
  }

  dial(): void {
    if (this.closed) return;
    for (const { id } of this.finder.held) {
      if (!this.viewer.phone.paths.to(id)) this.usefulAt.set(id, performance.now());
    }
    this.viewer.move(this.finder.held);
  }

  fittestFirst(): Link[] {
    return [...this.finder.held].sort((a, b) => Number(this.works(b)) - Number(this.works(a)));
  }

  useful(): Link[] {
    const useful = this.finder.held.filter((link) => !this.lost(link));
    return useful.length > 0 ? useful : this.finder.held;
  }

  async review(): Promise<void> {
    const working = this.finder.held.filter((link) => !this.lost(link)).length;
    if (working === this.finder.held.length || this.viewer.refusedByAll()) return;
    if (working > 0 && working >= this.rest.working && performance.now() < this.rest.until) return;
    await this.finder.search();
    this.rest = { until: performance.now() + REST_MS, working };
  }

  close(): void {
    this.closed = true;
  }

  private works(link: Link): boolean {
    const path = this.viewer.phone.paths.to(link.id);
    return path !== undefined && (path.grade !== Grade.Down || path.rests) && !path.status.draining;
  }

  private lost(link: Link): boolean {
    if (this.works(link)) this.usefulAt.set(link.id, performance.now());
    return performance.now() - this.usefulAt.get(link.id)! > LOST_AFTER_MS;
  }
}
