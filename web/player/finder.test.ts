import assert from "node:assert/strict";
import { test } from "node:test";
import { Finder } from "./finder";

const links = Array.from({ length: 60 }, (_, id) => ({ id, name: `L${id}`, url: "" }));

test("it follows a fan round the hall, and probes only while a link is lost", async () => {
  let inReach = [59, 0, 1];
  let probes = 0;
  const finder = new Finder(links, links[0], {
    reaches: async ({ id }) => ++probes > 0 && inReach.includes(id),
    lost: ({ id }) => !inReach.includes(id),
    move: () => {},
  });
  const walk = async (to: number[]) => {
    [inReach, probes] = [to, 0];
    await finder.search();
    return finder.held.map(({ id }) => id).sort((a, b) => a - b);
  };
  assert.deepEqual([await walk([59, 0, 1]), probes], [[0, 1, 59], 0]);
  assert.deepEqual([await walk([0, 1, 2]), probes], [[0, 1, 2], 4]);
  assert.deepEqual(await walk([]), [0, 1, 2], "lost links are kept while there are no others");
  assert.deepEqual(await walk([30, 31, 44]), [30, 31, 44]);
});
