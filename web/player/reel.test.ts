import assert from "node:assert/strict";
import { test } from "node:test";
import { Reel } from "./reel";

const take = (seq: number, rung = 0) => ({ seq, rung, bytes: Uint8Array.of(seq) });

test("a playlist waits for a new segment, and marks each change of rung and each jump", async () => {
  const reel = new Reel("camera");
  reel.add(take(7), false);
  await reel.playlist();
  const next = reel.playlist();
  reel.add(take(8, 2), false);
  reel.add(take(11, 2), true);
  assert.deepEqual((await next).split("\n").slice(6), [
    ...['#EXT-X-MAP:URI="init/0"', "#EXTINF:2,", "segment/7"],
    ...['#EXT-X-MAP:URI="init/2"', "#EXTINF:2,", "segment/8"],
    ...["#EXT-X-DISCONTINUITY", "#EXTINF:2,", "segment/11", "#EXT-X-ENDLIST"],
  ]);
});

test("old segments leave, and the numbering holds", async () => {
  const reel = new Reel("camera");
  reel.add(take(0), false);
  for (let seq = 5; seq < 25; seq++) reel.add(take(seq), false);
  assert.match(await reel.playlist(), /MEDIA-SEQUENCE:9\n.*DISCONTINUITY-SEQUENCE:1\n.*init\/0"\n.*\nsegment\/13\n/);
  assert.equal(reel.segment(12), undefined);
  assert.deepEqual(reel.segment(13), Uint8Array.of(13));
});
