import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "./knownbug";
import { ed25519 } from "@noble/curves/ed25519.js";
import { type Codec, blob } from "./coder";
import { HEADER_FORMAT, MAX_LINK_FRAME, Piece, VERSION, Welcome } from "./generated";
import { Keys } from "./header";
import { Viewer } from "./viewer";

function message<T>(codec: Codec<T> & { kind: number }, value: T): number[] {
  const [body, out] = [[] as number[], [codec.kind]];
  codec.write(body, value);
  blob(MAX_LINK_FRAME).write(out, Uint8Array.from(body));
  return out;
}

// The page has one thread. While it checks one link's signatures it reads no other link, feeds no decoder and answers no tap.
test(
  "TestBugOneFrameOfBadSignaturesDoesNotHoldUpThePage",
  knownBug("S8", (t) => {
    const sockets: { onmessage?: (event: { data: ArrayBuffer }) => void }[] = [];
    class Socket {
      constructor() {
        sockets.push(this as object);
      }
      send() {}
      close() {}
    }
    const before = { WebSocket: globalThis.WebSocket, window: globalThis.window };
    Object.assign(globalThis, { WebSocket: Socket, window: { setTimeout: () => 0 } });
    t.after(() => Object.assign(globalThis, before));

    const secret = (byte: number) => new Uint8Array(32).fill(byte);
    const keys = new Keys([1, 2].map((byte) => ed25519.getPublicKey(secret(byte)))); // the origins' key, and the spare
    const viewer = new Viewer({ ticket: "ticket", keys, rungs: 0 }, () => {});
    viewer.watch("main");
    viewer.move([{ id: 0, name: "L0", url: "https://link.example" }]);
    const receive = (bytes: number[]) => sockets[0].onmessage?.({ data: Uint8Array.from(bytes).buffer });
    receive(message(Welcome, { type: "welcome", version: VERSION, link: 0, ladder: [800] }));

    const signed = Uint8Array.of(HEADER_FORMAT, ...ed25519.sign(Uint8Array.of(HEADER_FORMAT), secret(3)));
    const piece = message(Piece, { type: "piece", viewing: 1, number: 1, slices: 1, signed, video: new Uint8Array() });
    const frame = Array.from({ length: Math.floor(MAX_LINK_FRAME / 2 / piece.length) }, () => piece).flat();
    const began = performance.now();
    receive(frame);
    const tookMs = Math.round(performance.now() - began);
    assert.ok(tookMs < 1500, `one frame of ${frame.length} bytes held the page for ${tookMs} ms`);
  }),
);
