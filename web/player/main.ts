// The player library: Kestrel's viewer as a plug for hls.js, which the page brings itself. See docs/players.md.
export { Kestrel, type Options } from "./kestrel";
export type { Feed, Link, Venue } from "./discovery";
export type { Status } from "./phone/phone";
export type { Segment } from "./phone/state";
export { PathState } from "./plan";
