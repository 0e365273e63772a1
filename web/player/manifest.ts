// Signed manifests, as in internal/segment/manifest.go. WebCrypto would need HTTPS and would make every check
// asynchronous, so the hashes come from a library.
import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { Cut, MAX_SEGMENT_BYTES, type Ref } from "./segment";

const FORMAT = 1;
const DIGEST_AT = 14;
const HEADER_BYTES = DIGEST_AT + 32;
const PIECE_DIGEST_BYTES = 16;
const SIGNATURE_BYTES = 64;

/** What an origin vouches for about one segment. */
export class Manifest {
  private constructor(
    readonly ref: Ref,
    readonly cut: Cut,
    readonly digest: Uint8Array,
    private readonly pieceDigests: Uint8Array,
  ) {}

  /** Decodes a manifest that one of the keys has signed. Anything else gives undefined. */
  static open(signed: Uint8Array, keys: Uint8Array[]): Manifest | undefined {
    if (signed.length < HEADER_BYTES + SIGNATURE_BYTES || signed[0] !== FORMAT) return undefined;
    const body = signed.subarray(0, -SIGNATURE_BYTES);
    const signature = signed.subarray(-SIGNATURE_BYTES);
    if (!keys.some((key) => ed25519.verify(signature, body, key, { zip215: false }))) return undefined;

    const view = new DataView(body.buffer, body.byteOffset);
    const seq = Number(view.getBigInt64(1));
    const cut = new Cut(view.getUint32(10));
    const feedAt = HEADER_BYTES + cut.count * PIECE_DIGEST_BYTES;
    if (seq < 0 || cut.length === 0 || cut.length > MAX_SEGMENT_BYTES || body.length < feedAt) return undefined;
    const ref = { feed: new TextDecoder().decode(body.subarray(feedAt)), seq, rung: body[9] };
    return new Manifest(ref, cut, body.subarray(DIGEST_AT, HEADER_BYTES), body.subarray(HEADER_BYTES, feedAt));
  }

  /** Whether the bytes are the whole segment. */
  matches(bytes: Uint8Array): boolean {
    return equalBytes(sha256(bytes), this.digest);
  }

  /** Whether the bytes are piece i. */
  matchesPiece(i: number, bytes: Uint8Array): boolean {
    const sum = sha256.create().update(this.digest).update(Uint8Array.of(i)).update(bytes).digest();
    const wanted = this.pieceDigests.subarray(i * PIECE_DIGEST_BYTES, (i + 1) * PIECE_DIGEST_BYTES);
    return equalBytes(sum.subarray(0, PIECE_DIGEST_BYTES), wanted);
  }
}
