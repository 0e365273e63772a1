import assert from "node:assert/strict";
import { test } from "node:test";
import { MILLISECOND } from "./plan";
import { Schedule, correction } from "./schedule";

test("a schedule follows each part's own pace, stands in a stall, and leaves out what is only decoded", () => {
  const schedule = new Schedule();
  assert.equal(schedule.dueS(0, 1), undefined);
  for (const [plays, until, fromS, toS] of [
    [100, 300, 0, 0.2],
    [300, 400, 0.2, 0.4],
    [900, 1100, 5, 5.2],
  ])
    schedule.add({ plays: plays * MILLISECOND, until: until * MILLISECOND, fromS, toS });
  const dueMs = [0, 200, 350, 800, 900, 5000].map((ms) => Math.round(1000 * schedule.dueS(ms * MILLISECOND, 1)!));
  assert.deepEqual(dueMs, [-100, 100, 300, 400, 5000, 5200]);
});

/** An element takes some frames to heed a change of speed, and tells its time in steps. */
function settle(lateS: number, lagFrames: number, stepS: number) {
  const factors = Array<number>(lagFrames + 1).fill(1);
  let [changes, doneS] = [0, 0];
  for (let frame = 1; frame <= 300; frame++) {
    const factor = correction(lateS + ((frame / 30) % stepS), factors.at(-1)!, true);
    if (factor !== factors.at(-1)) [changes, doneS] = [changes + 1, frame / 30];
    factors.push(factor);
    lateS -= (factors.at(-1 - lagFrames)! - 1) / 30;
  }
  return { lateS, changes, doneS };
}

test("an element makes up for a tap within a second, and then keeps its speed", () => {
  for (const lateS of [-0.15, -0.05, 0.02, 0.05, 0.15])
    for (const lagFrames of [0, 3])
      for (const stepS of [0.001, 0.025]) {
        const settled = settle(lateS, lagFrames, stepS);
        const what = JSON.stringify({ lateS, lagFrames, stepS, settled });
        assert.ok(Math.abs(settled.lateS) < 0.04 && settled.doneS <= 1.1 && settled.changes <= 6, what);
      }
});
