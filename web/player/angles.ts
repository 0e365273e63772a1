// Other angles beside the one that a client plays. The fan page loads this only when it is needed, so it imports little but types.
//
// Each angle is a viewer of its own on the same ticket, and they divide that ticket's one grant. The client's playback leads: the others copy its
// pauses, seeks and speed. Every element is held to the instant that is due in the angle which is furthest behind, since that needs no part sooner.
import { filmedAt, mediaTimeAt } from "./dates";
import type { Angle, Feed } from "./discovery";
import type { Client } from "./kestrel";
import type { Playback, Point } from "./playback";

const REVIEW_MS = 100;
/** An angle that is further than this from the lead holds nobody back, and starts again. It does so no oftener than that. */
const APART_MS = 4000;
/** Grants change at every slot. So an angle goes only when there has been no room for so long, and returns only after as long with room. */
const ROOM_MS = 3000;

/** A video element, and the name of the camera or the replay's angle to show in it. */
export interface Tile {
  video: HTMLVideoElement;
  feed: string;
}

/** An angle is "missing" while its camera has no picture of the lead's instant. */
export type TileState = "loading" | "playing" | "missing" | "no room";

/** All the angles of one: the cameras, or a replay with its own. */
export function anglesOf(feeds: Feed[], name?: string): (Feed | Angle)[] {
  const groups = [feeds.filter(({ length }) => length === 0), ...feeds.map((feed) => [feed, ...(feed.angles ?? [])])];
  return groups.find((group) => group.some((angle) => angle.name === name)) ?? [];
}

const datesOf = (feed: Partial<Feed>) => feed.provisional ?? feed.dates ?? [];

/** When a picture was filmed, or 0. */
const instantOf = (feed?: Feed | Angle, point?: Point) =>
  feed && point?.take === feed.take ? filmedAt(datesOf(feed), point.atMs) : 0;

function pointOf(feed: Feed | Angle | undefined, instant: number): Point | undefined {
  const point = feed && { take: feed.take, atMs: mediaTimeAt(datesOf(feed), instant) };
  const has = point && point.atMs >= 0 && point.atMs < (feed.endMs || Infinity);
  return instant && has && Math.abs(instantOf(feed, point) - instant) < 1 ? point : undefined;
}

class Follower {
  state: TileState = "loading";
  playback?: Playback;
  private client?: Client;
  /** Which start of the lead's it has copied, and when. */
  private copied?: { start: object; atMs: number };
  private pausedAtMs?: number;

  constructor(readonly tile: Tile) {}

  /** With no point, a live lead is followed as by a tap. */
  copy(leader: Client, lead: Playback, angles: number, point: Point | undefined, apartMs: number): void {
    const { video, feed } = this.tile;
    (this.client ??= leader.another()).share(angles);
    const lost = (apartMs > APART_MS || video.error) && performance.now() > (this.copied?.atMs ?? 0) + APART_MS;
    if (!this.playback || this.copied?.start !== lead.started || lost) {
      video.muted = true;
      this.playback = this.client.play(video, feed, { point, speed: lead.speed, paused: lead.paused, live: lead.live });
      [this.copied, this.pausedAtMs] = [{ start: lead.started, atMs: performance.now() }, point?.atMs];
    } else if (!lead.paused) {
      this.playback.resume(lead.speed);
    } else if (point && (!this.playback.paused || point.atMs !== this.pausedAtMs)) {
      this.playback.pause();
      this.playback.seek(point);
      this.pausedAtMs = point.atMs;
    }
    this.state = video.readyState >= video.HAVE_CURRENT_DATA ? "playing" : "loading";
  }

  stop(state: TileState): void {
    if (this.client) this.tile.video.pause();
    this.client?.close();
    [this.client, this.playback, this.state] = [undefined, undefined, state];
  }
}

export class Angles {
  private followers: Follower[] = [];
  private timer?: ReturnType<typeof setInterval>;
  /** For how many angles the grant has had room lately, and how many are shown. */
  private rooms: number[] = [];
  private room = 1;

  constructor(private readonly leader: Client) {}

  /** Replaces the tiles. One that stays as it was plays on. */
  show(tiles: Tile[]): void {
    const same = ({ video, feed }: Tile) => this.followers.find((f) => f.tile.video === video && f.tile.feed === feed);
    const followers = tiles.map((tile) => same(tile) ?? new Follower({ ...tile }));
    for (const follower of this.followers) if (!followers.includes(follower)) follower.stop("loading");
    if (followers.length > this.followers.length) this.rooms = [];
    this.followers = followers;
    this.leader.share(1 + tiles.length);
    clearInterval(this.timer);
    this.timer = tiles.length > 0 ? setInterval(() => this.review(), REVIEW_MS) : undefined;
    this.review();
  }

  states(): TileState[] {
    return this.followers.map(({ state }) => state);
  }

  private listed(name?: string): Feed | Angle | undefined {
    return anglesOf(this.leader.feeds, name).find((angle) => angle.name === name);
  }

  private review(): void {
    const { leader, followers } = this;
    const { playback: lead, feed } = leader.playing ?? {};
    if (!lead) return followers.forEach((follower) => follower.stop("missing"));
    if (!lead.paused) this.measureRoom(); // a pause gives the grant back
    const instant = instantOf(this.listed(feed), lead.showing());
    lead.target = () => (followers.length > 0 ? pointOf(this.listed(feed), this.due()) : undefined);
    let shown = 1;
    for (const follower of followers) {
      const angle: Partial<Feed> | undefined = this.listed(follower.tile.feed);
      const point = pointOf(angle as Feed, instant);
      const ownInstant = instantOf(angle as Feed, follower.playback?.showing());
      if (!lead.showing()) continue;
      if (!angle || (lead.live && !angle.length ? angle.offAir : !point)) follower.stop("missing");
      else if (shown++ >= this.room) follower.stop(this.rooms.length * REVIEW_MS < ROOM_MS ? "loading" : "no room");
      else
        follower.copy(
          leader,
          lead,
          1 + followers.length,
          point,
          ownInstant && instant && Math.abs(ownInstant - instant),
        );
      if (follower.playback) follower.playback.target = () => pointOf(this.listed(follower.tile.feed), this.due());
    }
  }

  private measureRoom(): void {
    const isNew = this.rooms.length * REVIEW_MS < ROOM_MS;
    this.rooms = [...this.rooms, this.leader.status().angles].slice(-ROOM_MS / REVIEW_MS);
    const [least, most] = [Math.min(...this.rooms), Math.max(...this.rooms)];
    this.room = isNew ? most : Math.min(Math.max(this.room, least), most);
  }

  /** The instant that all are to show now, or 0. */
  private due(): number {
    const { playback: lead, feed } = this.leader.playing ?? {};
    const leads = instantOf(this.listed(feed), lead?.due() ?? lead?.showing());
    const others = this.followers.map(({ tile, playback }) => instantOf(this.listed(tile.feed), playback?.due()));
    return leads && Math.min(leads, ...others.filter((instant) => instant > leads - APART_MS));
  }
}
