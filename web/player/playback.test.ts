import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { now } from "./clock";
import type { Chunk, Player } from "./feeder";
import { PARTS, PART_TIME } from "./generated";
import type { Header } from "./header";
import type { Cue } from "./phone/seek";
import { SECOND } from "./plan";
import { Playback } from "./playback";

Object.assign(globalThis, {
  MediaSource: class extends Blob {
    readyState = "open";
    addEventListener() {}
    addSourceBuffer = () => ({ addEventListener() {}, appendBuffer() {} });
  },
});

class Video extends EventTarget {
  currentTime = 0;
  buffered = [];
  async play() {}
}

/** A viewing has two segments in hand when the wall clock gains an hour. The phone then hands over a third. */
function sleepThrough(t: TestContext, length: number) {
  const awakeMs = performance.now();
  let wallMs = Date.now();
  t.mock.method(performance, "now", () => awakeMs);
  t.mock.method(Date, "now", () => wallMs);
  const [video, init, taps] = [new Video(), new Uint8Array(), [] as Cue[]];
  let player!: Player;
  const playback = new Playback(video as unknown as HTMLVideoElement, {
    start: (started) => (player = started),
    goOn: (cue) => taps.push(cue),
    rest() {},
  });
  const hand = (seq: number, plays: number) => {
    for (let index = 0; index < PARTS; index++) {
      const header = { feed: "goal", take: 1, rung: 0, seq, index, length } as Header;
      const times = { plays: plays + index * PART_TIME, partTime: PART_TIME, skip: 0 };
      player.add({ header, init, bytes: init, ...times } as Chunk);
      playback.handed(header);
    }
  };
  playback.start({});
  hand(0, now());
  hand(1, now() + 2 * SECOND);
  wallMs += 3_600_000;
  video.dispatchEvent(new Event("timeupdate"));
  hand(2, now());
  return { atS: Math.round(video.currentTime), taps: taps.map((cue) => [cue.atMs, Math.round(cue.in / SECOND)]) };
}

// Promise 19.
test("TestBugAReplaySkipsNothingWhenThePageSleeps", (t) => {
  assert.deepEqual(sleepThrough(t, 8), { atS: 0, taps: [[6000, 6]] });
});

test("a camera leaves behind what it had in hand when the page slept", (t) => {
  assert.deepEqual(sleepThrough(t, 0), { atS: 4, taps: [] });
});
