// What a link knows of a take, as in internal/core/proto/subscription.go.
import { KEY_WITHIN, Kind, MOST_BUFFER, SEGMENT_TIME, type Status } from "../generated";
import { type Position, indexOf, partTimeOf, seqOf } from "../media";
import type { Duration } from "../plan";

export type Feed = Status["feed"];

export const NO_FEED: Feed = { take: 0, kind: 0, cadence: 0, start: 0, end: 0, endAt: 0, oldest: 0, delay: 0 };

export const frontOf = (feed: Feed) => seqOf(feed.end, feed.cadence);

export const filmedAt = (feed: Feed, at: Position): Duration =>
  feed.kind === Kind.Live ? feed.endAt + (at - feed.end) * partTimeOf(feed.cadence) : -MOST_BUFFER;

export const delayOf = ({ feed, liveDelay }: Status): Duration => feed.delay || liveDelay;

/** The latest at which any link says that a part was filmed, and the soonest at which any has it due on the screens. */
export interface Dates {
  filmed: Duration;
  due: Duration;
}

/** It counts from the newest segment, since a whole take's nanoseconds are more than a number holds exactly. */
export function startAt(feed: Feed, now: Duration, aim: Duration): number {
  if (feed.kind !== Kind.Live) return 0;
  const filmed =
    indexOf(feed.end, feed.cadence) * partTimeOf(feed.cadence) +
    Math.min(Math.max(now - feed.endAt, 0), partTimeOf(feed.cadence));
  const back = Math.min(aim, MOST_BUFFER - SEGMENT_TIME) - KEY_WITHIN;
  return Math.max(feed.oldest, frontOf(feed) + Math.floor((filmed - back) / SEGMENT_TIME));
}
