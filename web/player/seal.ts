// Tickets that are written SECRET~TOKEN, and the seals of reports, as in internal/core/proto/seal.go.
import { sha256 } from "@noble/hashes/sha2.js";
import { MAC_BYTES } from "./coder";
import { Report, SECRET_END } from "./generated";

const secretOf = (ticket: string) => ticket.slice(0, Math.max(0, ticket.indexOf(SECRET_END)));

/** What a player that makes no reports shows. */
export const tokenOf = (ticket: string) => ticket.slice(ticket.indexOf(SECRET_END) + 1);

/** What a phone shows. The "~" says that it seals its reports. */
export const shown = (ticket: string) => ticket.slice(secretOf(ticket).length);

/** The report with its seal, which is empty if the ticket has no secret. */
export function sealed(report: Omit<Report["report"], "seal">, ticket: string, dateMs: number): Report["report"] {
  const secret = new TextEncoder().encode(secretOf(ticket));
  const blank = { dateMs: secret.length > 0 ? dateMs : 0, mac: new Uint8Array(MAC_BYTES) };
  const body: number[] = [];
  Report.write(body, { type: "report", stamp: 0, report: { ...report, waitedMs: 0, seal: blank } });
  const sum = sha256(Uint8Array.of(...secret, ...body.slice(1))); // a stamp of 0 is one byte, and is not covered
  return { ...report, seal: { ...blank, mac: sum.subarray(0, MAC_BYTES) } };
}
