// Replays what the Go phone did, step by step. The vectors are made afresh on each run, so they cannot be stale.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fromBase64 } from "../discovery";
import { type Header, Keys } from "../header";
import { fullName } from "../media";
import { type FromPhone, decode, encode } from "../proto";
import type { Reach } from "./paths/path";
import { type Part, Phone } from "./phone";
import type { Cue } from "./seek";

/** One line from lab/vectors: an input, and all that came of it. */
interface Step {
  now: number;
  do:
    | "new"
    | "move"
    | "greet"
    | "accepted"
    | "lost"
    | "rejected"
    | "watch"
    | "seek"
    | "edges"
    | "select"
    | "share"
    | "receive"
    | "advance";
  link: number;
  edge: number;
  edges: number[];
  sides: number;
  angles: number;
  follows?: boolean;
  feed: string;
  cue: Cue;
  reach: Reach[];
  ticket: string;
  rungs: number;
  seed: number;
  blind: boolean;
  /** A frame; for "new", the origins' key. */
  bytes: string;
  want: string[];
}

const A_DAY = 24 * 3600e9;

const opened = new Map<string, Header | undefined>();

/** Evenings share their parts, and checking each signature again would take most of the test's time. */
class RememberingKeys extends Keys {
  open(signed: Uint8Array): Header | undefined {
    const name = Buffer.from(signed).toString("base64");
    if (!opened.has(name)) opened.set(name, super.open(signed));
    return opened.get(name);
  }
}

const hex = (messages: FromPhone[]) => Buffer.from(encode(messages)).toString("hex");

function apply(p: Phone, { do: input, now, link, edge, ...step }: Step): string[] {
  const route = { link, edge };
  if (input === "edges") p.setEdges(step.edges);
  if (input === "select") p.sides = step.sides ?? 0;
  if (input === "share") p.share(step.angles, !step.follows);
  if (input === "greet") return p.greeting(now, route).map((message) => `greet ${hex([message])}`);
  if (input === "move") p.move(now, step.reach);
  if (input === "watch") p.watch(now, step.feed);
  if (input === "seek") p.seek(now, step.feed, step.cue);
  if (input === "accepted") p.accepted(route);
  if (input === "lost" || input === "rejected") p.lost(now, route, input === "rejected");
  if (input === "receive")
    for (const message of decode(Buffer.from(step.bytes, "base64"))) p.receive(now, route, message);
  return [];
}

const describe = ({ header: h, pieces, sound, captions, done, plays, partTime, skip }: Part) => [
  `part ${fullName(h)}/${h.seq}/${h.rung} ${h.index} ${done} ${plays} ${partTime} ${skip}`,
  ...pieces.map(({ link, video }) => `piece ${link} ${createHash("sha256").update(video).digest("hex")}`),
  ...[sound, captions].flatMap((side) => (side ? [`side ${createHash("sha256").update(side).digest("hex")}`] : [])),
];

function outcome(p: Phone, now: number): string[] {
  const out = p.advance(now);
  const s = p.status(now);
  return [
    ...out.sends.map(({ link, edge, messages }) => `send ${link} ${edge} ${hex(messages)}`),
    ...out.parts.flatMap(describe),
    ...out.hangups.map(({ link, edge }) => `hangup ${link} ${edge}`),
    ...out.dials.map(({ link, edge }) => `dial ${link} ${edge}`),
    `wake ${out.wake > A_DAY ? "never" : out.wake}`,
    `angles ${s.angles} ${s.delay}`,
    `status ${s.plan.epoch}.${s.plan.slot} ${s.grant.rung} ${s.buffer} ${s.waiting} ${s.kind} ${s.ended} ${s.unknownEdge}`,
  ];
}

test("the phone decides as the Go phone does", async (t) => {
  const go = spawn("go", ["run", "../lab/vectors"], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => go.stdout.destroy());
  const exit = once(go, "exit");
  let phone!: Phone;
  let evening = 0;
  let parts = 0;
  for await (const line of createInterface(go.stdout)) {
    const step: Step = JSON.parse(line);
    if (step.do === "new") {
      phone = new Phone({
        keys: new RememberingKeys([fromBase64(step.bytes)]),
        rungs: step.rungs,
        ticket: step.ticket,
        zeroMs: 1_900_000_000_000,
        seed: step.seed,
        entropy: "entropy",
        blindDial: step.blind,
        edges: step.edges,
      });
      evening++;
      continue;
    }
    const where = `evening ${evening}: ${step.do} at ${step.now}`;
    assert.deepEqual([where, ...apply(phone, step), ...outcome(phone, step.now)], [where, ...step.want]);
    parts += step.want.filter((line) => line.startsWith("part")).length;
  }
  assert.deepEqual(await exit, [0, null]);
  assert.ok(parts > 5000, `only ${parts} parts were played`);
});
