// Joins the viewer, the finder and discovery into the one object that a page uses.
import type { HlsConfig } from "hls.js";
import { type Feed, type Link, type Venue, fromBase64, getVenue, pictureURL, reaches } from "./discovery";
import { Feeder, type Player } from "./feeder";
import { Finder } from "./finder";
import { Grade } from "./generated";
import { Keys } from "./header";
import { Inits } from "./inits";
import { hlsConfig } from "./loader";
import { parseID } from "./media";
import type { Part, PhoneStatus } from "./phone/phone";
import type { Cue as PhoneCue } from "./phone/seek";
import type { LinkID } from "./plan";
import { type Cue, Playback } from "./playback";
import { Playlist } from "./playlist";
import { Programme } from "./programme";
import { Viewer } from "./viewer";

/** How long a link must have been of no use before another is looked for. */
const LOST_AFTER_MS = 2000;
const SEARCH_EVERY_MS = 1000;
/** The pause after a search that found nothing, while some link still works. */
const REST_MS = 10_000;
/** How many of the first cameras' init segments are fetched before any tap on them. */
const READY_CAMERAS = 8;

export interface Options {
  /** Any link, as https://HOST:PORT. */
  url: string;
  ticket: string;
  /** How many of the lowest rungs the screen wants. The default is all. */
  rungs?: number;
}

export interface Status extends PhoneStatus {
  /** Why a link has turned the ticket away, if one has and none has taken it. */
  refusal: string;
  /** Whether a link that has taken the ticket is connected. */
  admitted: boolean;
}

const sleep = (ms: number) => new Promise<undefined>((wake) => setTimeout(wake, ms));

export class Kestrel {
  /** For a page that plays with its own hls.js instead of `play`: pass this to `new Hls(...)`, and a feed's `source` to `hls.loadSource`. */
  readonly hlsConfig: Partial<HlsConfig> = hlsConfig((url, opening) => this.answer(url, opening));
  /**
   * Called with the cameras and the newest replays, the newest first: at the start, and at every change. `firstCameras`
   * has the first camera that is on the air, or else the first, of each link that is followed.
   * They differ if a link is behind, or has made one up.
   */
  onFeeds: (feeds: Feed[], firstCameras: Feed[]) => void = () => {};
  /** Called when a part has been checked, and goes to the player. */
  onPart: (part: Part) => void = () => {};

  private readonly inits: Inits;
  private readonly viewer: Viewer;
  private readonly finder: Finder;
  /** When each link was last of use, or was taken on. */
  private readonly useful = new Map<LinkID, number>();
  /** Undefined while the fan is not watching. */
  private feeder?: Feeder;
  private playback?: Playback;
  private feeds: Feed[] = [];
  private readonly programme = new Programme((feeds, firstCameras) => {
    this.feeds = feeds;
    this.onFeeds(feeds, firstCameras);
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
    const keys = new Keys(venue.manifestKeys.map(fromBase64));
    const fittestFirst = () => [...this.finder.held].sort((a, b) => Number(this.works(b)) - Number(this.works(a)));
    this.inits = new Inits(keys, fittestFirst, (failed) => this.feeder?.release(failed));
    this.viewer = new Viewer({ ticket: options.ticket, keys, rungs: options.rungs ?? 0 }, (parts) =>
      this.advanced(parts),
    );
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

  /** A tap: plays a feed, by its short or its full name, in a video element. With a cue it is a seek. It needs Media Source. */
  play(video: HTMLVideoElement, feed: string, cue: Cue = {}): Playback {
    const playback: Playback = new Playback(video, {
      start: (player, from) => this.watch(feed, player, from, playback),
      goOn: (from) => this.playback === playback && this.viewer.watch(feed, from),
      rest: () => this.playback === playback && this.viewer.watch(""),
    });
    playback.start(cue);
    return playback;
  }

  /** Where a replay's small picture is, if it has one. */
  picture(feed: Feed): string | undefined {
    const link = this.programme.link();
    return link && feed.picture ? pictureURL(link, feed) : undefined;
  }

  source(feed: string): string {
    return `kestrel://venue/${encodeURIComponent(feed)}/index.m3u8`;
  }

  /** Stops watching, which frees the fan's share. With hls.js, call `hls.stopLoad` too. */
  leave(): void {
    this.watch("");
  }

  close(): void {
    this.leave();
    this.viewer.move([]);
    this.programme.follow([]);
    this.closed = true;
  }

  status(): Status {
    return { ...this.viewer.status(), refusal: this.viewer.refusal(), admitted: this.viewer.admitted() };
  }

  private watch(feed: string, player?: Player, cue?: PhoneCue, playback?: Playback): void {
    this.feeder?.player.close();
    this.playback = playback;
    this.feeder = player && new Feeder(player, (rendition) => this.inits.get(rendition));
    this.viewer.watch(feed, cue);
    if (feed !== "") this.dial();
  }

  /**
   * Connects for the first time. A browser fixes a path's greeting at the dial, so this waits for the first tap, or for
   * the list of feeds, on which a page makes its own. The first part then comes with the handshake.
   */
  private dial(): void {
    if (this.viewer.phone.paths.all.length === 0) this.move(this.finder.held);
  }

  private advanced(parts: Part[]): void {
    const { viewing } = this.viewer.phone;
    for (const part of parts) {
      this.feeder?.add(part);
      this.onPart(part);
      this.playback?.handed(part.header);
      if (this.viewer.phone.viewing !== viewing) return; // it has paused or changed speed, from this part on
    }
    const { name, feed, segments, ended } = viewing;
    if (ended) this.feeder?.end();
    this.playback?.heard(feed, this.viewer.phone.paths.liveDelay());
    // An init segment that is not here is asked for as soon as its rung is chosen, so that it travels beside the video.
    const id = { feed: parseID(name).feed, take: feed.take || parseID(name).take || this.listedTake(name) };
    if (id.take > 0) for (const { rung } of segments) this.inits.get({ ...id, rung });
    if (parts.some(({ header }) => header.index === 1)) this.readyCameras();
  }

  private listedTake(name: string): number {
    return this.feeds.find((feed) => feed.name === name)?.take ?? 0;
  }

  /** Fetches the init segments that a tap on a camera could start with, one camera's at a time. */
  private readyCameras(): void {
    const rungs = [...Array(this.status().grant.rung + 1).keys()];
    for (const { name, take } of this.feeds.filter((feed) => feed.length === 0).slice(0, READY_CAMERAS)) {
      if (rungs.map((rung) => this.inits.get({ feed: parseID(name).feed, take, rung })).includes(undefined)) return;
    }
  }

  private async answer(url: URL, opening: boolean): Promise<string | ArrayBuffer> {
    const [feed, ...file] = url.href.split("?")[0].split("/").slice(3);
    if (opening) this.watch(decodeURIComponent(feed), new Playlist());
    const playlist = this.feeder?.player;
    if (!(playlist instanceof Playlist)) throw new Error("nothing is being watched");
    return playlist.file(file.join("/"));
  }

  private move(links: Link[]): void {
    if (this.closed) return;
    for (const link of links) {
      if (!this.viewer.phone.paths.to(link.id)) this.useful.set(link.id, performance.now());
    }
    this.viewer.move(links);
  }

  private works(link: Link): boolean {
    const path = this.viewer.phone.paths.to(link.id);
    return path !== undefined && (path.grade !== Grade.Down || path.rests) && !path.status.draining;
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
