// Joins the viewer, its servers and discovery into the one object that a page uses.
import {
  type Angle,
  type Feed,
  type Venue,
  fromBase64,
  getVenue,
  isGone,
  pictureURL,
  reaches,
  vouched,
} from "./discovery";
import { Feeder, type Player } from "./feeder";
import { Keys } from "./header";
import { Inits } from "./inits";
import { parseID } from "./media";
import type { Part, PhoneStatus } from "./phone/phone";
import type { Cue as PhoneCue } from "./phone/seek";
import { type Cue, Playback } from "./playback";
import { Programme } from "./programme";
import { Edges, OwnLinks, type Servers } from "./servers";
import type { Tuner } from "./tracks";
import { Viewer } from "./viewer";

const REVIEW_EVERY_MS = 1000;
/** How many of the first cameras' init segments are fetched before any tap on them. */
const READY_CAMERAS = 8;

/** How long the first picture waits to learn whether the advised link is in reach. */
const ADVISED_WITHIN_MS = 400;

export interface Options {
  /** Any edge or link, as https://HOST:PORT. */
  url: string;
  ticket: string;
  /** How many of the lowest rungs the screen wants. The default is all. */
  rungs?: number;
  /** The link to begin with if it is in reach, as open doors advise. The default is the one at url. */
  start?: number;
}

export interface Status extends PhoneStatus {
  /** Why a link has turned the ticket away, if one has and none has taken it. */
  refusal: string;
  /** Whether a link that has taken the ticket is connected. */
  admitted: boolean;
  /** The name of the edge or link that serves it best. */
  server: string;
}

/** What decides, for the player of a viewing, when the phone rests and goes on. */
type Pacer = Pick<Playback, "handed" | "heard">;

const sleep = (ms: number) => new Promise<undefined>((wake) => setTimeout(wake, ms));

export class Client {
  /**
   * Called with the cameras and the newest replays, the newest first: at the start, and at every change. `firstCameras`
   * has the first camera that is on the air, or else the first, of each link that is followed.
   * They differ if a link is behind, or has made one up.
   */
  onFeeds: (feeds: Feed[], firstCameras: Feed[]) => void = () => {};
  /** Called when a part has been checked, and goes to the player. */
  onPart: (part: Part) => void = () => {};

  readonly tuner: Tuner;
  private readonly inits: Inits;
  protected readonly viewer: Viewer;
  private readonly servers: Servers;
  /** Undefined while the fan is not watching. */
  protected feeder?: Feeder;
  protected playback?: Pacer;
  private following?: AbortController;
  /** As `onFeeds` last had them. */
  feeds: Feed[] = [];
  /** What `play` was last given, and gave, unless that has been left. */
  playing?: { video: HTMLVideoElement; feed: string; playback: Playback };
  private readonly programme: Programme;
  private closed = false;

  /** Fails if that link cannot be reached. From then on, links may come and go. */
  static async connect<T>(this: new (venue: Venue, options: Options) => T, options: Options): Promise<T> {
    const venue = await getVenue(options.url);
    const advised = venue.links.find(({ id }) => id === options.start && id !== venue.link);
    const moves = advised && (await reaches(advised, ADVISED_WITHIN_MS));
    return new this(moves ? { ...venue, link: advised.id, near: [] } : venue, options);
  }

  constructor(
    readonly venue: Venue,
    private readonly options: Options,
    private readonly leads = true,
  ) {
    const keys = new Keys(venue.manifestKeys.map(fromBase64));
    const show = (feeds: Feed[], firstCameras: Feed[]) => {
      this.feeds = feeds;
      this.onFeeds(feeds, firstCameras);
      this.dial();
    };
    this.programme = new Programme(show, undefined, (statement) => keys.open(statement), options.ticket);
    this.inits = new Inits(
      keys,
      () => this.servers.fittestFirst(),
      (failed) => this.feeder?.release(failed),
    );
    this.viewer = new Viewer({ ticket: options.ticket, keys, rungs: options.rungs ?? 0 }, (parts) =>
      this.advanced(parts),
    );
    const own = venue.links.find((link) => link.id === venue.link && !link.shared);
    this.servers = own ? new OwnLinks(venue.links, own, this.viewer, venue.near) : new Edges(venue, this.viewer);
    this.tuner = {
      tune: (sides) => (this.viewer.phone.sides = sides),
      sources: () => this.servers.fittestFirst(),
      vouched: (...claim) => vouched(keys, ...claim),
    };
    void this.keepUp();
    this.followProgramme();
  }

