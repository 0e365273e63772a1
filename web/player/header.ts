// The signed header of a part, as in internal/core/media/part.go. WebCrypto would need HTTPS and cannot start a hash in the
// middle of a segment, so the hashes come from a library.
import { _SHA256 } from "@noble/hashes/sha2.js";
import { Malformed, Reader } from "./coder";
import * as ed25519 from "./ed25519";
import {
  ALL_SIDES,
  FIRST_SOUND,
  HEADER_FORMAT,
  LONG_HEADER_FORMAT,
  MAX_BYTES,
  MAX_PARTS,
  MAX_SEQ,
  MAX_TAKE,
  MAX_TRACKS,
} from "./generated";
import { type Cadence, type Rendition, type Tracks, partsOf } from "./media";

const HASH_BYTES = 32;
const SIGNATURE_BYTES = 64;
/** Enough for a tap: two segments of the shortest parts, with sound and captions. */
const KEPT_CHECKS = 300;

/** Its `rung` is the number of its track, which for sound or captions is above any rung's. */
export interface Header extends Rendition {
  seq: number;
  index: number;
  /** The take's number of segments, and 0 if it is live. */
  length: number;
  cadence: Cadence;
  /** The take's side tracks. */
  sides: Tracks;
  /** The part is `bytes` long, and starts `offset` bytes into its segment. */
  offset: number;
  bytes: number;
  /** The state of the segment's SHA-256 at `offset`, and its digest up to the part's end. */
  start: Uint8Array;
  digest: Uint8Array;
  signed: Uint8Array;
}

export const endsSegment = ({ index, cadence }: Header) => index === partsOf(cadence) - 1;

const equalBytes = (a: Uint8Array, b: Uint8Array) => a.length === b.length && a.every((byte, i) => byte === b[i]);

const body = (signed: Uint8Array) => signed.subarray(0, -SIGNATURE_BYTES);

export const sameHeader = (a: Header, b: Header) => equalBytes(body(a.signed), body(b.signed));

/** A SHA-256 that can go on from between two blocks, as in internal/core/media/seam.go. */
class Resumable extends _SHA256 {
  resume(state: Uint8Array, offset: number): void {
    const view = new DataView(state.buffer, state.byteOffset);
    this.S.forEach((_, i) => (this.S[i] = view.getInt32(4 * i)));
    this.length = offset;
  }
}

/** Whether some runs of bytes, one after the other, are the part. */
export function matches(header: Header, runs: Uint8Array[]): boolean {
  const hash = new Resumable();
  if (header.offset > 0) hash.resume(header.start, header.offset);
  runs.forEach((run) => hash.update(run));
  const length = runs.reduce((sum, run) => sum + run.length, 0);
  return length === header.bytes && (length === 0 || equalBytes(hash.digest(), header.digest));
}

/** Whether a part continues the very bytes that ended with another. */
export function continues(header: Header, previous: Header): boolean {
  if (header.bytes === 0) return equalBytes(header.digest, previous.digest);
  const hash = new Resumable();
  hash.resume(header.start, header.offset);
  return equalBytes(hash.digest(), previous.digest);
}

/** The origins' public keys. */
export class Keys {
  private imported?: Promise<CryptoKey[]>;
  /** The newest headers that WebCrypto has been asked about, and whether it has found them good. */
  private readonly checked = new Map<string, boolean>();

  constructor(private readonly keys: Uint8Array[]) {}

  /**
   * Has WebCrypto check a header that `open` is about to be asked for, unless it has been asked already. That is over ten times as quick.
   * It fails where a browser has no Ed25519 or a page no HTTPS, and `open` then does the work, as it does for any bad signature.
   */
  prepare(signed: Uint8Array): Promise<unknown> | undefined {
    const name = signed.join();
    if (this.checked.has(name) || !crypto.subtle) return undefined;
    this.checked.set(name, false);
    if (this.checked.size > KEPT_CHECKS) this.checked.delete(this.checked.keys().next().value!);
    return this.check(signed.slice(), name).catch(() => {});
  }

  private async check(signed: Uint8Array<ArrayBuffer>, name: string): Promise<void> {
    const { subtle } = crypto;
    this.imported ??= Promise.all(
      this.keys.map((key) => subtle.importKey("raw", key.slice(), "Ed25519", false, ["verify"])),
    );
    for (const key of await this.imported) {
      if (
        !(await subtle.verify("Ed25519", key, signed.subarray(-SIGNATURE_BYTES), signed.subarray(0, -SIGNATURE_BYTES)))
      )
        continue;
      if (this.checked.has(name)) this.checked.set(name, true);
      return;
    }
  }

  /** Whether one of the keys has signed an edge's address. */
  signedEdge(id: number, url: string, signature: Uint8Array): boolean {
    const text = new TextEncoder().encode(`kestrel edge ${id} at ${url}`);
    return signature.length === SIGNATURE_BYTES && this.keys.some((key) => ed25519.verify(signature, text, key));
  }

  /** Decodes a header that one of the keys has signed. Anything else gives undefined. A signature takes milliseconds to check. */
  open(signed: Uint8Array): Header | undefined {
    const [header, signature] = [readHeader(signed), signed.subarray(-SIGNATURE_BYTES)];
    const made = (key: Uint8Array) => ed25519.verify(signature, body(signed), key, { zip215: false });
    return header && (this.checked.get(signed.join()) || this.keys.some(made)) ? header : undefined;
  }
}

/** Decodes a header without checking its signature. */
export function readHeader(signed: Uint8Array): Header | undefined {
  if (signed.length <= SIGNATURE_BYTES || ![HEADER_FORMAT, LONG_HEADER_FORMAT].includes(signed[0])) return undefined;
  try {
    const header = read(Uint8Array.from(signed)); // a copy, which holds no frame
    return header.index < partsOf(header.cadence) ? header : undefined;
  } catch (error) {
    if (error instanceof Malformed) return undefined;
    throw error;
  }
}

// An object literal's fields are evaluated in order, so this lists them as they are signed.
function read(signed: Uint8Array): Header {
  const [long, from] = [signed[0] === LONG_HEADER_FORMAT, new Reader(signed.subarray(1, -SIGNATURE_BYTES))];
  return {
    take: from.upTo(MAX_TAKE),
    seq: from.upTo(MAX_SEQ),
    rung: from.upTo(MAX_TRACKS - 1),
    index: from.upTo(MAX_PARTS - 1),
    length: from.upTo(MAX_SEQ),
    offset: from.upTo(MAX_BYTES),
    bytes: from.upTo(MAX_BYTES),
    cadence: long ? from.upTo(MAX_PARTS) : 0,
    sides: long ? from.upTo(ALL_SIDES >> FIRST_SOUND) << FIRST_SOUND : 0,
    start: from.take(HASH_BYTES),
    digest: from.take(HASH_BYTES),
    feed: new TextDecoder().decode(from.take(from.left)),
    signed,
  };
}
