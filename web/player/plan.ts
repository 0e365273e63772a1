// The vocabulary of internal/core/plan. The arithmetic rounds as Go's does, so that both viewers decide alike.

/** Whole nanoseconds: a length of time, or a reading of the page's monotonic clock. Exact for 104 days. */
export type Duration = number;
/** A rate in kbit/s. */
export type Kbps = number;
/** An index into the ladder. Rung 0 is the lowest. */
export type Rung = number;
export type LinkID = number;

export const MILLISECOND: Duration = 1e6;
export const SECOND: Duration = 1e9;
/** The time between two plans. */
export const SLOT = 500 * MILLISECOND;
/** How long a grant holds, counted from just before its plan was solved. */
export const GRANT_LIFE = 4 * SLOT;
export const SEGMENT_TIME = 2 * SECOND;
export const MAX_PATHS = 4;
export const MAX_RUNGS = 16;
/** More than any path is taken to carry. */
const UNLIMITED: Kbps = 1_000_000;
/** What a path with no signal is taken to carry, until it has been measured. */
const GUESS: Kbps = 20_000;

/** Go's division of integers, which has no negative zero. */
export const div = (a: number, b: number) => Math.trunc(a / b) + 0;

/** What a rate carries in a time. */
export const bytesIn = (rate: Kbps, time: Duration) => div(rate * div(time, 1000), 8000);
/** How long a rate takes to carry bytes. A rate under 1 kbit/s counts as 1. */
export const timeFor = (rate: Kbps, bytes: number): Duration => div(bytes * 8_000_000, Math.max(rate, 1));
/** The part of a rate on the wire that is left for video. */
export const payload = (rate: Kbps): Kbps => div(rate * 95, 100);

/** Names a plan. Epoch 0 means no plan. */
export interface PlanID {
  epoch: number;
  slot: number;
}

export const NO_PLAN: PlanID = { epoch: 0, slot: 0 };

export const before = (a: PlanID, b: PlanID) => a.epoch < b.epoch || (a.epoch === b.epoch && a.slot < b.slot);

export interface Share {
  link: LinkID;
  kbps: Kbps;
}

/** What a plan gives this viewer. */
export interface Grant {
  rung: Rung;
  /** The rung that all of this viewer's equals reached. */
  base: Rung;
  /** Not even the lowest rung fits. */
  waiting: boolean;
  split: Share[];
}

export const shareOn = (grant: Grant, link: LinkID): Kbps => grant.split.find((s) => s.link === link)?.kbps ?? 0;

export enum Phase {
  Idle,
  Starting,
  Playing,
}

export enum PathState {
  Up,
  Down,
  Corrupt,
}

export interface PathReport {
  link: LinkID;
  state: PathState;
  signalKbps: Kbps;
}

/** What a viewer tells the controller every slot. */
export interface Report {
  phase: Phase;
  maxRung: Rung;
  held: Rung;
  bufferMs: number;
  waitedMs: number;
  paths: PathReport[];
  seal?: { dateMs: number; mac: Uint8Array };
}

/** What a path is taken to carry. Either argument is 0 if it is not known. */
export function ceiling(signalKbps: Kbps, measuredKbps: Kbps): Kbps {
  return Math.min(UNLIMITED, measuredKbps || (signalKbps > 0 ? payload(signalKbps) : GUESS));
}
