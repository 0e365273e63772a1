import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

// This reads the sources, since a bundler's graph leaves out imports of types.
const imports = (file: string): string[] =>
  [...readFileSync(file, "utf8").matchAll(/(?:from|import)\s*\(?"(\.[^"]*)"/g)].map(([, to]) =>
    join(dirname(file), `${to.replace(/\.js$/, "")}.ts`),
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

test("the phone's folders import each other only as the Go packages do", () => {
  const allowed = { paths: [], playout: [], abr: [], programme: ["paths"], fetch: ["paths", "playout", "abr"] };
  for (const [folder, others] of Object.entries(allowed)) {
    const within = [folder, ...others, "clock.ts", "feed.ts"];
    for (const name of readdirSync(join("player/phone", folder))) {
      for (const to of imports(join("player/phone", folder, name)).filter((to) => to.startsWith("player/phone/"))) {
        assert.ok(within.includes(to.split("/")[2]), `${folder}/${name} imports ${to}`);
      }
    }
  }
});
