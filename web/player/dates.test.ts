import assert from "node:assert/strict";
import { test } from "node:test";
import { filmedAt, mediaTimeAt } from "./dates";

test("dates go both ways, as in Go", () => {
  const dropped = [
    { seq: 100, filmed: 50_000 },
    { seq: 103, filmed: 63_000 },
  ];
  const pairs = { 199_000: 49_000, 200_000: 50_000, 205_999: 55_999, 206_000: 63_000, 300_000: 157_000 };
  for (const [mediaMs, instant] of Object.entries(pairs)) {
    assert.equal(filmedAt(dropped, Number(mediaMs)), instant);
    assert.equal(mediaTimeAt(dropped, instant), Number(mediaMs));
  }
  assert.equal(mediaTimeAt(dropped, 60_000), 206_000);
  assert.deepEqual([filmedAt([], 5), mediaTimeAt([], 5)], [0, 0]);
});
