// Where on its timeline a video element should be, and how fast it must play to get there.
//
// The phone says when each part plays. Screens are in step, and at their feed's delay, exactly as far as their elements keep to that.
import { type Duration, SECOND } from "./plan";

/** An element is corrected from when it is ADRIFT_S off until it is within NEAR_S. Some browsers' clocks step by nearly that much. */
const ADRIFT_S = 0.028;
const NEAR_S = 0.01;
/** By how much its speed then differs: little, or as after a tap, which it should make up for within half a second. */
const GENTLY = 1.1;
const FIRMLY = 1.3;
const FIRMLY_FROM_S = 0.05;

/** Between two of the phone's times, the timeline runs from one point to another. */
export interface Stretch {
  plays: Duration;
  until: Duration;
  fromS: number;
  toS: number;
}

export class Schedule {
  private stretches: Stretch[] = [];

  add(stretch: Stretch): void {
    this.stretches.push(stretch);
  }

  /** It is undefined while nothing is timed. Before the first stretch it counts back at some speed, and in a stall it stands. */
  dueS(now: Duration, rate: number): number | undefined {
    while (this.stretches[1]?.plays <= now) this.stretches.shift();
    if (this.stretches.length === 0) return undefined;
    const [{ plays, until, fromS, toS }] = this.stretches;
    if (now < plays) return fromS - (rate * (plays - now)) / SECOND;
    return fromS + (toS - fromS) * Math.min(1, (now - plays) / (until - plays));
  }
}

/** The factor on the speed of an element that is so late, or early, and has had some factor until now. */
export function correction(lateS: number, was: number, firm: boolean): number {
  const goesOn = was !== 1 && was > 1 === lateS > 0;
  if (Math.abs(lateS) < (goesOn ? NEAR_S : ADRIFT_S)) return 1;
  return (firm && Math.abs(lateS) > FIRMLY_FROM_S ? FIRMLY : GENTLY) ** Math.sign(lateS);
}
