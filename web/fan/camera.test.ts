import assert from "node:assert/strict";
import { test } from "node:test";
import {
  CameraChoice,
  EarlierTakes,
  amongTakes,
  reachMs,
  offAirSinceMs,
  awaitsDate,
  hasStopped,
  uncountedMs,
  withdrawn,
} from "./camera";
import { across } from "../player/playback";

const cameras = (...names: string[]) => names.map((name) => ({ name, take: 1, title: name, length: 0, created: "" }));

function after(choice: CameraChoice, suggested: string[], waitedMs: number): string | undefined {
  choice.suggest(cameras(...suggested));
  choice.waited(waitedMs);
  return choice.camera?.name;
}

test("a camera that was picked or has played stays, whatever is listed", () => {
  const choice = new CameraChoice();
  assert.equal(after(choice, ["a"], 0), "a");
  choice.keep(cameras("b")[0]);
  for (const suggested of [[], ["a"], ["fake", "a"]]) assert.equal(after(choice, suggested, 60_000), "b");
});

test("a suggestion that gives nothing makes way for another link's, whatever its own link says next", () => {
  const choice = new CameraChoice();
  assert.equal(after(choice, [], 5000), undefined);
  assert.equal(after(choice, ["fake"], 0), "fake");
  assert.equal(after(choice, ["fake", "a"], 1900), "fake");
  assert.equal(after(choice, ["another fake", "a"], 2000), "a");
  assert.equal(after(choice, ["fake", "a"], 2000), "fake");
  assert.equal(after(choice, ["fake", "a"], 2000), "fake", "the second round is longer");
  assert.equal(after(choice, ["fake", "a"], 4000), "a");
});

test("a replay with no picture is given up only when no link lists it and it has had its time", () => {
  const [camera] = cameras("a");
  const replay = { ...camera, name: "goal", length: 5 };
  assert.equal(withdrawn(replay, [camera], 2000), true);
  assert.equal(withdrawn(replay, [camera], 1900), false);
  assert.equal(withdrawn(replay, [camera, replay], 60_000), false);
  assert.equal(withdrawn(camera, [], 60_000), false);
});

test("TestAnAngleIsGivenUpThoughItsLeadIsListed", () => {
  const angle = { name: "goal.b~000000000002", take: 2, title: "b", length: 5, endMs: 0, dates: [] };
  const replay = { ...cameras("goal")[0], length: 5 };
  assert.equal(withdrawn(angle, [replay], 2000), true);
  assert.equal(withdrawn(angle, [{ ...replay, angles: [angle] }], 2000), false);
});

// The side camera dropped in seq 19, and returned with seq 20 at the instant 47 000. Its encoder says 49 300 at first.
test("TestAChangeOfCameraWaitsForAProvisionalDate", () => {
  const [a, b] = cameras("main", "side");
  const main = { ...a, dates: [{ seq: 0, filmed: 1000 }] };
  const returned = (filmed: number) => [...main.dates, { seq: 20, filmed }];
  const side = { ...b, provisional: returned(49_300) };
  const at = (atMs: number) => ({ take: 1, atMs });
  assert.ok(awaitsDate(at(47_500), main, side), "to it");
  assert.ok(awaitsDate(at(41_500), side, main), "from it");
  assert.ok(awaitsDate(at(45_000), main, { ...b, provisional: [{ seq: 20, filmed: 49_300 }] }), "at its start");
  assert.ok(awaitsDate(at(47_500), main, { ...b, dates: [] }, 5000), "while its links differ");
  assert.ok(!awaitsDate(at(47_500), main, side, 10_000), "for ever");
  assert.ok(!awaitsDate(at(47_500), main, b), "for a camera that has no dates");
  assert.ok(!awaitsDate(undefined, main, side), "with no picture");
  assert.ok(!awaitsDate(at(30_000), main, side), "for footage from before the drop");
  assert.deepEqual(across(at(30_000), main, side), at(30_000));
  assert.ok(!awaitsDate(at(47_500), main, { ...b, dates: returned(47_000) }, 5000), "once it is final");
});

const filming = (name: string, take: number, ...dates: [seq: number, filmed: number][]) => ({
  ...{ name, take, title: "", length: 0, created: "" },
  dates: dates.map(([seq, filmed]) => ({ seq, filmed })),
});

