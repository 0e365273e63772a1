import assert from "node:assert/strict";
import { test } from "node:test";
import type { Edge, Venue } from "./discovery";
import * as ed25519 from "./ed25519";
import { Edges } from "./servers";
import { Viewer } from "./viewer";

const key = new Uint8Array(32);
const base64 = (bytes: Uint8Array) => btoa(String.fromCharCode(...bytes));
const edge = (id: number, url = `https://e${id}.example`) => ({
  id,
  name: `e${id}`,
  url,
  signature: base64(ed25519.sign(new TextEncoder().encode(`kestrel edge ${id} at ${url}`), key)),
});

test("a page learns of an edge that has been added, and lets no edge move another", async () => {
  let [unknownEdge, asked, shared] = [false, [] as string[], [] as Edge[]];
  const viewer = {
    phone: { paths: { to: () => ({ edge: 1 }) } },
    status: () => ({ unknownEdge }),
    share: (_: number, edges: Edge[]) => (shared = edges),
  };
  const told = [
    edge(0, "https://elsewhere.example"),
    edge(2),
    { ...edge(4), url: "https://thief.example" },
    { ...edge(3), url: "ftp://e3.example" },
  ];
  const venue = { link: 7, edges: [edge(0), edge(1)], manifestKeys: [base64(ed25519.getPublicKey(key))] } as Venue;
  const edges = new Edges(
    venue,
    viewer as unknown as Viewer,
    async (url) => (asked.push(url), { edges: told } as Venue),
  );
  await edges.review();
  assert.deepEqual(asked, []);
  unknownEdge = true;
  await edges.review();
  await edges.review();
  assert.deepEqual(
    [asked, shared],
    [["https://e1.example"], [{ ...edge(0), urls: [edge(0).url, told[0].url] }, edge(1), edge(2)]],
  );
});

test("TestAPageLearnsTheNewAddressOfItsLinksSender", async (t) => {
  let ms = 0;
  t.mock.method(performance, "now", () => ms);
  const sockets: Socket[] = [];
  class Socket {
    onmessage?: (event: { data: ArrayBuffer }) => void;
    constructor(readonly url: string) {
      sockets.push(this);
    }
  }
  const real = globalThis.WebSocket;
  Object.assign(globalThis, { WebSocket: Socket });
  t.after(() => void (globalThis.WebSocket = real));
  // The phone is at e0, and is told that e1 sends.
  const viewer = Object.assign(new Viewer({ ticket: "" } as never, () => {}), {
    advance() {},
    receive() {},
    status: () => ({}),
  }) as Viewer;
  t.mock.method(viewer.phone.paths, "to", () => ({ edge: 0, placement: { edge: 1 } }));
  t.mock.method(viewer.phone, "greeting", () => []);
  const dial = () => (viewer["dial"]({ link: 7, edge: 1 } as never), new URL(sockets.at(-1)!.url).host);
  const venue = { link: 7, edges: [edge(0), edge(1)], manifestKeys: [base64(ed25519.getPublicKey(key))] } as Venue;
  const asked: string[] = [];
  const told = { edges: [edge(0), edge(1, "https://new.example"), { ...edge(1), url: "https://thief.example" }] };
  const edges = new Edges(venue, viewer, async (url) => (asked.push(url), told as Venue));
  edges.dial();
  assert.equal(dial(), "e1.example");
  for (; ms < 10_000; ms += 1000) await edges.review();
  assert.deepEqual(asked, ["https://e0.example"]);
  assert.deepEqual([dial(), dial(), dial()], ["new.example", "e1.example", "new.example"]);
  sockets.at(-1)!.onmessage!({ data: new ArrayBuffer(0) });
  for (; ms < 30_000; ms += 1000) await edges.review();
  assert.deepEqual([asked.length, venue.edges[1].url, dial()], [1, "https://new.example", "new.example"]);
});

test("TestAPageAsksForItsBackupsAddressBeforeItNeedsIt", async (t) => {
  let [ms, backup, asked] = [0, 1, 0];
  t.mock.method(performance, "now", () => ms);
  const viewer = {
    phone: { paths: { to: () => ({ edge: 0, placement: { edge: 0, backup } }) } },
    status: () => ({}),
    unanswered: () => false,
    share() {},
  };
  const venue = { link: 7, edges: [edge(0), edge(1)], manifestKeys: [] as string[] } as Venue;
  const edges = new Edges(venue, viewer as unknown as Viewer, async () => (asked++, venue));
  for (const [id, seconds, least, most] of [
    [1, 60, 0, 0],
    [0, 3600, 0, 0],
    [1, 13, 1, 1],
    [1, 3600, 7, 24],
  ]) {
    [backup, asked] = [id, 0];
    for (const end = ms + seconds * 1000; ms < end; ms += 1000) await edges.review();
    assert.ok(least <= asked && asked <= most, `it asked ${asked} times in ${seconds} s with the backup e${id}`);
  }
});
