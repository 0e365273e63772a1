// One test: what a picture does in the seconds after a tap.

export const TRIAL_MS = 10_000;
/** A picture that stands for less is not noticed, and a busy phone's timers are as late. */
const NOTICED_MS = 400;

/** As in internal/walk. */
export interface Figures {
  kbps: number;
  start_ms: number;
  stalled_ms: number;
  behind_ms: number;
}

export class Trial {
  startMs?: number;
  private stalledMs = 0;
  private last?: { mediaTime: number; atMs: number };

  constructor(private readonly tappedMs: number) {}

  /** Takes the media time of the picture on the screen, if there is one. */
  see(nowMs: number, mediaTime?: number): void {
    if (mediaTime === undefined || mediaTime === this.last?.mediaTime) return;
    this.startMs ??= nowMs - this.tappedMs;
    this.stalledMs += this.stillMs(nowMs);
    this.last = { mediaTime, atMs: nowMs };
  }

  leftMs(nowMs: number): number {
    return this.tappedMs + TRIAL_MS - nowMs;
  }

  figures(nowMs: number, kbps: number, behindMs = 0): Figures {
    return {
      kbps: this.last ? kbps : 0,
      start_ms: Math.round(this.startMs ?? 0),
      stalled_ms: Math.round(this.stalledMs + this.stillMs(nowMs)),
      behind_ms: Math.max(0, Math.round(behindMs)),
    };
  }

  private stillMs(nowMs: number): number {
    const ms = nowMs - (this.last?.atMs ?? nowMs);
    return ms < NOTICED_MS ? 0 : ms;
  }
}
