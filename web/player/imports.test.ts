import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

// This reads the sources, since a bundler's graph leaves out imports of types.
const imports = (file: string): string[] =>
  [...readFileSync(file, "utf8").matchAll(/(?:from|import)\s*\(?"(\.[^"]*)"/g)].map(([, to]) =>
    join(dirname(file), `${to}.ts`),
  );

test("no files import each other in a circle, even for types", () => {
  const done = new Set<string>();
  const visit = (file: string, chain: string[]) => {
    assert.ok(!chain.includes(file), [...chain.slice(chain.indexOf(file)), file].join(" imports "));
    if (done.has(file)) return;
    for (const next of imports(file)) visit(next, [...chain, file]);
    done.add(file);
  };
  for (const folder of ["player", "fan", "console"]) {
    for (const name of readdirSync(folder, { recursive: true, encoding: "utf8" })) {
      if (name.endsWith(".ts")) visit(join(folder, name), []);
    }
  }
  assert.ok(imports("player/phone/phone.ts").includes("player/phone/viewing.ts"), "the imports were not found");
});
