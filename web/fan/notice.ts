// What the page says over the picture when there is none.
import { PathState, type Status } from "../player/main";
import { byID, setText } from "./dom";

/** A shorter wait is not worth a word. */
const QUIET_MS = 700;
const LONG_MS = 6000;

export type Notice = [title: string, text: string];

export const NO_TICKET: Notice = ["You need a ticket", "Scan the QR code on your ticket or at your seat."];
export const OFFLINE: Notice = ["You are offline", "Check that you are on the venue’s Wi-Fi. We keep trying."];

/** Says why a fan has been waiting for a picture so long, if it is time to say anything. */
export function explain(status: Status, waitedMs: number): Notice | undefined {
  if (status.refusal) return ["This ticket was not accepted", "It may have expired. Scan your QR code again."];
  if (waitedMs < QUIET_MS) return undefined;
  if (status.waiting)
    return ["Waiting for capacity", "It is busy where you are. The video starts as soon as there is room."];
  if (status.paths.every((path) => path.state !== PathState.Up)) return OFFLINE;
  return waitedMs < LONG_MS ? ["Loading…", ""] : ["No picture yet", "It starts by itself when the camera is on."];
}

export function showNotice(notice: Notice | undefined): void {
  byID("notice").hidden = !notice;
  setText("notice-title", notice?.[0] ?? "");
  setText("notice-text", notice?.[1] ?? "");
}
