import type { TestContext } from "node:test";

/**
 * For tests. Marks the test of an open bug as expected to fail, as lab/knownbug does in Go: it runs, and fails the build only if
 * it passes, so that the mark goes with the fix. Write `test("...", knownBug("D10", async () => { ... }))`.
 */
export function knownBug(id: string, shows: string, body: (t: TestContext) => unknown) {
  return async (t: TestContext) => {
    // This shows how an open bug fails; no gain was measured. It is off because the suite must pass. Turn it on
    // while you mend one (journal/bugs/README.md).
    if (process.env.KESTREL_BUGS_FAIL) return void (await body(t));
    try {
      await body(t);
    } catch (error) {
      if (!String(error).includes(shows)) throw error;
      return t.diagnostic(`failed as expected, since bug ${id} is open: ${error}`);
    }
    throw new Error(`bug ${id} did not show. If it is mended, take this mark away, and its line out of the README`);
  };
}
