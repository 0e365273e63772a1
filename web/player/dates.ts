// When each picture of a take was filmed, which is what two angles of one play share. See internal/core/media/dates.go.
// All times here are in milliseconds, and an instant is Unix time.

const SEGMENT_MS = 2000;
/** A date with this for its instant says that the seqs from it up to the next date are undated. */
const UNDATED = 1;

/** The first frame of this seq was filmed at this instant. Up to the next date, media time runs with the clock. */
export interface SeqDate {
  seq: number;
  filmed: number;
}

/** A stretch of media time whose dates may be wrong. */
export interface Doubt {
  fromMs: number;
  toMs: number;
}

/** Whether a feed or an angle may be out of step with the others at a media time. */
export const inDoubt = ({ doubts }: { doubts?: Doubt[] }, mediaMs: number): boolean =>
  !!doubts?.some(({ fromMs, toMs }) => fromMs <= mediaMs && mediaMs < toMs);

/**
 * Whether a media time is dated rightly though the last date is provisional. The seq before that date may have ended short, and the camera
 * have returned before its time was up.
 */
export const isBeforeLast = (dates: SeqDate[], mediaMs: number): boolean =>
  dates.length > 1 && mediaMs < (dates.at(-1)!.seq - 1) * SEGMENT_MS;

/** The instant of a media time, or 0 if that is undated. */
export function filmedAt(dates: SeqDate[], mediaMs: number): number {
  const date = dates.filter(({ seq }, i) => i === 0 || seq * SEGMENT_MS <= mediaMs).at(-1);
  return date && date.filmed !== UNDATED ? date.filmed + mediaMs - date.seq * SEGMENT_MS : 0;
}

/** When the dated pictures between two media times begin and end. Both are 0 if there are none. */
export function during(dates: SeqDate[], startMs: number, stopMs: number): [from: number, to: number] {
  const steps = dates.map(({ seq }) => seq * SEGMENT_MS).filter((ms) => startMs < ms && ms <= stopMs);
  const from = [startMs, ...steps].map((ms) => filmedAt(dates, ms)).find(Boolean);
  const last = steps.map((ms) => filmedAt(dates, ms - 1)).filter(Boolean);
  return from ? [from, filmedAt(dates, stopMs) || last.at(-1)! + 1] : [0, 0];
}

/**
 * Undoes filmedAt. If the camera was off at that instant, or is undated there, it is where the camera returned with a date.
 * If it has not, it is an undated media time. It may lie outside the take, and is 0 if that has no dates.
 */
export function mediaTimeAt(dates: SeqDate[], instant: number): number {
  const date = dates.filter(({ filmed }, i) => i === 0 || (filmed !== UNDATED && filmed <= instant)).at(-1);
  if (!date) return 0;
  const later = dates.slice(dates.indexOf(date) + 1);
  const atMs = date.seq * SEGMENT_MS + instant - date.filmed;
  if (date.filmed !== UNDATED && atMs < (later[0]?.seq ?? Infinity) * SEGMENT_MS) return atMs;
  const next = later.find(({ filmed }) => filmed !== UNDATED) ?? (date.filmed === UNDATED ? date : later[0]);
  return (next?.seq ?? NaN) * SEGMENT_MS;
}
