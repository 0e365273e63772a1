// Tickets that are written SECRET~JWT.KEY, and the seals of reports, as in ticket.go and seal.go of internal/core/proto.
import { sha256 } from "@noble/hashes/sha2.js";
import { MAC_BYTES, toBase64URL } from "./coder";
import * as ed25519 from "./ed25519";
import { Report, SECRET_END } from "./generated";
import type { LinkID } from "./plan";

const JWT_FIELDS = 3;

const utf8 = (text: string) => new TextEncoder().encode(text);

const secretOf = (ticket: string) => ticket.slice(0, Math.max(0, ticket.indexOf(SECRET_END)));

/** What a stock player shows. It is good at every link. */
export const tokenOf = (ticket: string) => ticket.slice(ticket.indexOf(SECRET_END) + 1);

/** Nothing of them is checked. A damaged ticket has none. */
export function claimsOf(ticket: string): { sub?: string; exp?: number; kestrel_feeds?: unknown } {
  try {
    return { ...JSON.parse(atob(ticket.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) };
  } catch {
    return {};
  }
}

/** What a phone shows one link: no secret, and in place of the key a proof that is good at that link alone. */
export function shown(ticket: string, link: LinkID): string {
  const fields = ticket.slice(secretOf(ticket).length).split(".");
  const [jwt, key] = [fields.slice(0, JWT_FIELDS).join("."), fields.slice(JWT_FIELDS).join(".")];
  if (key === "") return jwt;
  return `${jwt}.${toBase64URL(ed25519.sign(utf8(`kestrel link ${link}`), sha256(utf8(key.trim()))))}`;
}

/** The report with its seal, which is empty if the ticket has no secret. */
export function sealed(report: Omit<Report["report"], "seal">, ticket: string, dateMs: number): Report["report"] {
  const secret = utf8(secretOf(ticket));
  const blank = { dateMs: secret.length > 0 ? dateMs : 0, mac: new Uint8Array(MAC_BYTES) };
  const body: number[] = [];
  Report.write(body, { type: "report", stamp: 0, report: { ...report, waitedMs: 0, seal: blank } });
  const sum = sha256(Uint8Array.of(...secret, ...body.slice(1))); // a stamp of 0 is one byte, and is not covered
  return { ...report, seal: { ...blank, mac: sum.subarray(0, MAC_BYTES) } };
}
