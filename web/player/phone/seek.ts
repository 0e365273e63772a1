// A tap that says where to start and how fast to play, as in seek.go.
import { SEGMENT_TIME, Speed } from "../generated";
import { positionOf } from "../media";
import { type Duration, MILLISECOND, div } from "../plan";
import { NO_FEED } from "./feed";
import type { Playhead } from "./playout/playhead";

export interface Cue {
  take: number;
  /** A media time of the take. It is in whole milliseconds, since its nanoseconds are more than a number holds exactly. */
  atMs: number;
  speed: Speed;
  live: boolean;
  in: Duration;
}

export const TAP: Cue = { take: 0, atMs: 0, speed: Speed.FullSpeed, live: true, in: 0 };

const SEGMENT_MS = SEGMENT_TIME / MILLISECOND;

export function cueUp(v: Playhead, cue: Cue): void {
  v.rewound = !cue.live || v.speed !== Speed.FullSpeed;
  if (cue.take === 0) return;
  const atMs = Math.max(cue.atMs, 0);
  v.cued = true;
  v.feed = { ...NO_FEED, take: cue.take };
  [v.next, v.lead] = [positionOf(div(atMs, SEGMENT_MS)), (atMs % SEGMENT_MS) * MILLISECOND];
}
