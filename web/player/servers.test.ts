import { ed25519 } from "@noble/curves/ed25519.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Edge, Venue } from "./discovery";
import { Edges } from "./servers";
import type { Viewer } from "./viewer";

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
  assert.deepEqual([asked, shared], [["https://e1.example"], [edge(0), edge(1), edge(2)]]);
});
