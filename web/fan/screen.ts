// The two ways to get a feed into the video element.
import { getVenue, isGone, pictureURL } from "../player/discovery";
import {
  type Angle,
  type Cue,
  type Feed,
  Kind,
  type Options,
  type Playback,
  type Venue,
  hasMediaSource,
} from "../player/main";
import { FIRST_SOUND } from "../player/generated";
import { Client } from "../player/kestrel";
import { Programme } from "../player/programme";
import { tokenOf } from "../player/seal";
import type { Tuner } from "../player/tracks";
import { type Notice, OFFLINE, OFF_AIR, REFUSALS, explain, remark } from "./notice";
import { byID } from "./dom";
import { forGood } from "./storage";
import { type Answer, answerOf } from "./ticket";

export interface Screen {
  venue: Venue;
  /** A screen that cannot seek ignores the cue, and returns nothing. */
  play(feed: string, cue?: Cue): Playback | undefined;
  picture(feed: Feed): string | undefined;
  gone(replay: Feed | Angle): Promise<boolean>;
  relist(): void;
  /** Whether the feed has given a camera's video since it was tapped. */
  live(): boolean;
  explain(waitedMs: number, offAir: boolean): Notice | undefined;
  /** What the links have made of the ticket, if anything. */
  ticket(): Answer;
}

export interface Events {
  feeds(feeds: Feed[], firstCameras: Feed[]): void;
  /** The player has given up, and must be started again. */
  failed(): void;
}

export const openScreen = (video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> =>
  hasMediaSource() ? multipath(video, options, on) : native(video, options, on);

async function multipath(video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> {
  const kestrel = await Client.connect(options);
  kestrel.onFeeds = on.feeds;
  const showPanel = () =>
    import("./panel.js").then(
      ({ runPanel }) => runPanel(kestrel),
      () => remark("Reload the page to see that."),
    );
  if (byID<HTMLDetailsElement>("panel").open) void showPanel();
  else byID("panel").addEventListener("toggle", showPanel, { once: true });
  video.onerror = on.failed;
  addEventListener("pagehide", ({ persisted }) => persisted || kestrel.leave()); // which frees its share, and tallies its last seconds
  let playback: Playback | undefined;
  offerTracks(video, kestrel.tuner, () => playback);
  return {
    venue: kestrel.venue,
    play: (feed, cue) => (playback = kestrel.play(video, feed, cue)),
    picture: (feed) => kestrel.picture(feed),
    gone: (replay) => kestrel.gone(replay),
    relist: () => kestrel.relist(),
    live: () => kestrel.status().kind === Kind.Live && video.readyState > video.HAVE_NOTHING,
    explain: (waitedMs, offAir) => explain(kestrel.status(), waitedMs, offAir),
    ticket() {
      const { admitted, refusal } = kestrel.status();
      return admitted ? "taken" : refusal ? answerOf(refusal) : undefined;
    },
  };
}

/** Shows the button for a feed that has a choice of tracks. Their script is loaded at its first use, or for a feed of sound alone. */
function offerTracks(video: HTMLVideoElement, tuner: Tuner, playing: () => Playback | undefined): void {
  let loaded: Promise<void> | undefined;
  const load = (tap?: Event) =>
    (loaded ??= import("./tracks.js").then(
      ({ wireTracks }) => wireTracks(video, tuner, playing, Boolean(tap)),
      () => remark("Reload the page to see that."),
    ));
  byID("tracks").onclick = load;
  video.addEventListener("timeupdate", () => {
    const last = playing()?.last;
    if (last) byID("tracks").hidden = !(last.sides & ~(1 << FIRST_SOUND));
    if (video.readyState > 0 && (!video.videoWidth || forGood?.getItem("tracks"))) void load();
  });
}

/** For an iPhone before iOS 17.1, which has no Media Source: its own player, on one link. If an edge fails it, it goes to the next. */
async function native(video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> {
  const venue = await getVenue(options.url);
  const own = venue.links.filter(({ id, shared }) => id === venue.link && !shared);
  const servers = own.length > 0 ? own : [...venue.edges];
  const programme = new Programme(on.feeds, undefined, undefined, options.ticket);
  programme.follow(servers);
  addEventListener("online", () => programme.askAgain());
  byID("panel").hidden = true;
  let ticket: Answer;
  video.addEventListener("loadeddata", () => (ticket = "taken"));
  video.onerror = async () => {
    servers.push(servers.shift()!);
    programme.follow(servers);
    on.failed();
    const response = await fetch(video.src).catch(() => undefined); // the element does not say why
    if (response?.status === 401 || response?.status === 403) ticket = answerOf(await response.text());
  };
  return {
    venue,
    play: (feed) =>
      void (video.src = `${servers[0].url}/hls/${tokenOf(options.ticket)}/${encodeURIComponent(feed)}/ladder.m3u8`),
    picture: (feed) => pictureURL(servers[0], feed, options.ticket),
    gone: (replay) => isGone(servers[0], replay),
    relist: () => programme.askAgain(),
    live: () => video.readyState >= video.HAVE_CURRENT_DATA,
    explain(waitedMs, offAir) {
      if (ticket && ticket !== "taken") return REFUSALS[ticket];
      if (offAir && programme.online()) return OFF_AIR;
      return waitedMs < 1000 ? undefined : programme.online() ? ["Loading…", ""] : OFFLINE;
    },
    ticket: () => ticket,
  };
}
