import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Playlist } from "./playlist";

const newPlaylist = () => new Playlist(async (ref) => Uint8Array.of(ref.take, ref.rung));
const map = (rung: number, take: number) => `#EXT-X-MAP:URI="init/${rung}/${take}"`;
const body = async (playlist: Playlist) => (await playlist.text()).split("\n").slice(6);

async function add(playlist: Playlist, seq: number, { rung = 0, take = 1 } = {}): Promise<void> {
  playlist.add({ feed: "camera", take, seq, rung }, Uint8Array.of(seq));
  await setImmediate();
}

test("a playlist marks each change of rung, each jump and each new take, and waits for news", async () => {
  const playlist = newPlaylist();
  await add(playlist, 7);
  await add(playlist, 8, { rung: 2 });
  await add(playlist, 11, { rung: 2 });
  await playlist.text();
  const next = body(playlist);
  await add(playlist, 12, { rung: 2, take: 2 });
  assert.deepEqual(await next, [
    ...[map(0, 1), "#EXTINF:2,", "segment/0"],
    ...[map(2, 1), "#EXTINF:2,", "segment/1"],
    ...["#EXT-X-DISCONTINUITY", "#EXTINF:2,", "segment/2"],
    ...["#EXT-X-DISCONTINUITY", map(2, 2), "#EXTINF:2,", "segment/3"],
  ]);
  assert.deepEqual(playlist.init("init/2/2"), Uint8Array.of(2, 2));
  const last = body(playlist);
  playlist.end(true);
  assert.equal((await last).at(-1), "#EXT-X-ENDLIST");
});

test("a new take that uses a seq again is a new segment", async () => {
  const playlist = newPlaylist();
  playlist.add({ feed: "camera", take: 1, seq: 0, rung: 0 }, Uint8Array.of(1));
  playlist.add({ feed: "camera", take: 2, seq: 0, rung: 0 }, Uint8Array.of(2));
  playlist.add({ feed: "camera", take: 3, seq: 1, rung: 0 }, Uint8Array.of(3));
  await setImmediate();
  assert.deepEqual(await body(playlist), [
    ...[map(0, 1), "#EXTINF:2,", "segment/0"],
    ...["#EXT-X-DISCONTINUITY", map(0, 2), "#EXTINF:2,", "segment/1"],
    ...["#EXT-X-DISCONTINUITY", map(0, 3), "#EXTINF:2,", "segment/2"],
  ]);
  assert.deepEqual(
    [0, 1, 2].map((index) => playlist.segment(index)![0]),
    [1, 2, 3],
  );
});

test("old segments leave, and the numbering holds", async () => {
  const playlist = newPlaylist();
  await add(playlist, 0);
  for (let seq = 5; seq < 25; seq++) await add(playlist, seq);
  assert.match(await playlist.text(), /MEDIA-SEQUENCE:9\n.*DISCONTINUITY-SEQUENCE:1\n.*init\/0.*\n.*\nsegment\/9\n/);
  assert.equal(playlist.segment(8), undefined);
  assert.deepEqual(playlist.segment(9), Uint8Array.of(13));
});

test("a take whose init segment no link has does not hold up the next", async () => {
  const playlist = new Playlist((ref) => setImmediate(ref.take === 1 ? undefined : Uint8Array.of(0)));
  await add(playlist, 5);
  await add(playlist, 0, { take: 2 });
  assert.deepEqual(await body(playlist), [map(0, 2), "#EXTINF:2,", "segment/0"]);
});