  /** A tap: plays a feed, by its short or its full name, in a video element. With a cue it is a seek. It needs Media Source. */
  play(video: HTMLVideoElement, feed: string, cue: Cue = {}): Playback {
    const playback: Playback = new Playback(video, {
      start: (player, from) => this.watch(feed, player, from, playback),
      goOn: (from) => this.playback === playback && this.viewer.watch(feed, from),
      rest: () => this.playback === playback && this.viewer.watch(""),
    });
    playback.frameRate = this.venue.frameRate ?? playback.frameRate;
    this.followElement(video, playback);
    playback.start(cue);
    this.playing = { video, feed, playback };
    return playback;
  }

  /** For angles.ts: one more viewer on this ticket, which begins at the same servers. It makes no reports, and has no list of feeds. */
  another(): Client {
    const servers = this.servers.fittestFirst();
    const near = servers.map(({ id }) => id);
    const begins = this.servers instanceof Edges ? { edges: servers } : { link: near[0], near };
    return new Client({ ...this.venue, ...begins }, this.options, false);
  }

  /** For angles.ts: makes it one of so many viewers that divide the ticket's grant. */
  share(angles: number): void {
    this.viewer.phone.share(angles, this.leads);
  }

  /**
   * The element's own controls and a headset can pause and play too. A change of source also pauses, but leaves nothing to play.
   * So does a failure, after which the viewing is to start again as the fan had it.
   */
  private followElement(video: HTMLVideoElement, playback: Playback): void {
    this.following?.abort();
    const { signal } = (this.following = new AbortController());
    const on = (type: string, act: () => unknown) =>
      video.addEventListener(type, () => this.playback === playback && act(), { signal });
    on("pause", () => video.paused && !video.ended && !video.error && video.readyState > 0 && playback.pause());
    on("play", () => !video.paused && playback.resume());
  }

  /** Where a replay's small picture is, if it has one. */
  picture(feed: Feed): string | undefined {
    const link = this.programme.link(feed);
    return link && feed.picture ? pictureURL(link, feed, this.programme.ticket) : undefined;
  }

  /** Whether a replay or an angle that has left the list is known to be withdrawn, or to have expired. */
  async gone(replay: Feed | Angle): Promise<boolean> {
    const link = this.programme.link() ?? this.servers.fittestFirst()[0]; // one that is back may hold its next list for seconds
    return this.programme.withdrew(replay) || isGone(link, replay);
  }

  /** Asks for the list of feeds anew, when it may have missed a change. */
  relist(): void {
    this.programme.askAgain();
  }

  /** Stops watching, which frees the fan's share. With hls.js, call `hls.stopLoad` too. */
  leave(): void {
    this.watch("");
  }

  close(): void {
    this.leave();
    this.servers.close();
    this.viewer.move([]);
    this.programme.follow([]);
    this.closed = true;
  }

  status(): Status {
    const [{ viewer }, [{ name }]] = [this, this.servers.fittestFirst()];
    return { ...viewer.status(), refusal: viewer.refusal(), admitted: viewer.admitted(), server: name };
  }

  protected watch(feed: string, player?: Player, cue?: PhoneCue, playback?: Pacer): void {
    this.feeder?.player.close();
    if (playback !== this.playing?.playback) this.playing = undefined;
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
    if (!this.closed && this.viewer.phone.paths.all.length === 0) this.servers.dial();
  }

  protected advanced(parts: Part[]): void {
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
    for (const { name, take } of this.feeds.filter((feed) => feed.length === 0 && feed.take).slice(0, READY_CAMERAS)) {
      if (rungs.map((rung) => this.inits.get({ feed: parseID(name).feed, take, rung })).includes(undefined)) return;
    }
  }

  private async keepUp(): Promise<void> {
    const askAgain = () => this.relist();
    addEventListener("online", askAgain);
    for (let connected: boolean | undefined; !this.closed;) {
      await sleep(REVIEW_EVERY_MS);
      if (connected === false && this.viewer.admitted()) askAgain(); // a browser does not notice every outage
      if (connected !== undefined || this.viewer.admitted()) connected = this.viewer.admitted();
      this.followProgramme();
      await this.servers.review();
    }
    removeEventListener("online", askAgain);
  }

  private followProgramme(): void {
    if (!this.closed && this.leads) this.programme.follow(this.servers.useful());
  }
}
