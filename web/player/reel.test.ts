import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Reel } from "./reel";

const newReel = () => new Reel(async (ref) => Uint8Array.of(ref.take, ref.rung));
const map = (rung: number, take: number) => `#EXT-X-MAP:URI="init/${rung}/${take}"`;
const body = async (reel: Reel) => (await reel.playlist()).split("\n").slice(6);

async function add(reel: Reel, seq: number, { rung = 0, take = 1 } = {}): Promise<void> {
  reel.add({ feed: "camera", take, seq, rung }, Uint8Array.of(seq));
  await setImmediate();
}

test("a playlist marks each change of rung, each jump and each new take, and waits for news", async () => {
  const reel = newReel();
  await add(reel, 7);
  await add(reel, 8, { rung: 2 });
  await add(reel, 11, { rung: 2 });
  await reel.playlist();
  const next = body(reel);
  await add(reel, 12, { rung: 2, take: 2 });
  assert.deepEqual(await next, [
    ...[map(0, 1), "#EXTINF:2,", "segment/0"],
    ...[map(2, 1), "#EXTINF:2,", "segment/1"],
    ...["#EXT-X-DISCONTINUITY", "#EXTINF:2,", "segment/2"],
    ...["#EXT-X-DISCONTINUITY", map(2, 2), "#EXTINF:2,", "segment/3"],
  ]);
  assert.deepEqual(reel.init("init/2/2"), Uint8Array.of(2, 2));
  const last = body(reel);
  reel.end(true);
  assert.equal((await last).at(-1), "#EXT-X-ENDLIST");
});

test("old segments leave, and the numbering holds", async () => {
  const reel = newReel();
  await add(reel, 0);
  for (let seq = 5; seq < 25; seq++) await add(reel, seq);
  assert.match(await reel.playlist(), /MEDIA-SEQUENCE:9\n.*DISCONTINUITY-SEQUENCE:1\n.*init\/0.*\n.*\nsegment\/9\n/);
  assert.equal(reel.segment(8), undefined);
  assert.deepEqual(reel.segment(9), Uint8Array.of(13));
});

test("a take whose init segment no link has does not hold up the next", async () => {
  const reel = new Reel((ref) => setImmediate(ref.take === 1 ? undefined : Uint8Array.of(0)));
  await add(reel, 5);
  await add(reel, 0, { take: 2 });
  assert.deepEqual(await body(reel), [map(0, 2), "#EXTINF:2,", "segment/0"]);
});
