// Frames of messages, as in internal/core/proto.
import { type Codec, Malformed, Reader, blob, toBase64URL } from "./coder";
import {
  Attestation,
  Cameras,
  Challenge,
  Hello,
  Latest,
  MAX_LINK_FRAME,
  MAX_PHONE_FRAME,
  Piece,
  Report,
  SUBPROTOCOL,
  Status,
  Subscription,
  Tally,
  Welcome,
} from "./generated";

export type FromPhone = Hello | Report | Tally | Subscription | Latest | Challenge;
export type FromLink = Welcome | Latest | Cameras | Attestation | Status | Piece;

const WRITERS = {
  hello: Hello,
  report: Report,
  tally: Tally,
  subscription: Subscription,
  latest: Latest,
  challenge: Challenge,
};
const READERS = [Welcome, Latest, Cameras, Attestation, Status, Piece];

/** Makes one frame. */
export function encode(messages: FromPhone[]): Uint8Array<ArrayBuffer> {
  const frame: number[] = [];
  for (const message of messages) {
    const body: number[] = [];
    (WRITERS[message.type] as Codec<FromPhone>).write(body, message);
    frame.push(WRITERS[message.type].kind);
    blob(MAX_PHONE_FRAME).write(frame, Uint8Array.from(body));
  }
  return Uint8Array.from(frame);
}

/** Yields a frame's messages, whose bytes point into the frame. It skips unknown kinds, and throws Malformed. */
export function* decode(frame: Uint8Array): Generator<FromLink> {
  if (frame.length > MAX_LINK_FRAME) throw new Malformed();
  for (const from = new Reader(frame); from.left > 0;) {
    const [kind] = from.take(1);
    const body = new Reader(blob(frame.length).read(from));
    const message = READERS.find((reader) => reader.kind === kind)?.read(body);
    if (message) yield message;
  }
}

/** What to offer in the WebSocket handshake, in order to send a greeting. See internal/core/proto/greeting.go. */
export function subprotocols(greeting: FromPhone[]): string[] {
  return [SUBPROTOCOL, toBase64URL(encode(greeting))];
}
