// What the scrubber stands for, and where letting go of it leads. All times are media times of the take on the screen.
import type { Angle, Feed } from "../player/main";
import { SEGMENT_MS, across } from "../player/playback";

/** The origins' window of a camera, or a replay. */
export interface Span {
  fromMs: number;
  toMs: number;
  camera: boolean;
  /** A camera's. */
  take?: number;
  /** How much of a camera's end counts as live. */
  liveMs?: number;
  /** For how long a camera has been off the air since some time. */
  offAirSinceMs?(atMs: number): number;
}

/**
 * An angle is all of the play that its camera filmed, which may be more than its lead has. Only the run-up from its key frame to the
 * lead's first picture is left out.
 */
export const angleSpan = (leadStartMs: number, lengthMs: number): Span => ({
  fromMs: leadStartMs < Math.min(SEGMENT_MS, lengthMs) ? Math.max(0, leadStartMs) : 0,
  toMs: lengthMs,
  camera: false,
});

export const lengthMs = (replay: Feed | Angle) => replay.endMs || replay.length * SEGMENT_MS;

/** The part of an angle that shows the same play as its replay. */
export function spanOf(replay: Feed, angle: Feed | Angle): Span {
  return angleSpan(across({ take: replay.take, atMs: 0 }, replay, angle)?.atMs ?? 0, lengthMs(angle));
}

const clamp = (n: number, least: number, most: number) => Math.max(least, Math.min(n, most));

export const shareOf = ({ fromMs, toMs }: Span, atMs: number) => clamp((atMs - fromMs) / (toMs - fromMs || 1), 0, 1);

export const timeOf = ({ fromMs, toMs }: Span, share: number) => fromMs + share * (toMs - fromMs);

/** The nearest time that has a picture. */
export const inside = ({ fromMs, toMs }: Span, atMs: number) => clamp(atMs, fromMs, toMs - 1);

export const isLive = (span: Span, atMs: number) => span.camera && atMs > span.toMs - (span.liveMs ?? 0);

/**
 * Where a scrub from one time to another starts to play: at the nearest key frame, which is as quick as a tap. It always
 * gets somewhere, since an arrow key or a screen reader's swipe moves the scrubber by much less than a segment.
 */
export function keyFrameFor(span: Span, nowMs: number, wantedMs: number): number {
  const nearest = Math.round(wantedMs / SEGMENT_MS);
  const seq =
    wantedMs < nowMs
      ? Math.min(nearest, Math.round(nowMs / SEGMENT_MS) - 1)
      : Math.max(nearest, Math.floor(nowMs / SEGMENT_MS) + 1);
  const [first, last] = [Math.floor(span.fromMs / SEGMENT_MS), Math.ceil(span.toMs / SEGMENT_MS) - 1];
  return Math.max(span.fromMs, clamp(seq, first, last) * SEGMENT_MS);
}

/** A time as it is shown, and as it is spoken. */
export function words(span: Span, atMs: number): [shown: string, spoken: string] {
  const seconds = (ms: number) => Math.max(0, Math.round(ms / 1000));
  const ago = seconds(span.toMs - atMs + (span.offAirSinceMs?.(atMs) ?? 0));
  if (span.camera) return [`−${ago} s`, `${ago} seconds ago`];
  const [at, length] = [seconds(atMs - span.fromMs), seconds(span.toMs - span.fromMs)];
  return [`${at} / ${length} s`, `${at} of ${length} seconds`];
}

/** What to say of a change of angle that goes from one instant to another, if anything. An undated picture's is 0. */
export function jumpWords(fromMs: number, toMs: number): string | undefined {
  const seconds = fromMs && toMs && Math.round(Math.abs(toMs - fromMs) / 1000);
  return seconds ? `${toMs > fromMs ? "Skipped" : "Went back"} ${seconds} s: that part is missing.` : undefined;
}
