import assert from "node:assert/strict";
import { test } from "node:test";
import { Reel } from "./reel";

const add = (reel: Reel, seq: number, { rung = 0, take = 1, isLast = false } = {}) =>
  reel.add({ feed: "camera", take, seq, rung }, Uint8Array.of(seq), isLast);
const map = (rung: number, take: number) => `#EXT-X-MAP:URI="init/${rung}/camera~00000000000${take}"`;

test("a playlist waits for a new segment, and marks each change of rung, each jump and each new take", async () => {
  const reel = new Reel();
  add(reel, 7);
  await reel.playlist();
  const next = reel.playlist();
  add(reel, 8, { rung: 2 });
  add(reel, 11, { rung: 2 });
  add(reel, 12, { rung: 2, take: 2, isLast: true });
  assert.deepEqual((await next).split("\n").slice(6), [
    ...[map(0, 1), "#EXTINF:2,", "segment/0"],
    ...[map(2, 1), "#EXTINF:2,", "segment/1"],
    ...["#EXT-X-DISCONTINUITY", "#EXTINF:2,", "segment/2"],
    ...["#EXT-X-DISCONTINUITY", map(2, 2), "#EXTINF:2,", "segment/3", "#EXT-X-ENDLIST"],
  ]);
});

test("old segments leave, and the numbering holds", async () => {
  const reel = new Reel();
  add(reel, 0);
  for (let seq = 5; seq < 25; seq++) add(reel, seq);
  assert.match(await reel.playlist(), /MEDIA-SEQUENCE:9\n.*DISCONTINUITY-SEQUENCE:1\n.*init\/0.*\n.*\nsegment\/9\n/);
  assert.equal(reel.segment(8), undefined);
  assert.deepEqual(reel.segment(9), Uint8Array.of(13));
});
