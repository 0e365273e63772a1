// How far behind its camera a viewing may be, and still be live. All times are in milliseconds.
//
// A change of camera goes on from the instant on the screen, so it loses the time for which the picture stood still. The
// phone wins back only a tenth of a second each second, and only from a key frame on. So quick changes would add up without
// bound. Each therefore hands its distance to the next, and skips whatever would take the viewing out of live.
import { LEAST_LIVE_DELAY, MOST_BUFFER, MOST_RAISE, SEGMENT_TIME } from "./generated";
import { type Duration, MILLISECOND } from "./plan";

/** A tap starts up to a segment behind this share of the venue's delay (phone/feed.ts). */
const START_SHARE = 0.7;
/** The time that a tap takes. A change of camera takes twice that, since it first decodes from the key frame. */
const START_MS = 250;

/** The venue's delay, from a link's word on it. */
export const delayMsOf = (word: Duration) => Math.max(LEAST_LIVE_DELAY, Math.min(word, MOST_BUFFER)) / MILLISECOND;

export interface Distance {
  behindMs: number;
  /** The nearest that the viewing has been since its tap. */
  leastMs: number;
}

/** The furthest back that a phone aims after a stall, or a tap starts. With the default delay of 2.5 s, it is 4 s. */
export const liveWithinMs = (delayMs: number) =>
  Math.max(delayMs + MOST_RAISE / MILLISECOND, START_SHARE * delayMs + SEGMENT_TIME / MILLISECOND) + START_MS;

/** How much a change of camera skips. It is never more than the viewing has lost. */
export const excessMs = ({ behindMs, leastMs }: Distance, delayMs: number) =>
  Math.max(0, behindMs - Math.max(leastMs, liveWithinMs(delayMs) - 2 * START_MS));
