// A tap that says where to start and how fast to play, as in seek.go.
import { ALL_SLICES, PART_TIME, SEGMENT_TIME, Speed } from "../generated";
import { positionOf, usualBytes } from "../media";
import { type Duration, type Kbps, MILLISECOND, div } from "../plan";
import { type Feed, NO_FEED } from "./feed";
import type { Playhead } from "./playhead";

type Viewing = Playhead & { feed: Feed; rewound: boolean; cued: boolean };

export interface Cue {
  take: number;
  /** A media time of the take. It is in whole milliseconds, since its nanoseconds are more than a number holds exactly. */
  atMs: number;
  speed: Speed;
  live: boolean;
  in: Duration;
}

const SEGMENT_MS = SEGMENT_TIME / MILLISECOND;

export function cueUp(v: Viewing, now: Duration, cue: Cue): void {
  [v.due, v.speed] = [now + Math.max(cue.in, 0), cue.speed];
  v.rewound = !cue.live || v.speed !== Speed.FullSpeed;
  v.pace(0);
  if (cue.take === 0) return;
  const atMs = Math.max(cue.atMs, 0);
  v.cued = true;
  v.feed = { ...NO_FEED, take: cue.take };
  [v.next, v.lead] = [positionOf(div(atMs, SEGMENT_MS)), (atMs % SEGMENT_MS) * MILLISECOND];
}

export const firstBytes = (v: Viewing, bitrate: Kbps): number =>
  usualBytes(bitrate, 0, ALL_SLICES) + div(v.lead, PART_TIME) * usualBytes(bitrate, 1, ALL_SLICES);
