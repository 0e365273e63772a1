// When each picture of a take was filmed, which is what two angles of one play share. See internal/core/media/dates.go.
// All times here are in milliseconds, and an instant is Unix time.

const SEGMENT_MS = 2000;

/** The first frame of this seq was filmed at this instant. Up to the next date, media time runs with the clock. */
export interface SeqDate {
  seq: number;
  filmed: number;
}

/**
 * Whether a media time is dated rightly though the last date is provisional. The seq before that date may have ended short, and the camera
 * have returned before its time was up.
 */
export const isBeforeLast = (dates: SeqDate[], mediaMs: number): boolean =>
  dates.length > 1 && mediaMs < (dates.at(-1)!.seq - 1) * SEGMENT_MS;

/** The instant of a media time, or 0 if the take is undated. */
export function filmedAt(dates: SeqDate[], mediaMs: number): number {
  const date = dates.filter(({ seq }, i) => i === 0 || seq * SEGMENT_MS <= mediaMs).at(-1);
  return date ? date.filmed + mediaMs - date.seq * SEGMENT_MS : 0;
}

/**
 * Undoes filmedAt. If the camera was off at that instant, it is where the camera returned. It may lie outside the take,
 * and is 0 if that is undated.
 */
export function mediaTimeAt(dates: SeqDate[], instant: number): number {
  const date = dates.filter(({ filmed }, i) => i === 0 || filmed <= instant).at(-1);
  if (!date) return 0;
  const next = dates[dates.indexOf(date) + 1];
  return Math.min(date.seq * SEGMENT_MS + instant - date.filmed, (next?.seq ?? Infinity) * SEGMENT_MS);
}
