import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import type { Answer, Feed } from "./discovery";
import { HEADER_FORMAT, Kind, SIGNATURE_BYTES } from "./generated";
import { Programme } from "./programme";

const links = [0, 1, 2].map((id) => ({ id, name: `L${id}`, url: "" }));
const feed = (name: string, title = name): Feed => ({ name, take: 1, title, length: 8, created: "" });

/** A page whose links answer when the test says so. */
function open(t: TestContext) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const asked: { version: string; answer(answer: Answer): void }[] = [];
  let titles = "";
  const programme = new Programme(
    (feeds) => (titles = feeds.map(({ title }) => title).join(" ")),
    ({ id }, version) => new Promise((answer) => (asked[id] = { version, answer })),
    (statement) => statement.at(-1) === 1,
  );
  programme.follow(links);
  const say = async (id: number, answer: Answer) => {
    asked[id].answer(answer);
    await new Promise(setImmediate);
    t.mock.timers.tick(1000);
    await new Promise(setImmediate);
    return titles;
  };
  return { programme, asked, say, titles: () => titles };
}

test("it applies each link's changes to that link's list, and keeps the links' order", async (t) => {
  const { asked, say } = open(t);
  const feeds = ["main", "b", "a"].map((name) => feed(name));
  const goal = { version: "2", parts: [{ count: 1 }, { feed: feed("goal") }, { from: 1, count: 1 }] };
  assert.equal(await say(0, { version: "1", feeds }), "main b a");
  assert.equal(await say(1, { version: "1", feeds }), "main b a");
  assert.equal(await say(1, goal), "main goal b a");
  assert.deepEqual([asked[0].version, asked[1].version], ["1", "2"]);
  assert.equal(await say(0, goal), "main goal b");
  assert.equal(await say(0, { version: "restarted", feeds: [] }), "main goal b");
});

test("a bad link hides nothing, and what it adds goes with it", async (t) => {
  const { programme, say, titles } = open(t);
  await say(1, { version: "1", feeds: [feed("main"), feed("goal")] });
  assert.equal(await say(0, { version: "1", feeds: [feed("goal", "lie")] }), "main goal lie");
  assert.equal(await say(0, { version: "2", feeds: [null!] }), "main goal lie");
  assert.match(await say(0, { version: "3", feeds: [...Array(9000).keys()].map((i) => feed(`${i}`)) }), /main goal/);
  programme.follow(links.slice(1));
  assert.equal(titles(), "main goal");
  assert.equal(await say(0, { version: "4", feeds: [feed("late")] }), "main goal");
});

test("TestTheListOfALinkThatIsDownOrHearsNoOriginGivesWayToAnother", async (t) => {
  const down = { then: (_: unknown, fail: () => void) => fail() } as unknown as Answer;
  for (const trouble of [down, { version: "2", parts: [{ count: 2 }], stale: true }]) {
    const { programme, say } = open(t);
    for (const id of [0, 1]) await say(id, { version: "1", feeds: [feed("main"), feed("bad")] });
    await say(0, trouble);
    assert.equal(await say(1, { version: "2", feeds: [feed("main")] }), "main");
    programme.follow([]);
    t.mock.timers.reset();
  }
});

test("TestALinkThatHearsNoOriginIsPreferredToOneThatIsDown", async (t) => {
  const { say } = open(t);
  for (const id of [0, 1]) await say(id, { version: "1", feeds: [feed("main"), feed("bad")] });
  await say(0, { then: (_: unknown, fail: () => void) => fail() } as unknown as Answer);
  await say(1, { version: "2", feeds: [feed("main")] });
  assert.equal(await say(1, { version: "3", feeds: [feed("main")], stale: true }), "main");
  assert.match(await say(1, { version: "restarted", feeds: [], stale: true }), /main/);
});

test("TestTheListThatWasCurrentLastStands", async (t) => {
  const { say } = open(t);
  for (const id of [0, 1]) await say(id, { version: "1", feeds: [feed("bad")] });
  await say(1, { version: "2", feeds: [feed("bad")], stale: true });
  await say(0, { version: "2", feeds: [feed("goal")] });
  assert.equal(await say(0, { then: (_: unknown, fail: () => void) => fail() } as unknown as Answer), "goal");
});

/** What a page shows of its links' lists. */
async function shownOf(lists: Feed[][]): Promise<Feed[]> {
  let shown: Feed[] = [];
  const programme = new Programme(
    (feeds) => (shown = feeds),
    async ({ id }) => ({ version: "1", feeds: lists[id] }),
  );
  programme.follow(links);
  await new Promise(setImmediate);
  programme.follow([]);
  return shown;
}

const net = { name: "goal.net", take: 1, title: "Net", length: 8, endMs: 0, dates: [] };

test("TestALinkThatIsAskedFirstHidesNoAngle", async () => {
  const shown = await shownOf([[feed("goal")], [{ ...feed("goal"), angles: [net] }]]);
  assert.ok(shown.some((feed) => feed.angles?.some(({ name }) => name === "goal.net")));
  assert.equal(shown.length, 1);
});

