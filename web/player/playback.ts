// One feed in a video element, with its pause, speed, steps and seeks.
//
// The phone knows only taps that start at a point and have a speed. Starting afresh costs a round trip, and a low rung
// until the next key frame. So a pause or a change of speed keeps what the element has, and the phone is stopped or tapped
// again only where that ends with a segment. The picture then goes on with no break, at the granted rung.
import { now } from "./clock";
import { type SeqDate, filmedAt, isBeforeLast, mediaTimeAt } from "./dates";
import { Kind, MAX_SEQ, PARTS, PART_TIME, SEGMENT_TIME, Speed } from "./generated";
import type { Player } from "./feeder";
import type { Header } from "./header";
import { MediaSourcePlayer, type Point } from "./mediasource";
import type { Feed } from "./phone/feed";
import type { Cue as PhoneCue } from "./phone/seek";
import { MILLISECOND, SECOND, stretch } from "./plan";

export type { Point };

export const SEGMENT_MS = SEGMENT_TIME / MILLISECOND;
/** Cameras are encoded at 30 frames a second. */
const FRAME_MS = 1000 / 30;
/** A paused viewing fetches until it has this much ahead, for its steps and for when it goes on. */
const RESERVE_S = 1;

/** Where to start, and how. With no point, it is where a tap starts. */
export interface Cue {
  point?: Point;
  speed?: Speed;
  paused?: boolean;
  /** Whether to keep up with the camera from the point on. */
  live?: boolean;
}

interface Dated {
  take: number;
  dates?: SeqDate[];
  provisional?: SeqDate[];
}

/** The same instant in another angle. It is undefined if the list of feeds does not tell when both were filmed, or not yet. */
export function across(point: Point | undefined, from: Dated, to: Dated): Point | undefined {
  const [here, there] = [from.provisional ?? from.dates, to.provisional ?? to.dates];
  if (point?.take !== from.take || !here?.length || !there?.length) return undefined;
  const atMs = mediaTimeAt(there, filmedAt(here, point.atMs));
  if (!filmedAt(here, point.atMs) || !filmedAt(there, atMs)) return undefined;
  if (from.provisional && !isBeforeLast(here, point.atMs)) return undefined;
  if (to.provisional && !isBeforeLast(there, atMs)) return undefined;
  return Math.abs(atMs) < MAX_SEQ * SEGMENT_MS ? { take: to.take, atMs } : undefined;
}

/** What a playback asks of the phone. */
export interface Fetcher {
  start(player: Player, cue: PhoneCue): void;
  /** Starts a viewing whose parts follow those that the player has. */
  goOn(cue: PhoneCue): void;
  rest(): void;
}

export class Playback {
  speed = Speed.FullSpeed;
  paused = false;
  /** Whether it keeps up with its camera, if it has one. */
  live = true;

  private player!: MediaSourcePlayer;
  private sought?: Point;
  private last?: Header;
  /** The speed that the phone is fetching for, or undefined while it rests. */
  private fetching?: Speed;
  /** Whether the phone's times are those at which the element plays. */
  private timed = true;
  private word?: Feed;

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly phone: Fetcher,
  ) {}

  /** What is on the screen, or is about to be. */
  showing(): Point | undefined {
    return this.player.showing() ?? this.sought;
  }

  /** The cue that goes on from there. */
  cue(): Cue {
    return { point: this.showing(), speed: this.speed, paused: this.paused, live: this.live };
  }

  /** The media times of a camera that can be sought. The origins are about to drop the oldest segment, so that is left out. */
  window(): { take: number; fromMs: number; toMs: number } | undefined {
    if (!this.word) return undefined;
    const { take, oldest, end, endAt } = this.word;
    const sinceMs = Math.max(0, (now() - endAt) / MILLISECOND);
    const fromMs = (oldest + 1 + Math.floor(sinceMs / SEGMENT_MS)) * SEGMENT_MS;
    return { take, fromMs, toMs: end * (PART_TIME / MILLISECOND) + sinceMs };
  }

  pause(): void {
    if (this.paused) return;
    [this.paused, this.live] = [true, false];
    this.video.pause();
    if (!this.last && !this.sought) this.rest(); // it has no picture to stop at
    this.untime();
    const point = this.player.showing();
    if (point) this.player.show(frameOf(point, 0)); // an element's clock and its picture may stop a frame apart
  }

  resume(speed = this.speed): void {
    if (!this.paused && speed === this.speed) return;
    [this.paused, this.live, this.speed] = [false, false, speed];
    // The rest of a segment that is coming for a slower speed may be too late.
    if (!this.atEdge() && !this.player.ended && speed < (this.fetching ?? Infinity)) return this.start(this.cue());
    this.untime();
    this.play();
  }

  /** Pauses, and moves by so many frames. */
  step(frames: number): void {
    this.pause();
    const point = this.showing();
    if (point) this.seek(frameOf(point, frames));
  }

  /** It is quickest, and sharpest, to a multiple of 2 s, where the key frames are. */
  seek(point: Point): void {
    if (this.paused && this.player.show(point)) this.settle();
    else this.start({ ...this.cue(), point, live: false });
  }

  /** Starts afresh. */
  start({ point, speed = Speed.FullSpeed, paused = false, live = !point }: Cue): void {
    this.sought = point && { take: point.take, atMs: Math.max(0, Math.round(point.atMs)) };
    [this.speed, this.paused, this.live] = [speed, paused, live && !paused && speed === Speed.FullSpeed];
    [this.last, this.fetching, this.timed] = [undefined, speed, !paused];
    this.player = new MediaSourcePlayer(this.video, () => this.live && !this.last?.length);
    this.player.setRate(2 ** -speed);
    this.player.retimed();
    if (paused) this.video.pause();
    else this.play();
    this.phone.start(this.player, { take: 0, atMs: 0, ...this.sought, speed, live: this.live, in: 0 });
  }

  /** Hears of each part that has gone to the player. */
  handed(header: Header): void {
    this.last = header;
    this.settle();
  }

  /** Hears what the links say of the feed. */
  heard(word: Feed): void {
    if (word.kind === Kind.Live) this.word = word;
  }

  private play(): void {
    this.video.play().catch((error) => error.name === "NotAllowedError" && this.pause()); // as in an iPhone's low power mode
  }

  private rest(): void {
    if (this.fetching === undefined) return;
    this.fetching = undefined;
    this.phone.rest();
  }

  private untime(): void {
    this.timed = false;
    this.player.setRate(2 ** -this.speed);
    this.settle();
  }

  private atEdge(): boolean {
    return this.last?.index === PARTS - 1;
  }

  /** Makes the phone do what the fan now wants, if it has just finished a segment. */
  private settle(): void {
    const { last, player, speed, paused } = this;
    if (!last || !this.atEdge() || player.ended) return;
    if (last.seq + 1 === last.length) return; // the phone is about to end the replay
    const aheadS = player.aheadS();
    if (paused && aheadS >= RESERVE_S) return this.rest();
    if (this.fetching !== undefined && (paused || (this.timed && !player.overslept()))) return;
    [this.fetching, this.timed] = [speed, !paused];
    player.retimed();
    const within = paused ? 0 : stretch(speed, Math.round(aheadS * SECOND));
    this.phone.goOn({ take: last.take, atMs: (last.seq + 1) * SEGMENT_MS, speed, live: false, in: within });
  }
}

/** The middle of a frame, so many after the one at a point. */
const frameOf = ({ take, atMs }: Point, frames: number): Point => ({
  take,
  atMs: (Math.floor(atMs / FRAME_MS) + frames + 0.5) * FRAME_MS,
});
