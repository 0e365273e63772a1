// One feed in a video element, with its pause, speed, steps and seeks.
//
// The phone knows only taps that start at a point and have a speed. Starting afresh costs a round trip, and a low rung
// until the next key frame. So a pause or a change of speed keeps what the element has, and the phone is stopped or tapped
// again only where that ends with a segment. The picture then goes on with no break, at the granted rung.
import { now } from "./clock";
import { type SeqDate, filmedAt, isBeforeLast, mediaTimeAt } from "./dates";
import { Kind, LEAST_LIVE_DELAY, MAX_SEQ, MOST_BUFFER, MOST_RAISE, SEGMENT_TIME, Speed } from "./generated";
import type { Player } from "./feeder";
import { type Header, endsSegment } from "./header";
import { partTimeOf } from "./media";
import { MediaSourcePlayer, type Point } from "./mediasource";
import type { Feed } from "./phone/feed";
import type { Cue as PhoneCue } from "./phone/seek";
import { type Duration, MILLISECOND, SECOND, stretch } from "./plan";

export type { Point };

export const SEGMENT_MS = SEGMENT_TIME / MILLISECOND;
/** A paused viewing fetches until it has this much ahead, for its steps and for when it goes on. */
const RESERVE_S = 1;
/** A smaller jump than this is not worth a word, nor a new start. */
const NOTABLE_MS = 500;
/** The time that a tap may take. */
const START_MS = 500;
/** Far more takes than can lie between the screen and the phone. */
const KEPT_WORDS = 32;

/** Where to start, and how. With no point, it is where a tap starts. */
export interface Cue {
  point?: Point;
  speed?: Speed;
  paused?: boolean;
  /** Whether to keep up with the camera from the point on. */
  live?: boolean;
  /** The delay for which a live point is right. Any other feed starts as at a tap, and so does every feed at 0. Only `Playback.cue` gives one. */
  delayMs?: number;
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
  frameRate = 30;
  /** Whether it is meant to keep up with its camera, if it has one. `behindMs` tells whether it does. */
  live = true;
  /** Of the last part that has gone to the element since it started. */
  last?: Header;
  /** For angles.ts: the picture to show in place of the one that is due. */
  target?: () => Point | undefined;

