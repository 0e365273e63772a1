// Replays what the Go phone did, step by step. The vectors are made afresh on each run, so they cannot be stale.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fromBase64 } from "../discovery";
import { fullName } from "../media";
import { type FromPhone, decode, encode } from "../proto";
import type { Reach } from "./path";
import { type ConnectionEvent, Phone } from "./phone";
import type { Segment } from "./state";

/** One line from web/vectors: an input, and all that came of it. */
interface Step {
  now: number;
  do: "new" | "move" | "greet" | ConnectionEvent | "watch" | "receive" | "advance";
  link: number;
  feed: string;
  reach: Reach[];
  ticket: string;
  rungs: number;
  seed: number;
  blind: boolean;
  /** A frame; for "new", the manifest key. */
  bytes: string;
  want: string[];
}

const hex = (message: FromPhone) => Buffer.from(encode(message)).toString("hex");

function apply(p: Phone, step: Step): void {
  if (step.do === "greet") return;
  if (step.do === "move") return p.move(step.now, step.reach);
  if (step.do === "watch") return void p.watch(step.now, step.feed);
  if (step.do === "receive") {
    for (const message of decode(Buffer.from(step.bytes, "base64"))) p.receive(step.now, step.link, message);
  } else if (step.do !== "advance" && step.do !== "new") return p.connection(step.now, step.link, step.do);
  p.advance(step.now);
}

function describe(s: Segment): string {
  const links = [...s.links].sort(([a], [b]) => a - b).map((pair) => pair.join(":"));
  const digest = createHash("sha256").update(s.bytes).digest("hex");
  return (
    `segment ${s.viewing} ${fullName(s.ref)}/${s.ref.seq}/${s.ref.rung} ${digest} ${s.requested} ${s.done} ${s.plays} ` +
    `${s.plan.epoch}.${s.plan.slot} ${s.grantedRung} map[${links.join(" ")}] ${s.wasted}`
  );
}

function outcome(p: Phone): string[] {
  const out = p.take();
  const s = p.status();
  return [
    ...out.sends.map(({ link, message }) => `send ${link} ${hex(message)}`),
    ...out.segments.map(describe),
    ...out.hangups.map((link) => `hangup ${link}`),
    ...out.dials.map((link) => `dial ${link}`),
    `wake ${out.wake === Infinity ? "never" : out.wake}`,
    `status ${s.plan.epoch}.${s.plan.slot} ${s.grant.rung} ${s.buffer} ${s.waiting} ${s.kind} ${s.ended}`,
  ];
}

test("the phone decides as the Go phone does", async (t) => {
  const go = spawn("go", ["run", "./vectors"], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => go.stdout.destroy());
  const exit = once(go, "exit");
  let phone!: Phone;
  let evening = 0;
  let segments = 0;
  for await (const line of createInterface(go.stdout)) {
    const step: Step = JSON.parse(line);
    if (step.do === "new") {
      phone = new Phone({
        manifestKeys: [fromBase64(step.bytes)],
        rungs: step.rungs,
        ticket: step.ticket,
        zeroMs: 1_900_000_000_000,
        seed: step.seed,
        blindDial: step.blind,
      });
      evening++;
      continue;
    }
    const greeting = step.do === "greet" ? phone.greeting(step.now, step.link) : [];
    apply(phone, step);
    segments += phone.out.segments.length;
    const where = `evening ${evening}: ${step.do} at ${step.now}`;
    assert.deepEqual([where, ...greeting.map((m) => `greet ${hex(m)}`), ...outcome(phone)], [where, ...step.want]);
  }
  assert.deepEqual(await exit, [0, null]);
  assert.ok(segments > 500, `only ${segments} segments were played`);
});
