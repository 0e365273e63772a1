import assert from "node:assert/strict";
import { test } from "node:test";
import { across } from "../player/playback";
import { angleSpan, inside, jumpWords, keyFrameFor, spanOf, words } from "./timeline";

test("a scrub goes to a key frame, always the way that it was moved, and stays inside", () => {
  const angle = { fromMs: 700, toMs: 12_700, camera: false };
  for (const [now, wanted, want] of [
    [9000, 4300, 4000],
    [2100, 7100, 8000],
    [6300, 6200, 4000],
    [6300, 6400, 8000],
    [1500, 700, 700],
    [12_100, 12_700, 12_000],
  ]) {
    assert.equal(keyFrameFor(angle, now, wanted), want, `from ${now} to ${wanted}`);
  }
});

test("another angle has the same instant only if both are dated, and the take is the listed one", () => {
  const [a, b] = [1, 2].map((take) => ({ take, dates: [{ seq: 10 * take, filmed: 1_000_000 + 300 * take }] }));
  assert.deepEqual(across({ take: 1, atMs: 25_000 }, a, b), { take: 2, atMs: 44_700 });
  assert.equal(across({ take: 3, atMs: 25_000 }, a, b), undefined);
  assert.equal(across({ take: 1, atMs: 25_000 }, a, { take: 2, dates: [] }), undefined);
  assert.equal(across({ take: 1, atMs: 25_000 }, a, { take: 2, dates: [{ seq: 0, filmed: NaN }] }), undefined);
});

test("a fan can reach all of an angle that has more of the play than its lead", () => {
  assert.deepEqual(angleSpan(700, 16_700), { fromMs: 700, toMs: 16_700, camera: false });
  assert.deepEqual(angleSpan(13_000, 16_700), { fromMs: 0, toMs: 16_700, camera: false });
});

test("a change of angle keeps the instant, though the lead camera dropped out for 6 s of the play", () => {
  const angle = { name: "b", title: "", take: 2, length: 9, endMs: 16_700, dates: [{ seq: 0, filmed: 99_300 }] };
  const dates = [
    { seq: 0, filmed: 100_000 },
    { seq: 2, filmed: 110_000 },
  ];
  const lead = { ...angle, take: 1, length: 5, endMs: 10_000, dates, created: "" };
  const there = (atMs: number) => inside(spanOf(lead, angle), across({ take: 1, atMs }, lead, angle)!.atMs);
  assert.deepEqual([1000, 4000, 9000].map(there), [1700, 10_700, 15_700]);
});

test("TestTheTimeShownCountsACamerasHole", () => {
  const span = { fromMs: 0, toMs: 30_000, camera: true, offAirSinceMs: (atMs: number) => (atMs < 9000 ? 10_000 : 0) };
  assert.deepEqual([words(span, 6000)[0], words(span, 10_000)[0]], ["−34 s", "−20 s"]);
});

test("a jump of a second or more is told, either way, if both pictures are dated", () => {
  const said = [108_000, 92_000, 100_400, 0].map((toMs) => jumpWords(100_000, toMs));
  assert.deepEqual(said, [
    "Skipped 8 s: that part is missing.",
    "Went back 8 s: that part is missing.",
    undefined,
    undefined,
  ]);
});
