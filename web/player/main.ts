// The player library. See docs/players.md.
export { Kestrel, type Options, type Status } from "./kestrel";
export type { Feed, Link, Venue } from "./discovery";
export { Kind, PARTS, PathState } from "./generated";
export { hasMediaSource } from "./mediasource";
export type { Part } from "./phone/phone";
