import assert from "node:assert/strict";
import { test } from "node:test";
import { Malformed } from "./coder";
import { HEADER_FORMAT, MAX_LINK_FRAME } from "./generated";
import { Keys } from "./header";
import { decode } from "./proto";

// phone.test.ts holds good messages against Go's. These are the bad ones.

test("a reader skips kinds and trailing fields that it does not know", () => {
  const frame = Uint8Array.of(200, 2, 1, 2, /* welcome: */ 16, 5, 7, 4, 1, 50, 99);
  assert.deepEqual([...decode(frame)], [{ type: "welcome", version: 7, link: 4, ladder: [50] }]);
});

test("a message that is cut short, or out of range, is malformed", () => {
  for (const frame of [[16], [16, 4, 7, 4, 0], [16, 1, 7], [16, 3, 7, 4, 17], [16, 7, 255, 255, 255, 255, 127, 0, 0]]) {
    assert.throws(() => [...decode(Uint8Array.from(frame))], Malformed, String(frame));
  }
});

test("random bytes are messages or are malformed, and are never a header", () => {
  let state = 1;
  const random = (n: number) => (state = (state * 48271) % (2 ** 31 - 1)) % n;
  const bytes = (length: number) => Array.from({ length }, () => random(random(4) > 0 ? 4 : 256));
  for (let i = 0; i < 100_000; i++) {
    const body = bytes(random(40));
    try {
      Array.from(decode(Uint8Array.of(16 + random(11), body.length, ...body)));
    } catch (error) {
      assert.ok(error instanceof Malformed, String(error));
    }
  }
  for (let i = 0; i < 100; i++) {
    assert.equal(
      new Keys([Uint8Array.from(bytes(32))]).open(Uint8Array.of(HEADER_FORMAT, ...bytes(random(300)))),
      undefined,
    );
  }
});

test("a frame that is longer than any link's is refused unread", () => {
  const unknownMessages = (bytes: number) => Uint8Array.from({ length: bytes }, (_, i) => (i % 2 ? 0 : 99));
  assert.deepEqual([...decode(unknownMessages(MAX_LINK_FRAME))], []);
  assert.throws(() => decode(unknownMessages(MAX_LINK_FRAME + 2)).next(), Malformed);
});
