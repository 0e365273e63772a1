// Tickets that are written SECRET~TOKEN, and the seals of reports, as in internal/core/proto/seal.go.
import { sha256 } from "@noble/hashes/sha2.js";
import { Writer } from "./coder";
import type { Report } from "./plan";
import { MAC_BYTES, writeReport } from "./proto";

const secretOf = (ticket: string) => ticket.slice(0, Math.max(0, ticket.indexOf("~")));

/** What a player that makes no reports shows. */
export const tokenOf = (ticket: string) => ticket.slice(ticket.indexOf("~") + 1);

/** What a phone shows. The "~" says that it seals its reports. */
export const shown = (ticket: string) => ticket.slice(secretOf(ticket).length);

/** The report with its seal, if the ticket has a secret. */
export function sealed(report: Report, ticket: string, dateMs: number): Report {
  const w = new Writer();
  w.bytes.push(...new TextEncoder().encode(secretOf(ticket)));
  if (w.bytes.length === 0) return report;
  writeReport(w, { ...report, waitedMs: 0, seal: { dateMs, mac: new Uint8Array(MAC_BYTES) } });
  return { ...report, seal: { dateMs, mac: sha256(Uint8Array.from(w.bytes)).subarray(0, MAC_BYTES) } };
}
