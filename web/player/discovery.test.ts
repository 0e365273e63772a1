import assert from "node:assert/strict";
import { test } from "node:test";
import { getProgramme } from "./discovery";

test("it stops reading an answer that is too long", async (t) => {
  const answer = (title: string) => new Response(JSON.stringify({ version: "1", feeds: [{ title }] }));
  const fetch = t.mock.method(globalThis, "fetch", async () => answer("göal"));
  const link = { id: 0, name: "L0", url: "" };
  assert.equal((await getProgramme(link, "")).feeds![0].title, "göal");
  fetch.mock.mockImplementation(async () => answer("W".repeat(2 << 20)));
  await assert.rejects(getProgramme(link, ""), /too long/);
});
