import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { now } from "./clock";
import type { Chunk, Player } from "./feeder";
import { Kind, PARTS, PART_TIME, Speed } from "./generated";
import type { Header } from "./header";
import { NO_FEED } from "./phone/feed";
import { type Cue, TAP } from "./phone/seek";
import { SECOND } from "./plan";
import { type Cue as PageCue, Playback } from "./playback";

Object.assign(globalThis, {
  MediaSource: class extends Blob {
    readyState = "open";
    addEventListener() {}
    endOfStream() {}
    addSourceBuffer = () => ({ addEventListener() {}, appendBuffer() {} });
  },
});

class Video extends EventTarget {
  currentTime = 0;
  buffered = [];
  async play() {}
  pause() {}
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
test("TestAReplaySkipsNothingWhenThePageSleeps", (t) => {
  assert.deepEqual(sleepThrough(t, 8), { atS: 0, taps: [[6000, 6]] });
});

test("a camera leaves behind what it had in hand when the page slept", (t) => {
  assert.deepEqual(sleepThrough(t, 0), { atS: 4, taps: [] });
});

test("a change of angle in a replay keeps its point, also when another follows at once", () => {
  const taps: Cue[] = [];
  const play = (cue: PageCue) => {
    const fetcher = { start: (_: Player, tap: Cue) => taps.push(tap), goOn() {}, rest() {} };
    const playback = new Playback(new Video() as unknown as HTMLVideoElement, fetcher);
    playback.start(cue);
    return playback;
  };
  const lead = play({ point: { take: 1, atMs: 3000 }, live: true });
  lead.handed({ feed: "goal", take: 1, rung: 0, seq: 1, index: 0, length: 8 } as Header);
  const second = play({ ...lead.cue(), point: { take: 2, atMs: 3700 } });
  play({ ...second.cue(), point: { take: 1, atMs: 3000 } });
  assert.deepEqual(
    taps.map(({ take, atMs }) => [take, atMs]),
    [
      [1, 3000],
      [2, 3700],
      [1, 3000],
    ],
  );
});

/** A page whose clock the test moves, on a camera whose media time is that clock. */
function onCamera(t: TestContext) {
  const page = { ms: 100_000, video: new Video(), player: undefined as unknown as Player, taps: [] as Cue[] };
  const [awakeMs, wallMs] = [performance.now(), Date.now()];
  t.mock.method(performance, "now", () => awakeMs + page.ms);
  t.mock.method(Date, "now", () => wallMs + page.ms);
  const play = (cue: PageCue, delayS = 2.5) => {
    page.player?.close();
    const start = (player: Player, tap: Cue) => ((page.player = player), page.taps.push(tap));
    const playback = new Playback(page.video as unknown as HTMLVideoElement, { start, goOn() {}, rest() {} });
    playback.start(cue);
    const word = {
      take: 1,
      kind: Kind.Live,
      cadence: 0,
      start: 0,
      oldest: 0,
      delay: 0,
      end: page.ms / 200,
      endAt: now(),
    };
    playback.heard(delayS ? word : NO_FEED, delayS * SECOND);
    return playback;
  };
  return { page, play };
}

test("TestQuickChangesOfCameraStayLive, after a link answers", (t) => {
  const { page, play } = onCamera(t);
  let playback = play({ point: { take: 1, atMs: page.ms - 2500 }, live: true });
  const behindMs = [];
  for (let change = 0; change < 20; change++) {
    page.ms += 400;
    playback = play(playback.cue());
    behindMs.push(Math.round(page.ms - page.taps.at(-1)!.atMs));
  }
  assert.deepEqual(behindMs, [2900, ...Array(19).fill(3000)]);
  page.ms += 100;
  playback.catchUp();
  assert.equal(Math.round(page.ms - playback.showing()!.atMs), 2500);
});

test("a live change of camera is a tap before a link answers, very near the camera, and to a feed of another delay", (t) => {
  const { page, play } = onCamera(t);
  for (const [fromS, toS] of [
    [0, 2.5],
    [0.3, 0.3],
    [2.5, 0.3],
    [2.5, 4],
  ]) {
    play(play({ point: { take: 1, atMs: page.ms - 2500 }, live: true }, fromS).cue(), toS);
    assert.deepEqual(page.taps.at(-1), TAP, `from ${fromS} to ${toS} s`);
  }
});

test("TestAnInstantThatIsGoneIsSaidToBeSkipped", (t) => {
  const { page, play } = onCamera(t);
  const playback = play({ point: { take: 1, atMs: 60_000 } });
  page.ms += 20_000;
  assert.deepEqual([playback.cue().point?.atMs, playback.skippedMs()], [60_000, 0]);
  const [header, init] = [{ take: 1, seq: 45, index: 0 } as Header, new Uint8Array()];
  page.player.add({ header, init, bytes: init, plays: now(), partTime: PART_TIME, skip: 0 } as Chunk);
  assert.deepEqual([playback.skippedMs(), playback.skippedMs()], [30_000, 0]);
});

test("TestALiveChangeToASlowerCameraIsSaidToGoBack", (t) => {
  const { page, play } = onCamera(t);
  const beginAt = (seq: number) => {
    const playback = play({ point: { take: 1, atMs: 97_500 }, live: true });
    const [header, init] = [{ take: 1, seq, index: 0 } as Header, new Uint8Array()];
    page.player.add({ header, init, bytes: init, plays: now(), partTime: PART_TIME, skip: 0 } as Chunk);
    return [playback.earlierMs(), playback.skippedMs(), playback.earlierMs()];
  };
  assert.deepEqual(beginAt(48), [0, 0, 0]);
  assert.deepEqual(beginAt(45), [7500, 0, 0]);
});

test("a step is one frame at the venue's rate", (t) => {
  const { play } = onCamera(t);
  for (const rate of [25, 50]) {
    const playback = play({ point: { take: 1, atMs: 90_000 } });
    playback.frameRate = rate;
    playback.step(3);
    assert.equal(playback.showing()!.atMs, 90_000 + 3500 / rate);
  }
});

test("TestThePhoneHearsOfSlowMotionInAShortLastSegment", () => {
  const [init, taps] = [new Uint8Array(), [] as Cue[]];
  let player!: Player;
  const playback = new Playback(new Video() as unknown as HTMLVideoElement, {
    start: (started) => (player = started),
    goOn: (cue) => taps.push(cue),
    rest() {},
  });
  playback.start({});
  for (let index = 0; index < 5; index++) {
    const header = { feed: "goal", take: 1, rung: 0, seq: 0, index, length: 1 } as Header;
    player.add({ header, init, bytes: init, plays: now() + index * PART_TIME, partTime: PART_TIME, skip: 0 } as Chunk);
    playback.handed(header);
  }
  player.end();
  playback.setSpeed(Speed.QuarterSpeed);
  assert.deepEqual(
    taps.map((cue) => Math.round(cue.in / SECOND)),
    [4],
  );
});

test("TestAPausedTakeKeepsItsWindowWhenTheEncoderRestarts", () => {
  const playback = new Playback(new Video() as unknown as HTMLVideoElement, { start() {}, goOn() {}, rest() {} });
  playback.start({ point: { take: 1, atMs: 9000 }, paused: true });
  for (const take of [1, 2]) playback.heard({ ...NO_FEED, take, kind: Kind.Live, end: 50, endAt: now() }, 0);
  assert.equal(playback.window()?.take, 1);
  playback.seek({ take: 2, atMs: 0 });
  assert.equal(playback.window()?.take, 2);
});

test("a playback forgets old takes, but not the one on the screen", () => {
  const playback = new Playback(new Video() as unknown as HTMLVideoElement, { start() {}, goOn() {}, rest() {} });
  playback.start({ point: { take: 1, atMs: 9000 }, paused: true });
  for (let take = 1; take <= 100; take++)
    playback.heard({ ...NO_FEED, take, kind: Kind.Live, end: 50, endAt: now() }, 0);
  assert.equal(playback.window()?.take, 1);
  const windowsOf = [2, 99].map((take) => (playback.seek({ take, atMs: 0 }), playback.window()?.take));
  assert.deepEqual(windowsOf, [100, 99]);
});
