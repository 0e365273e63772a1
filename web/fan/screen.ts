// The two ways to get a feed into the video element.
import { getVenue, pictureURL } from "../player/discovery";
import {
  type Cue,
  type Feed,
  Kestrel,
  Kind,
  type Options,
  type Playback,
  type Venue,
  hasMediaSource,
} from "../player/main";
import { Programme } from "../player/programme";
import { tokenOf } from "../player/seal";
import { type Notice, OFFLINE, explain } from "./notice";
import { runPanel } from "./panel";
import { byID } from "./dom";

export interface Screen {
  venue: Venue;
  /** A screen that cannot seek ignores the cue, and returns nothing. */
  play(feed: string, cue?: Cue): Playback | undefined;
  picture(feed: Feed): string | undefined;
  /** Whether the feed has given a camera's video since it was tapped. */
  live(): boolean;
  explain(waitedMs: number): Notice | undefined;
}

export interface Events {
  feeds(feeds: Feed[], firstCameras: Feed[]): void;
  /** The player has given up, and must be started again. */
  failed(): void;
}

export const openScreen = (video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> =>
  hasMediaSource() ? multipath(video, options, on) : native(video, options, on);

async function multipath(video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> {
  const kestrel = await Kestrel.connect(options);
  kestrel.onFeeds = on.feeds;
  runPanel(kestrel);
  video.onerror = on.failed;
  return {
    venue: kestrel.venue,
    play: (feed, cue) => kestrel.play(video, feed, cue),
    picture: (feed) => kestrel.picture(feed),
    live: () => kestrel.status().kind === Kind.Live && video.readyState > video.HAVE_NOTHING,
    explain: (waitedMs) => explain(kestrel.status(), waitedMs),
  };
}

/** For an iPhone before iOS 17.1, which has no Media Source: its own player, on one link. */
async function native(video: HTMLVideoElement, options: Options, on: Events): Promise<Screen> {
  const venue = await getVenue(options.url);
  const link = venue.links.find(({ id }) => id === venue.link)!;
  const programme = new Programme(on.feeds);
  programme.follow([link]);
  byID("panel").hidden = true;
  video.onerror = on.failed;
  return {
    venue,
    play: (feed) =>
      void (video.src = `${link.url}/hls/${tokenOf(options.ticket)}/${encodeURIComponent(feed)}/ladder.m3u8`),
    picture: (feed) => pictureURL(link, feed),
    live: () => video.readyState >= video.HAVE_CURRENT_DATA,
    explain: (waitedMs) => (waitedMs < 1000 ? undefined : programme.online() ? ["Loading…", ""] : OFFLINE),
  };
}
