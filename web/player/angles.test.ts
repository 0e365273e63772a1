import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Angles } from "./angles";
import type { Feed } from "./discovery";
import type { Client } from "./kestrel";
import type { Cue, Point } from "./playback";

const NOON = 1e12;

/** A playback that is where a test puts it. */
class Stub {
  started = {};
  speed = 0;
  paused = false;
  live = true;
  point?: Point;
  dry = false;
  target?: () => Point | undefined;

  constructor(cue: Cue) {
    Object.assign(this, cue);
  }
  showing = () => this.point;
  due = () => (this.dry ? undefined : this.point);
  pause = () => ([this.paused, this.live] = [true, false]);
  resume = (speed: number) => ([this.paused, this.speed] = [false, speed]);
  seek = (point: Point) => (this.point = point);
}

/** Camera i has the take i, and began i - 1 seconds after noon. The first leads, a minute after noon. */
function view(t: TestContext, tiles: string[]) {
  const feeds = ["a", "b", "c", "d"].map(
    (name, i) => ({ name, take: i + 1, length: 0, endMs: 0, dates: [{ seq: 0, filmed: NOON + 1000 * i }] }) as Feed,
  );
  const [lead, open, shares] = [
    new Stub({ point: { take: 1, atMs: 60_000 } }),
    new Map<string, Stub>(),
    [] as number[],
  ];
  const status = { angles: 4 };
  const another = () => {
    let name = "";
    const play = (_: unknown, feed: string, cue: Cue) => open.set((name = feed), new Stub(cue)).get(feed);
    return { play, share: (angles: number) => shares.push(angles), close: () => open.delete(name) };
  };
  const leader = {
    feeds,
    playing: { feed: "a", playback: lead },
    status: () => status,
    another,
    share: another().share,
  };
  let review = () => {};
  t.mock.method(globalThis, "setInterval", (act: () => void) => void (review = act));
  const angles = new Angles(leader as unknown as Client);
  const video = { readyState: 4, HAVE_CURRENT_DATA: 2, pause() {} } as unknown as HTMLVideoElement;
  angles.show(tiles.map((feed) => ({ video, feed })));
  const after = (seconds: number) => (Array.from({ length: 10 * seconds }, review), angles.states());
  return { angles, feeds, lead, open, shares, status, after };
}

test("all angles are held to the one that is furthest behind, unless that has run dry or is lost", (t) => {
  const { lead, open } = view(t, ["b", "c"]);
  const [b, c] = open.values();
  const targets = () => [lead, b, c].map((playback) => playback.target!()!.atMs);
  assert.deepEqual(targets(), [60_000, 59_000, 58_000]);
  b.point!.atMs -= 700;
  assert.deepEqual(targets(), [59_300, 58_300, 57_300]);
  b.dry = true;
  c.point!.atMs -= 9000;
  assert.deepEqual(targets(), [60_000, 59_000, 58_000]);
});

test("no more angles play than the grant has room for, and a passing change of it moves none", (t) => {
  const { angles, open, shares, status, after } = view(t, ["b", "c", "d"]);
  assert.deepEqual(after(4), ["playing", "playing", "playing"]);
  status.angles = 2;
  assert.deepEqual(after(1), ["playing", "playing", "playing"]);
  assert.deepEqual([after(2), [...open.keys()]], [["playing", "no room", "no room"], ["b"]]);
  status.angles = 3;
  assert.deepEqual(after(1), ["playing", "no room", "no room"]);
  assert.deepEqual(after(2), ["playing", "playing", "no room"]);
  assert.deepEqual(new Set(shares), new Set([4]));
  angles.show([]);
  assert.deepEqual([open.size, shares.at(-1)], [0, 1]);
});

test("angles copy a pause, a step, a speed and a seek, and leave out what their camera lacks", (t) => {
  const { lead, open, status, after } = view(t, ["b", "d"]);
  const copied = () => (after(0.1), [open.get("b")!].map((b) => [b.paused, b.speed, b.point!.atMs])[0]);
  lead.pause();
  status.angles = 1;
  assert.deepEqual(after(5), ["playing", "playing"]);
  lead.seek({ take: 1, atMs: 60_033 });
  assert.deepEqual(copied(), [true, 0, 59_033]);
  lead.resume(2);
  status.angles = 4;
  assert.deepEqual(copied(), [false, 2, 59_033]);
  [lead.point, lead.started] = [{ take: 1, atMs: 2000 }, {}];
  assert.deepEqual(
    [copied(), after(0.1)],
    [
      [false, 2, 1000],
      ["playing", "missing"],
    ],
  );
});

test("a live angle plays on with no dates, and ends when its camera does", (t) => {
  const { feeds, open, after } = view(t, ["b"]);
  feeds[1].dates = [];
  assert.deepEqual([after(1), open.get("b")!.target!()], [["playing"], undefined]);
  feeds[1].offAir = true;
  assert.deepEqual([after(1), open.size], [["missing"], 0]);
});
