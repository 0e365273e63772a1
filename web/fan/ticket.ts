// Which ticket the page shows. It keeps one, so that a fan need scan only once. Only a link can tell a good ticket from a
// damaged one, so a ticket that was scanned replaces the kept one only when a link has taken it.
import { claimsOf } from "../player/seal";

const KEY = "ticket";
/** How long links must have refused a ticket. One link's refusal may be a lie, which another's welcome soon ends. */
const REFUSED_MS = 1500;

export type Answer = "taken" | "refused" | "revoked" | undefined;
export const answerOf = (refusal: string) => (refusal.includes("has revoked it") ? "revoked" : "refused");

/** From when on a ticket opens the footage of a camera that it opens at an instant, or 0. It is rights.Set.OpenedAt. */
export function openedAt(ticket: string, camera: string, instant: number): number {
  const claimed = claimsOf(ticket).kestrel_feeds;
  const open = (Array.isArray(claimed) ? claimed : [])
    .map((grant) => ({ from: 0, until: 0, ...(typeof grant === "string" ? { feed: grant } : grant) }))
    .filter(({ from, until }) => 1000 * from <= instant && (!until || instant < 1000 * until));
  const named = open.filter(({ feed }) => feed === camera);
  const starts = (named.length > 0 ? named : open.filter(({ feed }) => feed === "*")).map(({ from }) => 1000 * from);
  return starts.length > 0 ? Math.min(...starts) : 0;
}

type Store = Pick<Storage, "getItem" | "setItem">;

export class Tickets {
  readonly current: string | null;
  /** The kept ticket, while the current one is another and has yet to be taken. */
  private spare: string | null = null;
  private refusedAt?: number;

  constructor(
    scanned: string | null,
    private readonly store?: Store,
  ) {
    const kept = store?.getItem(KEY) ?? null;
    this.current = scanned?.trim() || kept;
    if (kept && kept !== this.current) this.spare = kept;
    else if (this.current) store?.setItem(KEY, this.current);
  }

  /** Takes in the links' answer so far, and tells whether to start again with the kept ticket. */
  givesUp(answer: Answer, nowMs: number): boolean {
    if (answer === "taken" && this.spare) {
      this.spare = null;
      this.store?.setItem(KEY, this.current!);
    }
    this.refusedAt = answer && answer !== "taken" ? (this.refusedAt ?? nowMs) : undefined;
    if (!this.spare || !this.refused(nowMs)) return false;
    this.spare = null;
    return true;
  }

  /** Whether the links have refused the current one for long enough to be believed. */
  refused(nowMs: number): boolean {
    return this.refusedAt !== undefined && nowMs - this.refusedAt >= REFUSED_MS;
  }

  /** Keeps one that the venue has just given out. */
  keep(ticket: string): void {
    this.store?.setItem(KEY, ticket);
  }
}
