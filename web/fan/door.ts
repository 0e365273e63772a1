// How a device with no good ticket gets in: by open doors, or by way of the venue's own ticketing.
import { claimsOf } from "../player/seal";
import { BUSY_DOORS, type Notice, OFFLINE } from "./notice";

const RETRY_MS = 2000;
const PATIENCE_MS = 8000;

/** The answer to POST v1/ticket. It has no ticket if the doors are closed. */
export interface Entry {
  ticket?: string;
  /** The link to start at. */
  start?: number;
  signIn?: string;
}

/** Asks until the venue has said yes or no. */
export async function askAtDoor(url: string, waiting: (why: Notice) => void): Promise<Entry> {
  for (;;) {
    try {
      const response = await fetch(`${url}/v1/ticket`, { method: "POST", signal: AbortSignal.timeout(PATIENCE_MS) });
      if (response.ok || response.status === 403) return await response.json();
      waiting(BUSY_DOORS);
    } catch {
      waiting(OFFLINE); // also for a phone that is not on the venue's network, which is refused in plain text
    }
    await new Promise((wake) => setTimeout(wake, RETRY_MS * (0.1 + Math.random())));
  }
}

/** Goes by the phone's clock, which may be wrong. So it is a reason to ask for a new ticket, and none to drop the old. */
export const seemsExpired = (ticket: string, nowMs: number) => claimsOf(ticket).exp! * 1000 < nowMs;
