// Signatures, checked at once. WebCrypto's checks are asynchronous, and not every page has them.
import { hashes } from "@noble/ed25519";
import { sha512 } from "@noble/hashes/sha2.js";

hashes.sha512 = sha512;

export { getPublicKey, sign, verify } from "@noble/ed25519";
