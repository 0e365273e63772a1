import assert from "node:assert/strict";
import { test } from "node:test";
import { Malformed } from "./coder";
import { Manifest } from "./manifest";
import { decode } from "./proto";

// phone.test.ts holds good messages against Go's. These are the bad ones.

test("a reader skips kinds and trailing fields that it does not know", () => {
  const frame = Uint8Array.of(200, 2, 1, 2, /* queued: */ 20, 3, 7, 4, 99);
  assert.deepEqual([...decode(frame)], [{ type: "queued", id: 7, wait: 2e6 }]);
});

test("a message that is cut short, or out of range, is malformed", () => {
  for (const frame of [
    [20],
    [20, 3, 7, 4],
    [20, 1, 7],
    [17, 6, 2, 0, 0, 0, 0, 0],
    [20, 6, 255, 255, 255, 255, 127, 0],
  ]) {
    assert.throws(() => [...decode(Uint8Array.from(frame))], Malformed, String(frame));
  }
});

test("random bytes are messages or are malformed, and are never a manifest", () => {
  let state = 1;
  const random = (n: number) => (state = (state * 48271) % (2 ** 31 - 1)) % n;
  const bytes = (length: number) => Array.from({ length }, () => random(random(4) > 0 ? 4 : 256));
  for (let i = 0; i < 100_000; i++) {
    const body = bytes(random(24));
    try {
      Array.from(decode(Uint8Array.of(16 + random(9), body.length, ...body)));
    } catch (error) {
      assert.ok(error instanceof Malformed, String(error));
    }
  }
  for (let i = 0; i < 100; i++) {
    assert.equal(Manifest.open(Uint8Array.of(1, ...bytes(random(300))), [Uint8Array.from(bytes(32))]), undefined);
  }
});

test("a frame that is longer than any link's is refused unread", () => {
  const unknownMessages = (bytes: number) => Uint8Array.from({ length: bytes }, (_, i) => (i % 2 ? 0 : 99));
  assert.deepEqual([...decode(unknownMessages(256 << 10))], []);
  assert.throws(() => decode(unknownMessages((256 << 10) + 2)).next(), Malformed);
});
