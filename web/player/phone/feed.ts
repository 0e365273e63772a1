// What a link knows of a take, as in internal/core/proto/subscription.go.
import { Kind, MOST_BUFFER, PART_TIME, SEGMENT_TIME, type Status } from "../generated";
import { type Position, indexOf, seqOf } from "../media";
import { type Duration, div } from "../plan";

export type Feed = Status["feed"];

export const NO_FEED: Feed = { take: 0, kind: 0, start: 0, end: 0, endAt: 0, oldest: 0 };

export const filmedAt = (feed: Feed, at: Position): Duration =>
  feed.kind === Kind.Live ? feed.endAt + (at - feed.end) * PART_TIME : -MOST_BUFFER;

export const nearest = (aim: Duration): Duration => div(aim * 7, 10);

/** It counts from the newest segment, since a whole take's nanoseconds are more than a number holds exactly. */
export function startAt(feed: Feed, now: Duration, aim: Duration): number {
  if (feed.kind !== Kind.Live) return 0;
  const filmed = indexOf(feed.end) * PART_TIME + Math.min(Math.max(now - feed.endAt, 0), PART_TIME);
  const back = Math.min(nearest(aim), MOST_BUFFER - SEGMENT_TIME);
  return Math.max(feed.oldest, seqOf(feed.end) + Math.floor((filmed - back) / SEGMENT_TIME));
}
