import assert from "node:assert/strict";
import { test } from "node:test";
import { type Chunk, Feeder } from "./feeder";
import type { Header } from "./header";
import { type Rendition, indexOf, seqOf } from "./media";
import type { Part } from "./phone/phone";
import { Playlist } from "./playlist";

const initOf = ({ take, rung }: Rendition) => Uint8Array.of(take, rung);
const map = (rung: number, take: number) => `#EXT-X-MAP:URI="init/${rung}/${take}"`;
const entry = (index: number) => ["#EXTINF:0.2,", `part/${index}`];
const JUMP = "#EXT-X-DISCONTINUITY";

function viewing(init: (rendition: Rendition) => Uint8Array<ArrayBuffer> | undefined = initOf) {
  const playlist = new Playlist({ goOn() {}, rest() {} });
  const feeder = new Feeder(playlist, init);
  const text = async () => (await playlist.file("index.m3u8")) as string;
  return {
    feeder,
    text,
    body: async () => (await text()).split("\n").slice(6),
    bytes: async (url: string) => [...new Uint8Array((await playlist.file(url)) as ArrayBuffer)],
    add(from: number, to: number, { rung = 0, take = 1 } = {}) {
      for (let at = from; at <= to; at++) {
        const header = { feed: "camera", take, rung, seq: seqOf(at), index: indexOf(at) } as Header;
        feeder.add({ header, pieces: [take, at].map((byte) => ({ video: Uint8Array.of(byte) })) } as unknown as Part);
      }
    },
  };
}

test("a playlist marks each change of rung, each jump and each new take, and waits for news", async () => {
  const v = viewing();
  v.add(70, 79);
  v.add(80, 80, { rung: 2 });
  v.add(90, 90, { rung: 2 });
  await v.text();
  const next = v.body();
  v.add(100, 100, { rung: 2, take: 2 });
  assert.deepEqual((await next).slice(19), [
    ...entry(9),
    ...[map(2, 1), ...entry(10)],
    ...[JUMP, ...entry(11)],
    ...[JUMP, map(2, 2), ...entry(12)],
  ]);
  assert.deepEqual(await v.bytes("init/2/2"), [2, 2]);
  const last = v.body();
  v.feeder.end();
  assert.equal((await last).at(-1), "#EXT-X-ENDLIST");
});

test("a new take that uses a seq again is a new part", async () => {
  const v = viewing();
  for (const take of [1, 2]) v.add(0, 0, { take });
  assert.deepEqual(await v.body(), [map(0, 1), ...entry(0), JUMP, map(0, 2), ...entry(1)]);
  assert.deepEqual([await v.bytes("part/0"), await v.bytes("part/1")].flat(), [1, 0, 2, 0]);
});

test("old parts leave, and the numbering holds", async () => {
  const v = viewing();
  v.add(0, 0);
  v.add(50, 147);
  assert.match(await v.text(), /MEDIA-SEQUENCE:9\n.*DISCONTINUITY-SEQUENCE:1\n.*init\/0.*\n.*\npart\/9\n/);
  await assert.rejects(v.bytes("part/8"));
  assert.deepEqual(await v.bytes("part/9"), [1, 58]);
});

test("a take whose init segment no link has does not hold up the next", async () => {
  const v = viewing((rendition) => (rendition.take === 1 ? undefined : initOf(rendition)));
  v.add(50, 52);
  v.add(0, 0, { take: 2 });
  assert.deepEqual(await v.body(), [map(0, 2), ...entry(0)]);
});

test("after a long wait for an init segment, playing starts at a key frame", async () => {
  let here = false;
  const v = viewing((rendition) => (here ? initOf(rendition) : undefined));
  v.add(0, 34);
  here = true;
  v.feeder.release();
  assert.deepEqual(await v.bytes("part/0"), [1, 10]);
});

test("TestAReplayWaitsForAPlayerThatIsPaused", async () => {
  let [next, resting] = [0, false];
  const playlist = new Playlist({
    rest: () => (resting = true),
    goOn: (cue) => ([next, resting] = [cue.atMs / 200, false]),
  });
  for (let wanted = 0; wanted < 250; wanted++) {
    for (; !resting && next < 250; next++) {
      const header = { take: 1, rung: 0, seq: seqOf(next), index: indexOf(next), length: 25 } as Header;
      playlist.add({ header, bytes: Uint8Array.of(next) } as Chunk);
      playlist.handed(header);
    }
    if (resting) await playlist.file("index.m3u8");
    assert.deepEqual([...new Uint8Array((await playlist.file(`part/${wanted}`)) as ArrayBuffer)], [wanted]);
  }
});
