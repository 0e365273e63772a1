// What an origin signs together with a phone's nonce, as in internal/core/media/attestation.go.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { ATTESTATION_FEED, NONCE_BYTES } from "./generated";
import { type Keys, matches } from "./header";

export interface Filming {
  seq: number;
  named: boolean;
}

export const nonce = (of: Uint8Array): Uint8Array => sha256(of).subarray(0, NONCE_BYTES);

export function attested(keys: Keys, root: Uint8Array, list: Uint8Array, signed: Uint8Array): boolean {
  const header = keys.open(signed);
  return header?.feed === ATTESTATION_FEED && matches(header, [nonce(root), list]);
}

export function findFilming(list: Uint8Array, feed: string, take: number): Filming | undefined {
  const [, rest = ""] = `\n${new TextDecoder().decode(list)}`.split(`\n${feed}/${take}/`, 2);
  const found = /^(\d+)\/(true)?/.exec(rest);
  return found ? { seq: Number(found[1]), named: found[2] !== undefined } : undefined;
}

function isAfter(a: Uint8Array, b: Uint8Array): boolean {
  const at = a.findIndex((byte, i) => byte !== b[i]);
  return at >= 0 && a[at] > (b[at] ?? -1);
}

export const rootOf = (leaf: Uint8Array, siblings: Uint8Array[]): Uint8Array =>
  siblings.reduce((a, b) => nonce(isAfter(a, b) ? concatBytes(b, a) : concatBytes(a, b)), leaf);
