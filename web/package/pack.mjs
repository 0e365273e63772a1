// Makes the player's npm package: node web/package/pack.mjs FOLDER VERSION. It prints the tarball's path.
// The script is the one that edges serve, and the types are those of its source.
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const [out, version] = [resolve(process.argv[2]), process.argv[3]];
const inWeb = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url));
const run = (program, ...args) => execFileSync(program, args, { encoding: "utf8", stdio: ["ignore", "pipe", 2] });
const { dependencies } = JSON.parse(readFileSync(inWeb("package.json"), "utf8"));
const stage = mkdtempSync(join(tmpdir(), "kestrel-player-"));

const manifest = {
  name: "kestrel-player",
  version,
  description: "Plays a Kestrel venue's cameras and replays in a video element.",
  license: "Apache-2.0",
  type: "module",
  types: "./types/main.d.ts",
  exports: { ".": { types: "./types/main.d.ts", default: "./main.js" } },
  peerDependencies: { "hls.js": "^1.7" },
  peerDependenciesMeta: { "hls.js": { optional: true } },
};

try {
  writeFileSync(join(stage, "package.json"), JSON.stringify(manifest, null, 2));
  cpSync(inWeb("dist/player"), stage, { recursive: true });
  cpSync(inWeb("package/README.md"), join(stage, "README.md"));
  cpSync(inWeb("package/examples"), join(stage, "examples"), { recursive: true });
  cpSync(inWeb("../LICENSE"), join(stage, "LICENSE"));
  const licences = Object.keys(dependencies).map(
    (name) => `main.js includes ${name}:\n\n${readFileSync(inWeb(`node_modules/${name}/LICENSE`), "utf8")}`,
  );
  writeFileSync(join(stage, "NOTICE"), licences.join("\n\n"));

  const types = join(stage, "types");
  run(inWeb("node_modules/.bin/tsc"), "--project", inWeb("package/types.json"), "--outDir", types);
  for (const name of readdirSync(types, { recursive: true }).filter((name) => name.endsWith(".d.ts"))) {
    const text = readFileSync(join(types, name), "utf8")
      .replace(/(from |import\()"(\.[^"]*)"/g, '$1"$2.js"') // Node's own resolution wants the ending
      .replace(/^import .* from "hls\.js";$/gm, "// @ts-ignore: hls.js is optional\n$&");
    writeFileSync(join(types, name), text);
  }
  mkdirSync(out, { recursive: true });
  console.log(join(out, run("npm", "pack", "--silent", "--pack-destination", out, stage).trim()));
} finally {
  rmSync(stage, { recursive: true });
}
