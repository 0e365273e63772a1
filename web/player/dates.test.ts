import assert from "node:assert/strict";
import { test } from "node:test";
import { during, filmedAt, mediaTimeAt } from "./dates";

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

test("undated seqs are passed over, as in Go", () => {
  const dates = [
    { seq: 100, filmed: 50_000 },
    { seq: 103, filmed: 1 },
    { seq: 105, filmed: 70_000 },
    { seq: 106, filmed: 1 },
  ];
  assert.equal(filmedAt(dates, 207_000), 0);
  assert.deepEqual(
    [55_000, 57_000, 71_000, 80_000].map((instant) => mediaTimeAt(dates, instant)),
    [205_000, 210_000, 211_000, 212_000],
  );
  assert.deepEqual(during(dates, 206_000, 214_000), [70_000, 72_000]);
  assert.deepEqual(during(dates, 206_000, 208_000), [0, 0]);
});