  private player!: MediaSourcePlayer;
  private sought?: Point;
  /** The speed that the phone is fetching for, or undefined while it rests. */
  private fetching?: Speed;
  /** Whether the phone's times are those at which the element plays. */
  private timed = true;
  /** What the links last said of each take, and under 0 of any. A paused picture may be of one that the phone has left. */
  private readonly words = new Map<number, Feed>();
  private delayMs = 0;
  private cuedForMs?: number;
  /** The picture from which `skippedMs` counts, and when it was on the screen. */
  private seen?: { point: Point; whenMs: number };

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly phone: Fetcher,
  ) {}

  /** What is on the screen, or is about to be. */
  showing(): Point | undefined {
    return this.player.showing() ?? this.sought;
  }

  /** For angles.ts: the picture that is due now, unless the phone has run dry or has not timed it. */
  due(): Point | undefined {
    return this.player.due();
  }

  /** For angles.ts: something that is new at each start. */
  get started(): object {
    return this.player;
  }

  /**
   * The cue that goes on from there. A seek loses the time that it takes, and quick changes of camera would add those up. So a live one leaves out what
   * is too much. Very near the camera any loss is, and a tap lands by itself.
   */
  cue(): Cue {
    const [point, behindMs, { delayMs }] = [this.showing(), this.behindMs(), this];
    const cue = { point, speed: this.speed, paused: this.paused, live: this.followsCamera() };
    if (!cue.live || !point) return cue;
    if (behindMs === undefined || delayMs < LEAST_LIVE_DELAY / MILLISECOND) return { ...cue, delayMs: 0 };
    return { ...cue, point: { ...point, atMs: point.atMs + Math.max(0, behindMs - delayMs - NOTABLE_MS) }, delayMs };
  }

  /** How long ago the picture on the screen reached an origin. It is undefined for a replay, and until that is known. */
  behindMs(): number | undefined {
    const [point, window] = [this.showing(), this.window()];
    return point && point.take === window?.take ? window.toMs - point.atMs : undefined;
  }

  /** The furthest behind that counts as live: as far as a phone falls back after a stall. */
  liveWithinMs(): number {
    return this.delayMs + MOST_RAISE / MILLISECOND + START_MS;
  }

  /** Skips to the feed's delay behind the camera, unless it is about there. */
  catchUp(): void {
    const [point, lateMs] = [this.showing(), (this.behindMs() ?? 0) - this.delayMs];
    if (point && lateMs > NOTABLE_MS) this.start({ point: { ...point, atMs: point.atMs + lateMs }, live: true });
  }

  /**
   * How much has been left out unasked since the last call, as when a paused instant has left the origins' window. It is
   * Infinity if the viewing has had to go on in another take.
   */
  skippedMs(): number {
    const [seen, point] = [this.seen, this.showing()];
    this.see(point);
    if (!seen || !point) return 0;
    const playedMs = this.paused ? 0 : nowMs() - seen.whenMs;
    const skippedMs = point.take === seen.point.take ? point.atMs - seen.point.atMs - playedMs : Infinity;
    return skippedMs > NOTABLE_MS ? skippedMs : 0;
  }

  /** How far a live picture has gone back since `skippedMs` was last called, as when its camera has yet to deliver the cue's instant. */
  earlierMs(): number {
    const [from, to] = [this.seen?.point, this.showing()];
    const backMs = this.live && from && from.take === to?.take ? from.atMs - to.atMs : 0;
    return backMs > SEGMENT_MS ? backMs : 0; // an element starts at the key frame before its cue
  }

  /** The media times of a camera that can be sought. The origins are about to drop the oldest segment, so that is left out. */
  window(): { take: number; fromMs: number; toMs: number; heardMs: number } | undefined {
    const word = this.words.get(this.showing()?.take ?? 0) ?? this.words.get(0);
    if (!word) return undefined;
    const { take, oldest, end, endAt, cadence } = word;
    const sinceMs = Math.max(0, (now() - endAt) / MILLISECOND);
    const fromMs = (oldest + 1 + Math.floor(sinceMs / SEGMENT_MS)) * SEGMENT_MS;
    const heardMs = end * (partTimeOf(cadence) / MILLISECOND); // from there on, toMs goes by the clock
    return { take, fromMs, toMs: heardMs + sinceMs, heardMs };
  }

  pause(): void {
    if (this.paused) return;
    [this.paused, this.live] = [true, false];
    this.video.pause();
    if (!this.last && !this.sought) this.rest(); // it has no picture to stop at
    this.untime();
    const point = this.player.showing();
    if (point) this.player.show(frameOf(point, 0, this.frameRate)); // an element's clock and its picture may stop a frame apart
  }

  resume(speed = this.speed): void {
    if (!this.paused && speed === this.speed) return;
    [this.paused, this.live, this.speed] = [false, false, speed];
    // The rest of a segment that is coming for a slower speed may be too late.
    if (!this.atEdge() && !this.player.ended && speed < (this.fetching ?? Infinity)) return this.start(this.cue());
    this.untime();
    this.play();
  }

  /** Leaves a pause as it is. */
  setSpeed(speed: Speed): void {
    if (this.paused) this.speed = speed;
    else this.resume(speed);
  }

  /** Pauses, and moves by so many frames. */
  step(frames: number): void {
    this.pause();
    const point = this.showing();
    if (point) this.seek(frameOf(point, frames, this.frameRate));
  }

  /** It is quickest, and sharpest, to a multiple of 2 s, where the key frames are. */
  seek(point: Point): void {
    this.see(point);
    if (this.paused && this.player.show(point)) this.settle();
    else this.start({ ...this.cue(), point, live: false });
  }

  /** Starts afresh. */
  start({ point, speed = Speed.FullSpeed, paused = false, live = !point, delayMs }: Cue): void {
    this.sought = point && { take: point.take, atMs: Math.max(0, Math.round(point.atMs)) };
    [this.speed, this.paused, this.live] = [speed, paused, live && !paused && speed === Speed.FullSpeed];
    this.cuedForMs = delayMs;
    this.see(this.sought);
    [this.last, this.fetching, this.timed] = [undefined, speed, !paused];
    this.player = new MediaSourcePlayer(
      this.video,
      () => this.followsCamera(),
      () => this.target?.(),
    );
    this.player.setRate(2 ** -speed);
    this.player.retimed();
    if (paused) this.video.pause();
    else this.play();
    this.phone.start(this.player, {
      take: 0,
      atMs: 0,
      ...(this.live && delayMs === 0 ? {} : this.sought),
      speed,
      live: this.live,
      in: 0,
    });
  }

  /** Hears of each part that has gone to the player. */
  handed(header: Header): void {
    this.last = header;
    this.settle();
  }

  /** Hears what the links say of the feed, and of its delay. */
  heard(word: Feed, liveDelay: Duration): void {
    if (word.kind === Kind.Live) this.words.set(0, word).set(word.take, word);
    for (const take of this.words.keys())
      if (this.words.size > KEPT_WORDS && take && take !== this.showing()?.take) this.words.delete(take);
    if (liveDelay > 0) this.delayMs = Math.min(liveDelay, MOST_BUFFER) / MILLISECOND;
    if (this.live && word.kind === Kind.Live && this.cuedForMs && this.cuedForMs !== this.delayMs) this.start({});
    if (this.player.ended) this.settle(); // a replay may end in the middle of a segment
  }

  /** A tap on a replay is `live` too. Only its parts show that it has no camera. */
  private followsCamera(): boolean {
    return this.live && !this.last?.length;
  }

  private see(point: Point | undefined): void {
    this.seen = point && { point, whenMs: nowMs() };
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
    return this.last !== undefined && endsSegment(this.last);
  }

  /** Makes the phone do what the fan now wants, if it has just finished a segment. */
  private settle(): void {
    const { last, player, speed, paused } = this;
    if (!last || !(this.atEdge() || player.ended)) return;
    if (paused && (player.ended || last.seq + 1 === last.length)) return; // the phone ends the replay
    const aheadS = player.aheadS();
    if (paused && aheadS >= RESERVE_S) return this.rest();
    if (this.fetching !== undefined && (paused || (this.timed && !player.overslept()))) return;
    [this.fetching, this.timed] = [speed, !paused];
    player.retimed();
    const within = paused ? 0 : stretch(speed, Math.round(aheadS * SECOND));
    this.phone.goOn({ take: last.take, atMs: (last.seq + 1) * SEGMENT_MS, speed, live: false, in: within });
  }
}

const nowMs = () => now() / MILLISECOND;

/** The middle of a frame, so many after the one at a point. */
const frameOf = ({ take, atMs }: Point, frames: number, rate: number): Point => ({
  take,
  atMs: (Math.floor(atMs / (1000 / rate)) + frames + 0.5) * (1000 / rate),
});
