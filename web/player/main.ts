// The player library. See docs/players.md.
export type { Tile, TileState } from "./angles";
export type { Options, Status } from "./kestrel";
export { Kestrel } from "./library";
export type { Angle, Edge, Feed, Link, Venue } from "./discovery";
export { Kind, PARTS, PathState, Speed } from "./generated";
export { type Doubt, inDoubt } from "./dates";
export { type Cue, type Playback, type Point, across } from "./playback";
export { hasMediaSource } from "./mediasource";
export type { Part } from "./phone/phone";
export type { Choice, Track } from "./tracks";
