import assert from "node:assert/strict";
import { test } from "node:test";
import type { Link } from "./discovery";
import { Keys } from "./header";
import { Inits } from "./inits";

test("an init segment is fetched once, from the first link that gives it, whatever the others do", async () => {
  const links = ["hangs", "lies", "gives", "is spared"].map((name) => ({ name }) as Link);
  const [rendition, init, asked] = [{ feed: "camera", take: 1, rung: 0 }, Uint8Array.of(7), [] as string[]];
  let inits!: Inits;
  await new Promise<void>((settled) => {
    inits = new Inits(
      new Keys([]),
      () => links,
      () => settled(),
      async ({ name }) => {
        asked.push(name);
        if (name === "lies") throw new Error();
        return name === "hangs" ? new Promise(() => {}) : init;
      },
    );
    assert.deepEqual([inits.get(rendition), inits.get(rendition)], [undefined, undefined]);
  });
  assert.equal(inits.get(rendition), init);
  assert.deepEqual(asked, ["hangs", "lies", "gives"]);
});
