import assert from "node:assert/strict";
import { test } from "node:test";
import { Trial } from "./trial";

function figuresOf(mediaTimeAt: (ms: number) => number | undefined) {
  const trial = new Trial(0);
  let nowMs = 0;
  while (trial.leftMs(nowMs) > 0) trial.see((nowMs += 50), mediaTimeAt(nowMs));
  const { kbps, start_ms, stalled_ms } = trial.figures(nowMs, 800);
  return [kbps, start_ms, stalled_ms];
}

test("a walk test tells a start-up from a stall, and counts one that lasts to its end", () => {
  const plays = (ms: number) => (ms < 600 ? undefined : ms);
  const standing = (from: number, to: number) => (ms: number) => plays(from < ms && ms < to ? from : ms);
  assert.deepEqual(figuresOf(plays), [800, 600, 0]);
  assert.deepEqual(figuresOf(standing(3000, 3200)), [800, 600, 0]);
  assert.deepEqual(figuresOf(standing(3000, 4000)), [800, 600, 1000]);
  assert.deepEqual(figuresOf(standing(8000, Infinity)), [800, 600, 2000]);
  assert.deepEqual(figuresOf(standing(0, Infinity)), [0, 0, 0]);
});
