// Joins the viewer, the finder and discovery into the one object that a page uses.
import type { HlsConfig } from "hls.js";
import { Finder } from "./finder";
import { type Feed, type Link, type Venue, fromBase64, getInit, getVenue, reaches } from "./discovery";
import { hlsConfig } from "./loader";
import type { Status } from "./phone/phone";
import type { Segment } from "./phone/state";
import { type LinkID, PathState, type Rung } from "./plan";
import { Programme } from "./programme";
import { Playlist } from "./playlist";
import { Viewer } from "./viewer";

/** How long a link must have been of no use before another is looked for. */
const LOST_AFTER_MS = 2000;
const SEARCH_EVERY_MS = 1000;
/** The pause after a search that found nothing, while some link still works. */
const REST_MS = 10_000;
const RETRY_MS = 250;

export interface Options {
  /** Any link, as https://HOST:PORT. */
  url: string;
  ticket: string;
  /** How many of the lowest rungs the screen wants. The default is all. */
  rungs?: number;
}

const sleep = (ms: number) => new Promise<undefined>((wake) => setTimeout(wake, ms));

export class Kestrel {
  /** Pass this to `new Hls(...)`, and a feed's `source` to `hls.loadSource`. */
  readonly hlsConfig: Partial<HlsConfig> = hlsConfig((url, opening) => this.answer(url, opening));
  /**
   * Called with the cameras and the newest replays, the newest first: at the start, and at every change. `firstCameras`
   * has the first camera of each link that is followed. They differ if a link is behind, or has made one up.
   */
  onFeeds: (feeds: Feed[], firstCameras: Feed[]) => void = () => {};
  /** Called when a segment is whole and checked, which is before it plays. */
  onSegment: (segment: Segment) => void = () => {};

  private readonly keys: Uint8Array[];
  private readonly viewer: Viewer;
  private readonly finder: Finder;
  /** When each link was last of use, or was taken on. */
  private readonly useful = new Map<LinkID, number>();
  private playlist = this.newPlaylist();
  private readonly programme = new Programme((...news) => {
    this.onFeeds(...news);
    this.dial();
  });
  private closed = false;

  /** Fails if that link cannot be reached. From then on, links may come and go. */
  static async connect(options: Options): Promise<Kestrel> {
    return new Kestrel(await getVenue(options.url), options);
  }

  private constructor(
    readonly venue: Venue,
    options: Options,
  ) {
    this.keys = venue.manifestKeys.map(fromBase64);
    const config = { ticket: options.ticket, manifestKeys: this.keys, rungs: options.rungs ?? 0 };
    this.viewer = new Viewer(config, {
      fetching: (ref) => this.playlist.expect(ref),
      ended: (ended) => this.playlist.end(ended),
      segment: (segment) => this.receive(segment),
    });
    this.finder = new Finder(
      venue.links,
      venue.links.find((link) => link.id === venue.link)!,
      {
        reaches,
        lost: (link) => this.lost(link),
        move: (links) => this.move(links),
      },
    );
    for (const { id } of this.finder.held) this.useful.set(id, performance.now());
    void this.followFan();
    this.followProgramme();
  }

  source(feed: string): string {
    return `kestrel://venue/${encodeURIComponent(feed)}/index.m3u8`;
  }

  /** Stops watching, which frees the fan's share. Call it with `hls.stopLoad`. */
  leave(): void {
    this.watch("");
  }

  close(): void {
    this.leave();
    this.viewer.move([]);
    this.programme.follow([]);
    this.closed = true;
  }

  status(): Status & { refusal: string } {
    return { ...this.viewer.phone.status(), refusal: this.viewer.refusal() };
  }

  /** The segment that is on its way, with the link that brought each piece so far. */
  arriving(): { rung: Rung; sources: (LinkID | undefined)[] } | undefined {
    const { fetch } = this.viewer.phone;
    return fetch && { rung: fetch.rung, sources: fetch.joiner.sources() };
  }

  private watch(feed: string): void {
    this.playlist.close();
    this.playlist = this.newPlaylist();
    this.viewer.watch(feed);
    if (feed !== "") this.dial();
  }

  /**
   * Connects for the first time. A browser fixes a path's greeting at the dial, so this waits for the first tap, or for
   * the list of feeds, on which a page makes its own. The first segment then comes with the handshake.
   */
  private dial(): void {
    if (this.viewer.phone.paths.length === 0) this.move(this.finder.held);
  }

  private receive(segment: Segment): void {
    this.playlist.add(segment.ref, segment.bytes);
    this.onSegment(segment);
  }

  private async answer(url: URL, opening: boolean): Promise<string | ArrayBuffer> {
    const [feed, kind, number, take] = url.href.split("?")[0].split("/").slice(3);
    if (opening) this.watch(decodeURIComponent(feed));
    if (kind === "index.m3u8") return this.playlist.text();
    const bytes =
      kind === "init" ? this.playlist.init(`init/${number}/${take}`) : this.playlist.segment(Number(number));
    if (!bytes) throw new Error("the player has fallen too far behind");
    return bytes.buffer;
  }

  private newPlaylist(): Playlist {
    return new Playlist((ref) => getInit(this.finder.held, ref, ref.rung, this.keys).catch(() => sleep(RETRY_MS)));
  }

  private move(links: Link[]): void {
    if (this.closed) return;
    for (const link of links) {
      if (!this.viewer.phone.paths.some((path) => path.link === link.id)) this.useful.set(link.id, performance.now());
    }
    this.viewer.move(links);
  }

  private works(link: Link): boolean {
    const { paths, now } = this.viewer.phone;
    return paths.some((path) => path.link === link.id && path.state(now) === PathState.Up && !path.tick.draining);
  }

  private lost(link: Link): boolean {
    if (this.works(link)) this.useful.set(link.id, performance.now());
    return performance.now() - this.useful.get(link.id)! > LOST_AFTER_MS;
  }

  private async followFan(): Promise<void> {
    let rest = { until: 0, working: 0 };
    while (!this.closed) {
      await sleep(SEARCH_EVERY_MS);
      this.followProgramme();
      const working = this.finder.held.filter((link) => !this.lost(link)).length;
      if (working === this.finder.held.length || this.viewer.refusedByAll()) continue;
      if (working > 0 && working >= rest.working && performance.now() < rest.until) continue;
      await this.finder.search();
      rest = { until: performance.now() + REST_MS, working };
    }
  }

  private followProgramme(): void {
    if (this.closed) return;
    const useful = this.finder.held.filter((link) => !this.lost(link));
    this.programme.follow(useful.length > 0 ? useful : this.finder.held);
  }
}
