import assert from "node:assert/strict";
import { test } from "node:test";
import { cuesOf } from "./captions";
import { FIRST_CAPTIONS, FIRST_SOUND } from "./generated";
import type { Playback } from "./playback";
import { type Choice, type Track, TrackChooser, resolve } from "./tracks";

const sound = (n: number, rest: Partial<Track>): Track => ({ track: `sound${n}`, kind: "sound", ...rest });
const home = sound(0, { label: "Home", language: "en" });
const described = sound(1, { language: "es", role: "description" });
const spanish = sound(2, { label: "Radio", language: "es" });
const captions: Track = { track: "captions0", kind: "captions", language: "en" };

test("a choice is found again by its label, or else by its language, and never by its number alone", () => {
  const cases: [Choice, Track, Track?][] = [
    [{}, home],
    [{ sound: sound(1, { label: "Radio" }) }, spanish],
    [{ sound: sound(1, { label: "Español", language: "es" }) }, spanish],
    [{ sound: sound(2, { label: "Away", language: "fr" }) }, home],
    [{ sound: { role: "description", language: "en" } }, described],
    [{ sound: { track: "sound2" } }, spanish],
    [{ captions: { language: "fr" } }, home, captions],
  ];
  for (const [choice, sound, text] of cases)
    assert.deepEqual(resolve([home, described, spanish, captions], choice), { sound, captions: text });
});

test("a viewing starts again only if its take has the chosen sound elsewhere, and only by a signed list", async (t) => {
  const takes = [[], [home, described, spanish], [home, described, spanish], [home, { ...spanish, track: "sound1" }]];
  t.mock.method(globalThis, "fetch", async (url: string) => {
    const [take, signed] = [Number(/~0*(\d)/.exec(url)![1]), url.startsWith("liar") ? "bad" : "good"];
    return new Response(JSON.stringify({ layout: { tracks: signed === "good" ? takes[take] : [] }, signed }));
  });
  const [tuned, last] = [[] as number[], { feed: "main", take: 1, sides: (7 << FIRST_SOUND) | (1 << FIRST_CAPTIONS) }];
  let starts = 0;
  const playback = { last, cue: () => ({}), start: () => starts++ } as unknown as Playback;
  const chooser = new TrackChooser(
    {
      tune: (sides) => void tuned.push(sides >> FIRST_SOUND),
      sources: () => ["liar", "honest"].map((url, id) => ({ id, name: url, url })),
      vouched: (_, signed) => signed === "good",
    },
    () => ({ video: {} as HTMLVideoElement, playback }),
  );
  await chooser.choose({ sound: spanish });
  for (last.take of [1, 2, 3]) await chooser.follow();
  assert.deepEqual([tuned, starts], [[4, 4, 2], 2]);
});

test("a part's cues are read with their lines, whatever else it holds", () => {
  const part = "id\r\n00:00.200 --> 00:00:00.400 line:0\r\nGoal!\r\nOne nil\r\n\r\nNOTE x\n\n\n";
  assert.deepEqual(cuesOf(new TextEncoder().encode(part)), [{ fromS: 0.2, toS: 0.4, text: "Goal!\nOne nil" }]);
  assert.deepEqual(cuesOf(new TextEncoder().encode("\n")), []);
});
