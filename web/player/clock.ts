// The phone's time. On most devices performance.now() stands still during a suspend, but a grant must age then too, or a phone
// would wake up with one that ran out long ago. A page can see a sleep only in the wall clock, so whatever that gains on
// performance.now() is added. A wall clock that is set forward thus counts as a sleep, and one that is set back counts for nothing.
import { type Duration, MILLISECOND } from "./plan";

/** Browsers round both clocks, by up to 100 ms each. */
const ERROR_MS = 200;

/** The wall clock less performance.now(), when that last changed. */
let leadMs = Date.now() - performance.now();
let sleptMs = 0;

export function now(): Duration {
  const [before, wall, after] = [performance.now(), Date.now(), performance.now()]; // the page may be held up between them
  if (wall - after > leadMs + ERROR_MS) {
    sleptMs += wall - after - leadMs;
    leadMs = wall - after;
  } else if (wall - before < leadMs - ERROR_MS) {
    leadMs = wall - before;
  }
  return Math.round((after + sleptMs) * MILLISECOND);
}

/** How long the device has slept so far. Times that were given while this was less have passed unseen. */
export function slept(): number {
  now();
  return sleptMs;
}
