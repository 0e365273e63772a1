// Signed manifests, as in internal/core/media/manifest.go. WebCrypto would need HTTPS and cannot start a hash at a
// seam, so the hashes come from a library.
import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { _SHA256, sha256 } from "@noble/hashes/sha2.js";
import { Layout, MAX_SEGMENT_BYTES, type Ref } from "./media";

const FORMAT = 4;
const DIGEST_AT = 34;
const HEADER_BYTES = DIGEST_AT + 32;
const SEAM_BYTES = 32;
const SIGNATURE_BYTES = 64;

/** A SHA-256 that can stop and go on between two blocks, as in internal/core/media/seam.go. */
class Resumable extends _SHA256 {
  resume(seam: Uint8Array, offset: number): void {
    const view = new DataView(seam.buffer, seam.byteOffset);
    this.S.forEach((_, i) => (this.S[i] = view.getInt32(4 * i)));
    this.length = offset;
  }

  seam(): Uint8Array {
    const view = new DataView(new ArrayBuffer(SEAM_BYTES));
    this.S.forEach((word, i) => view.setInt32(4 * i, word));
    return new Uint8Array(view.buffer);
  }
}

/** What an origin vouches for about one segment. */
export class Manifest {
  private constructor(
    readonly ref: Ref,
    /** The take's number of segments, and 0 if it is live. */
    readonly length: number,
    readonly date: number,
    readonly layout: Layout,
    readonly digest: Uint8Array,
    private readonly seams: Uint8Array,
  ) {}

  /** Decodes a manifest that one of the keys has signed. Anything else gives undefined. */
  static open(signed: Uint8Array, keys: Uint8Array[]): Manifest | undefined {
    if (signed.length < HEADER_BYTES + SIGNATURE_BYTES || signed[0] !== FORMAT) return undefined;
    const body = signed.subarray(0, -SIGNATURE_BYTES);
    const signature = signed.subarray(-SIGNATURE_BYTES);
    if (!keys.some((key) => ed25519.verify(signature, body, key, { zip215: false }))) return undefined;

    const view = new DataView(body.buffer, body.byteOffset);
    const seq = Number(view.getBigInt64(1));
    const layout = new Layout(view.getUint32(10));
    const feedAt = HEADER_BYTES + (layout.count - 1) * SEAM_BYTES;
    if (seq < 0 || layout.length === 0 || layout.length > MAX_SEGMENT_BYTES || body.length < feedAt) return undefined;
    const take = Number(view.getBigUint64(14));
    const ref = { feed: new TextDecoder().decode(body.subarray(feedAt)), take, seq, rung: body[9] };
    const [length, date] = [view.getUint32(22), Number(view.getBigInt64(26))];
    return new Manifest(
      ref,
      length,
      date,
      layout,
      body.subarray(DIGEST_AT, HEADER_BYTES),
      body.subarray(HEADER_BYTES, feedAt),
    );
  }

  /** Whether the bytes are the whole segment. */
  matches(bytes: Uint8Array): boolean {
    return equalBytes(sha256(bytes), this.digest);
  }

  /** Whether the bytes are piece i. */
  matchesPiece(i: number, bytes: Uint8Array): boolean {
    const hash = new Resumable();
    if (i > 0) hash.resume(this.seam(i - 1), i * this.layout.pieceBytes);
    hash.update(bytes);
    return i === this.layout.count - 1 ? equalBytes(hash.digest(), this.digest) : equalBytes(hash.seam(), this.seam(i));
  }

  private seam(i: number): Uint8Array {
    return this.seams.subarray(i * SEAM_BYTES, (i + 1) * SEAM_BYTES);
  }
}
