// Finds out whether any link still holds a part that the origins have lost, as in lost.go.
import { ALL_SLICES, Grade, MOST_QUIET, RESCUE_LEAD, SEGMENT_TIME } from "../../generated";
import { without } from "../../media";
import type { Clock } from "../clock";
import type { PartBuffer } from "./buffer";

export function nobodyHasNext(v: PartBuffer, c: Clock): boolean {
  const [[s], up] = [v.segments, v.paths.all.filter((a) => a.grade !== Grade.Down)];
  if (!s || v.paths.best === Grade.Down) return false;
  const slack = Math.min(SEGMENT_TIME + RESCUE_LEAD, ...up.map((a) => a.status.slack));
  if (v.askedAt === 0 && c.reached(Math.max(Math.max(v.cameAt, s.choice.requested) + MOST_QUIET, v.due - slack))) {
    v.askedAt = c.now;
    const part = s.parts[v.nextIndex];
    if (!part.doubted) for (const a of up) [part.owed[a.slot], a.outdated] = [without(ALL_SLICES, part.have), true];
  }
  return v.askedAt !== 0 && c.reached(v.askedAt + Math.max(...up.map((a) => a.status.roundTrip)) + RESCUE_LEAD);
}
