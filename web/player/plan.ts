// The vocabulary of internal/core/plan. The arithmetic rounds as Go's does, so that both viewers decide alike.
import { GUESS, type Report, type Speed, type Status, UNLIMITED } from "./generated";

/** Whole nanoseconds: a length of time, or a reading of the page's monotonic clock. Exact for 104 days. */
export type Duration = number;
/** A rate in kbit/s. */
export type Kbps = number;
/** An index into the ladder. Rung 0 is the lowest. */
export type Rung = number;
export type LinkID = number;
export type EdgeID = number;

export type Granted = Status["granted"];
export type Grant = Granted["grant"];
/** Names a plan. Epoch 0 means no plan. */
export type PlanID = Granted["plan"];
export type PathReport = Report["report"]["paths"][number];

export const MILLISECOND: Duration = 1e6;
export const SECOND: Duration = 1e9;

/** Go's division of integers, which has no negative zero. */
export const div = (a: number, b: number) => Math.trunc(a / b) + 0;

/** How long some media time takes to play. */
export const stretch = (speed: Speed, time: Duration): Duration => time * 2 ** speed;

/** What a rate carries in a time. */
export const bytesIn = (rate: Kbps, time: Duration) => div(rate * div(time, 1000), 8000);
/** How long a rate takes to carry bytes. A rate under 1 kbit/s counts as 1. */
export const timeFor = (rate: Kbps, bytes: number): Duration => div(bytes * 8_000_000, Math.max(rate, 1));

export const shareOn = (grant: Grant, link: LinkID): Kbps => grant.split.find((s) => s.link === link)?.kbps ?? 0;

/** The payload that a path is taken to carry. Either argument is 0 if it is not known. */
export function ceiling(signalKbps: Kbps, measuredKbps: Kbps): Kbps {
  return Math.min(UNLIMITED, measuredKbps || (signalKbps > 0 ? div(signalKbps * 95, 100) : GUESS));
}
