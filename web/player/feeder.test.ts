import assert from "node:assert/strict";
import { test } from "node:test";
import type { Link } from "./discovery";
import { type Chunk, Feeder } from "./feeder";
import { PARTS, PART_TIME } from "./generated";
import { type Header, Keys } from "./header";
import { Inits } from "./inits";
import type { Part } from "./phone/phone";

const sleep = (ms: number) => new Promise((wake) => setTimeout(wake, ms));

const part = (seq: number, rung: number, index: number): Part => ({
  header: { feed: "goal", take: 1, seq, rung, index, length: 8 } as Header,
  pieces: [{ link: 0, slices: 1, video: Uint8Array.of(index) }],
  done: 0,
  plays: 0,
  partTime: PART_TIME,
  skip: 0,
});

// A seek or a change of angle starts at a low rung, and goes on at the granted one, whose init segment the page has already.
test("TestASegmentWaitsForAnInitSegmentThatIsOnItsWay", async () => {
  const given: Chunk[] = [];
  const player = { add: (chunk: Chunk) => void given.push(chunk), end() {}, close() {} };
  const inits = new Inits(
    new Keys([]),
    () => [{ name: "L0" } as Link],
    () => feeder.release(),
    async (_, { rung }) => (await sleep(rung === 0 ? 100 : 0), Uint8Array.of(rung)),
  );
  const feeder: Feeder = new Feeder(player, (rendition) => inits.get(rendition));
  inits.get({ feed: "goal", take: 1, rung: 3 });
  await sleep(20);

  for (let index = 0; index < PARTS; index++) feeder.add(part(2, 0, index));
  await sleep(30);
  for (let index = 0; index < PARTS; index++) feeder.add(part(3, 3, index));
  await sleep(400);
  const positions = given.map(({ header }) => header.seq * PARTS + header.index);
  assert.deepEqual(
    positions,
    Array.from({ length: 2 * PARTS }, (_, i) => 2 * PARTS + i),
  );
});

test("parts are passed over once every link has failed their init segment, and only to go on or to end", () => {
  const [given, failed] = [[] as string[], { feed: "goal", take: 1, rung: 0 }];
  const player = {
    add: ({ header }: Chunk) => void given.push(`${header.seq}`),
    end: () => void given.push("end"),
    close() {},
  };
  const feeder = new Feeder(player, ({ rung }) => (rung === failed.rung ? undefined : Uint8Array.of(rung)));
  feeder.add(part(2, 0, 0));
  feeder.release(failed);
  feeder.add(part(3, 3, 0));
  assert.deepEqual(given, []);
  feeder.release(failed);
  feeder.add(part(4, 0, 0));
  feeder.end();
  assert.deepEqual(given, ["3"]);
  feeder.release(failed);
  assert.deepEqual(given, ["3", "end"]);
});
