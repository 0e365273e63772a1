// What the page says over the picture when there is none, and in passing.
import { PathState, type Status } from "../player/main";
import { byID, setText } from "./dom";
import { answerOf } from "./ticket";

/** A shorter wait is not worth a word. */
export const QUIET_MS = 700;
const LONG_MS = 6000;
/** How long a remark takes to read. */
const REMARK_MS = 5000;

export type Notice = [title: string, text: string];

export const NO_TICKET: Notice = ["You need a ticket", "Scan the QR code on your ticket or at your seat."];
export const BUSY_DOORS: Notice = ["Many fans are arriving", "You are let in as soon as there is room."];
export const OFFLINE: Notice = ["You are offline", "Check that you are on the venue’s Wi-Fi. We keep trying."];
export const REFUSALS: Record<"refused" | "revoked", Notice> = {
  refused: ["This ticket was not accepted", "It may have expired. Scan your QR code again."],
  revoked: ["This ticket was not accepted", "The venue has revoked it. Please ask the staff."],
};
export const OFF_AIR: Notice = ["This camera is off the air", "It plays again by itself when it returns."];
export const SLATE: Notice = ["Coverage is paused", "It goes on here by itself."];

/** Says why a fan has been waiting for a picture so long, if it is time to say anything. */
export function explain(status: Status, waitedMs: number, offAir: boolean): Notice | undefined {
  if (status.refusal) return REFUSALS[answerOf(status.refusal)];
  const offline = status.paths.every((path) => path.state !== PathState.Up && path.state !== PathState.Elsewhere);
  if (offAir && !offline) return OFF_AIR;
  if (waitedMs < QUIET_MS) return undefined;
  if (status.waiting)
    return ["Waiting for capacity", "It is busy where you are. The video starts as soon as there is room."];
  if (offline) return OFFLINE;
  return waitedMs < LONG_MS ? ["Loading…", ""] : ["No picture yet", "It starts by itself when the camera is on."];
}

export function showNotice(notice: Notice | undefined): void {
  byID("notice").hidden = !notice;
  byID("notice").classList.toggle("slate", notice === SLATE);
  setText("notice-title", notice?.[0] ?? "");
  setText("notice-text", notice?.[1] ?? "");
}

let remarkTimer = 0;

/** Says something at the picture's foot, for a moment. */
export function remark(text: string): void {
  setText("news", text);
  clearTimeout(remarkTimer);
  byID("news").classList.add("shown");
  remarkTimer = window.setTimeout(() => byID("news").classList.remove("shown"), REMARK_MS);
}