test("TestAnInstantOutlivesItsEncodersRestart", () => {
  const [earlier, net, main] = [new EarlierTakes(), filming("net", 5, [0, 101_000]), filming("main", 2, [0, 130_000])];
  for (const listed of [filming("main", 1, [0, 100_000]), filming("main", 1), main]) earlier.note([listed, net]);
  assert.deepEqual(earlier.across({ take: 1, atMs: 22_500 }, main, net), { take: 5, atMs: 21_500 });
  assert.deepEqual(earlier.across({ take: 5, atMs: 21_500 }, net, main), { take: 1, atMs: 22_500 });
  assert.deepEqual(earlier.across({ take: 5, atMs: 31_000 }, net, main), { take: 2, atMs: 2000 });
});

test("TestAPictureFromBeforeAnOutageIsNotLive", () => {
  const camera = filming("main", 1, [0, 100_000], [10, 145_000]);
  assert.deepEqual(
    [19_000, 20_500].map((atMs) => offAirSinceMs(camera, { take: 1, atMs })),
    [25_000, 0],
  );
});

test("TestACameraThatHasJustComeHasNotStopped", () => {
  const off = { ...cameras("side")[0], offAir: true };
  const come = { ...off, provisional: [{ seq: 0, filmed: 1000 }] };
  assert.deepEqual([hasStopped(off), hasStopped(come), hasStopped(come, 3000)], [true, false, true]);
});

test("TestAFanIsToldOfADoubtInEitherOfACamerasTakes", () => {
  const [earlier, main] = [new EarlierTakes(), filming("main", 2, [0, 130_000])];
  earlier.note([{ ...filming("main", 1, [0, 100_000]), doubts: [{ fromMs: 4000, toMs: 6000 }] }]);
  earlier.note([main]);
  const doubted = (take: number) => [3999, 4000, 6000].map((atMs) => earlier.doubts(main, { take, atMs }));
  assert.deepEqual(doubted(1), [false, true, false]);
  assert.deepEqual(doubted(2), [false, false, false]);
});

test("TestTheScrubberReachesAcrossAnEncodersRestarts", () => {
  const before = [
    { ...filming("main", 2, [10, 112_000]), endMs: 24_000 },
    { ...filming("main", 1, [0, 100_000]), endMs: 8000 },
  ];
  const main = { ...filming("main", 3, [0, 120_000]), before, windowMs: 30_000 };
  const reach = (toMs: number) => reachMs(main, { take: 3, fromMs: 2000, toMs });
  assert.deepEqual([4000, 20_000, 29_000].map(reach), [-20_000, -6000, 2000]);
  const from = (take: number) => (atMs: number) => Object.values(amongTakes(main, { take, atMs })).join("@");
  assert.deepEqual([500, -2000, -5000, -10_000, -17_000].map(from(3)), [
    "3@500",
    "3@0",
    "2@22000",
    "2@20000",
    "1@2000",
  ]);
  assert.deepEqual([4500, 25_000].map(from(1)), ["1@4500", "3@4000"]);
});

test("a rewind keeps to the ticket's time", () => {
  const before = [{ ...filming("main", 1, [0, 100_000]), endMs: 8000 }];
  const main = { ...filming("main", 3, [0, 120_000]), before, windowMs: 60_000 };
  const reach = (...grants: unknown[]) =>
    reachMs(main, { take: 3, fromMs: 0, toMs: 20_000 }, `h.${btoa(JSON.stringify({ kestrel_feeds: grants }))}.s`);
  assert.equal(reach("main"), -20_000);
  assert.equal(reach("*", { feed: "main", from: 125 }), 7000);
  assert.equal(reach({ feed: "*", from: 103 }, { feed: "net", from: 130 }), -15_000);
  assert.equal(reach({ feed: "main", from: 90, until: 110 }, { feed: "main", from: 130 }), 12_000);
  assert.equal(reach({ feed: "main", from: 139 }), 19_999);
});

test("TestAChangeIntoACamerasHoleKnowsWhatItSkips", () => {
  const [net, main] = [filming("net", 5, [0, 100_000]), filming("main", 1, [0, 100_000], [2, 114_000])];
  const earlier = new EarlierTakes();
  const skipped = [3000, 6000, 15_000].map((atMs) => {
    const point = { take: 5, atMs };
    return earlier.filmed(main, earlier.across(point, net, main)!) - earlier.filmed(net, point);
  });
  assert.deepEqual(skipped, [0, 8000, 0]);
});

test("TestAHoleDuringAPauseIsNotCountedTwice", () => {
  const main = filming("main", 1, [0, 100_000], [2, 114_000]);
  assert.deepEqual(
    [3000, 4000, 6000].map((heardMs) => uncountedMs(main, { take: 1, heardMs }, 1000)),
    [0, 0, 10_000],
  );
});
