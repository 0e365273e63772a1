// Builds player/generated.ts from the Go, and then dist/. Both are committed, so that `go build` needs no Node. With
// --check it only says whether they are fresh.
//
// Every folder with a main.ts is a bundle: dist/FOLDER/ gets main.js, any worker.js, any scripts that are loaded on demand, and the folder's HTML, CSS and SVG files.
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { basename, dirname, join, relative } from "node:path";
import zopfli from "@gfx/zopfli";
import { build } from "esbuild";
import { format, resolveConfig } from "prettier";

const GENERATED = "player/generated.ts";

async function generate() {
  const users = readdirSync("player", { recursive: true })
    .map((name) => join("player", name))
    .filter((path) => path.endsWith(".ts") && path !== GENERATED);
  const text = execFileSync("go", ["run", "../lab/tsgen", ...users], { encoding: "utf8" });
  return Buffer.from(await format(text, { ...(await resolveConfig(GENERATED)), filepath: GENERATED }));
}

// The fan page shows none of the signature library's errors, so their messages are left out.
const withoutMessages = {
  name: "without messages",
  setup: (builder) =>
    builder.onLoad({ filter: /@noble/ }, ({ path }) => ({
      contents: readFileSync(path, "utf8").replace(/^( *throw new \w*Error)\(.*\);( \/\/.*)?$/gm, "$1();"),
    })),
};

async function bundle(folder) {
  const assets = readdirSync(folder).filter((name) => /\.(html|css|svg)$|^worker\.ts$/.test(name));
  const onDemand = folder === "fan" ? ["tracks.ts", "panel.ts"] : [];
  const options = {
    external: onDemand.map((name) => `./${name.replace(/ts$/, "js")}`),
    entryPoints: ["main.ts", ...onDemand, ...assets].map((name) => join(folder, name)),
    outdir: join("dist", folder),
    loader: { ".html": "copy", ".svg": "copy" },
    bundle: true,
    minify: true,
    charset: "utf8",
    format: "esm",
    target: ["es2022", "safari16"],
    write: false,
    metafile: true,
    plugins: folder === "fan" ? [withoutMessages] : [],
  };
  const mangleProps = folder === "fan" ? namesOfThePhone((await build(options)).metafile) : undefined;
  const { outputFiles } = await build({ ...options, mangleProps, mangleCache: {} }); // which has all scripts agree
  const files = outputFiles.map((file) => [relative(".", file.path), file.contents]);
  return folder === "fan" ? [...inlined(files), await precompressed(files, "dist/fan/main.js")] : files;
}

// A full house loads this at once. Zopfli's gzip is 4% smaller than Go's, and too slow to make at an edge.
const precompressed = async (files, path) => [`${path}.gz`, await zopfli.gzipAsync(new Map(files).get(path), {})];

const uncommented = (path) => readFileSync(path, "utf8").replace(/^\s*(\/\/|\/\*\*|\*) .*$/gm, "");

// Other files mention these too, but never as a property of the browser's, of JSON or of a library.
const ALSO_THE_PHONES =
  `placement standby inHand hangups partTime weight granted atFlag segments takes viewing signalKbps
  grade connected removal grant slot plays probe front lead choice heard liveDelay asOf pieces stamp endAt epoch askedAt advance
  waitedMs draining oldest paths header config programme admitted kbps edge rung viewer phone player venue speed sought held whole
  have wanted failed turn lost until current atMs accepted another answered answers attested backup behindMs catchUp currentUntil
  delayMs describe dials entropy feeder finder fittestFirst follow givesUp goLive greeting hangUp inits lacks ladder
  playback receive refusal rests sends servers setEdges showing unanswered unknownEdge zeroMs
  aheadS blindDial failing handed leastMs liveMs liveWithinMs onFeeds onPart overslept refusedByAll retimed review setRate setSpeed
  settle signedEdge skippedMs suggest whenMs tuner tune sources vouched sides last
  cadence statements lately blind begun waited chooser spare askAgain advanced withdrew relist`.split(/\s+/);

// The properties that only the phone's own files and its messages mention, which can be shortened: it uses nothing of the browser but the language's built-ins.
// Members of enums keep their names, so that they are inlined.
function namesOfThePhone({ inputs }) {
  const wordsOf = (paths) => new Set(paths.flatMap((path) => uncommented(path).match(/[A-Za-z_]\w*/g) ?? []));
  const isPhone = (path) => /^player\/(phone\/|(generated|joiner|media|plan)\.ts$)/.test(path);
  const elsewhere = wordsOf(Object.keys(inputs).filter((path) => !isPhone(path)));
  const builtIns = [
    Object,
    Array,
    Map,
    Set,
    Math,
    Number,
    String,
    JSON,
    Uint8Array,
    DataView,
    TextEncoder,
    TextDecoder,
  ];
  const isBuiltIn = (name) => builtIns.some((b) => name in b || name in (b.prototype ?? {}));
  const own = [...wordsOf(Object.keys(inputs).filter(isPhone))].filter(
    (name) => /^[a-z]/.test(name) && !elsewhere.has(name) && !isBuiltIn(name),
  );
  return new RegExp(`^(${[...own, ...ALSO_THE_PHONES, ...privateNames(Object.keys(inputs))].join("|")})$`);
}

// Private members can be shortened too, unless the name is also a key, a string or a member of something else, which may be the browser's.
function privateNames(paths) {
  const text = paths.map(uncommented).join("\n");
  const declared = /\bprivate (?:readonly |async )?(\w+)/g;
  const rest = new Set(
    text
      .replace(declared, "")
      .replace(/\bthis\.\w+/g, "")
      .match(/\w+/g),
  );
  return [...text.matchAll(declared)].map(([, name]) => name).filter((name) => !rest.has(name));
}

// Puts the style and the icon into the page. Links speak HTTP/1.1, so each would cost a phone a round trip or a handshake.
function inlined(files) {
  const text = (name) => Buffer.from(files.find(([path]) => basename(path) === name)[1]).toString();
  const page = text("index.html")
    .replace('<link rel="stylesheet" href="style.css" />', () => `<style>${text("style.css").trim()}</style>`)
    .replaceAll("icon.svg", `data:image/svg+xml,${encodeURIComponent(text("icon.svg").trim())}`);
  return [["dist/fan/index.html", Buffer.from(page)], ...files.filter(([path]) => path.endsWith(".js"))];
}

function stale(built) {
  const present = readdirSync("dist", { recursive: true })
    .map((name) => join("dist", name))
    .filter((path) => statSync(path).isFile());
  const fresh = (path) => built.has(path) && existsSync(path) && readFileSync(path).equals(built.get(path));
  return [...new Set([...present, ...built.keys()])].filter((path) => !fresh(path));
}

const checking = process.argv.includes("--check");
const generated = await generate();
if (!checking) writeFileSync(GENERATED, generated);
const folders = readdirSync(".").filter((name) => existsSync(join(name, "main.ts")));
const built = new Map([[GENERATED, generated], ...(await Promise.all(folders.map(bundle))).flat()]);

if (checking) {
  for (const path of stale(built)) {
    console.error(`web/${path} is stale: run "npm run build" in web/`);
    process.exitCode = 1;
  }
} else {
  rmSync("dist", { recursive: true, force: true });
  for (const [path, contents] of built) {
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, contents);
  }
}