test("TestALinkThatIsAskedFirstChangesNoReplayAndMisdatesNoCamera", async () => {
  const dates = [{ seq: 0, filmed: 5000 }];
  const goal = { ...feed("goal"), endMs: 15_000, dates, camera: "Main", picture: true, angles: [{ ...net, dates }] };
  const camera = { ...feed("main"), length: 0, dates };
  const honest = await shownOf([[camera, goal], []]);
  assert.deepEqual(await shownOf([honest, honest]), honest);
  for (const lie of [{ take: 2 }, { dates: [{ seq: 0, filmed: 9000 }] }]) {
    const [shown, ...rest] = await shownOf([[{ ...camera, ...lie }], [camera]]);
    assert.deepEqual([shown.dates, rest], [[], []]);
  }
  for (const lie of [{ take: 2 }, { endMs: 1 }, { dates: [] }, { camera: "" }, { picture: false }]) {
    const shown = await shownOf([[{ ...goal, ...lie }], [goal]]);
    assert.ok(
      shown.some((feed) => isDeepStrictEqual(feed, honest[1])),
      JSON.stringify(lie),
    );
  }
  const repeated = [...Array(100).keys()].map((take) => ({ ...goal, angles: [{ ...net, take }] }));
  const [{ angles }] = await shownOf([repeated, [goal]]);
  assert.deepEqual(angles, [goal.angles[0], repeated[0].angles[0]]);
});

test("a title is cut to what an origin allows", async (t) => {
  const { say } = open(t);
  assert.equal((await say(0, { version: "1", feeds: [feed("goal", "W".repeat(100_000))] })).length, 200);
});

test("each link suggests one camera, however many it lists", async () => {
  const camera = (name: string) => ({ ...feed(name), length: 0 });
  const lists = [["fake", "false"].map(camera), [feed("goal"), camera("a"), camera("b")]];
  let suggested: string[] = [];
  const programme = new Programme(
    (_, cameras) => (suggested = cameras.map(({ name }) => name)),
    async ({ id }) => ({ version: "1", feeds: lists[id] }),
  );
  programme.follow(links);
  await new Promise(setImmediate);
  programme.follow([]);
  assert.deepEqual(suggested, ["fake", "a"]);
});

test("a camera is provisional only if both links say so", async () => {
  const [camera, dates] = [{ ...feed("main"), length: 0 }, [{ seq: 0, filmed: 5000 }]];
  const [young, moved] = [dates, [{ seq: 0, filmed: 4000 }]].map((provisional) => ({ ...camera, provisional }));
  for (const [first, second, provisional] of [
    [young, young, dates],
    [young, moved, []],
    [young, { ...camera, dates }, undefined],
    [{ ...camera, dates }, young, undefined],
  ] as const) {
    const [shown] = await shownOf([[first], [second]]);
    assert.deepEqual([shown.dates, shown.provisional], [[], provisional]);
  }
});

test("TestACameraIsInDoubtIfEitherLinkSaysSo", async () => {
  const [sure, doubts] = [{ ...feed("main"), length: 0 }, [{ fromMs: 200, toMs: 800 }]];
  assert.deepEqual((await shownOf([[sure], [{ ...sure, doubts }]]))[0].doubts, doubts);
  assert.deepEqual((await shownOf([[{ ...sure, doubts }], [sure]]))[0].doubts, doubts);
});

test("TestTheFirstCameraIsOneThatIsOnTheAir", async () => {
  const camera = (name: string, offAir: boolean) => ({ name, take: 1, title: name, length: 0, created: "", offAir });
  const links = [0, 1].map((id) => ({ id, name: "", url: "" }));
  let told: string[][] = [];
  const programme = new Programme(
    (feeds, first) =>
      (told = [feeds.filter(({ offAir }) => offAir), first].map((list) => list.map(({ name }) => name))),
    async ({ id }) => ({ version: "1", feeds: [camera("dead", true), camera("main", id === 0)] }), // link 0 hears no origin
  );
  programme.follow(links);
  await new Promise((wake) => setImmediate(wake));
  programme.follow([]);
  assert.deepEqual(told, [["dead"], ["main", "dead"]]);
});

test("TestASilentEdgesListIsAsOldAsItsLastAnswer", async (t) => {
  let [ms, shown] = [0, [] as string[]];
  t.mock.method(performance, "now", () => ms);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const answers: ((answer: never) => void)[] = [];
  const programme = new Programme(
    (feeds) => (shown = feeds.map(({ name }) => name)),
    ({ id }) => new Promise((answer) => (answers[id] = answer)),
  );
  programme.follow(links);
  for (const [id, answer] of [
    [0, () => ({ version: "1", feeds: [feed("bad"), feed("goal")] })],
    [1, () => ({ version: "1", feeds: [feed("bad"), feed("goal")] })],
    [0, () => ({ version: "2", feeds: [feed("goal")], stale: true })],
    [1, () => Promise.reject(new Error("timed out"))],
  ] as const) {
    ms += 1000;
    answers[id](answer() as never);
    await new Promise(setImmediate);
    t.mock.timers.tick(1000);
    await new Promise(setImmediate);
  }
  assert.deepEqual(shown, ["goal"]);
  programme.follow([]);
});

test("TestAPartitionHidesNoFeedAndBringsBackNoWithdrawnOne", async (t) => {
  const { programme, asked, say } = open(t);
  const statement = (name: string, signature: number) => {
    const numbers = [HEADER_FORMAT, 1, Kind.Replay, 0, 0, 0, 0, 0, ...Array(64).fill(0)];
    return btoa(
      String.fromCharCode(...numbers) + `${name}/withdrawn` + String.fromCharCode(signature).repeat(SIGNATURE_BYTES),
    );
  };
  const withdrawn = [statement("foul", 1), statement("north", 0)];
  await say(0, { version: "1", feeds: [feed("north")], partial: true });
  programme.follow(links);
  assert.equal(asked.length, 2);
  await say(1, { version: "2", feeds: [], partial: true, stale: true, withdrawn });
  programme.follow(links);
  assert.equal(await say(2, { version: "3", feeds: [feed("south"), feed("foul")], partial: true }), "south north");
  assert.deepEqual([programme.withdrew(feed("foul")), programme.withdrew(feed("north"))], [true, false]);
});
