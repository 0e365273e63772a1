// Plays one viewing in a video element, by appending its parts to Media Source.
//
// The viewing has a timeline of its own, from 0 and with no gap: each part follows the last, whatever its take and seq.
// The phone says when each part is to play, and this keeps the element to that by its speed.
import { concatBytes } from "@noble/hashes/utils.js";
import { type Bytes, type Chunk, type Player, follows } from "./feeder";
import { LEAST_PART_TIME, PART_TIME } from "./generated";
import { positionOf } from "./media";
import { MILLISECOND, SECOND } from "./plan";

const PART_S = PART_TIME / SECOND;
/** The element plays faster from when it is LATE_S behind the phone until it is within NEAR_S. At LOST_S it jumps. */
const NEAR_S = 0.1;
const LATE_S = 0.15;
const LOST_S = 2;
/** Chromium doubles its sound buffer at each underrun, and so each later freeze, unless a seek comes between. */
const NUDGE_S = 0.002;
const KEPT_S = 10;

/** An iPhone has only ManagedMediaSource. */
const sourceType = () =>
  globalThis.MediaSource ?? (globalThis as { ManagedMediaSource?: typeof MediaSource }).ManagedMediaSource;

export const hasMediaSource = () => sourceType() !== undefined;

/** Reads the codecs from an init segment, which unlike a link's word for them is signed. Origins take only H.264 and AAC. */
export function mimeType(init: Bytes): string {
  const text = Array.from(init, (byte) => String.fromCharCode(byte)).join("");
  const profile = text.indexOf("avcC") + "avcC".length + 1;
  const hex = Array.from(init.subarray(profile, profile + 3), (byte) => byte.toString(16).padStart(2, "0")).join("");
  return `video/mp4; codecs="avc1.${hex}${hasSound(text) ? ",mp4a.40.2" : ""}"`;
}

const hasSound = (initOrType: string) => initOrType.includes("mp4a");

export class MediaSourcePlayer implements Player {
  private source!: MediaSource;
  private buffer?: SourceBuffer;
  private type = "";
  private waiting: Chunk[] = [];
  /** The chunk that was appended last, and where it ends on the timeline. */
  private last?: Chunk;
  private endS = 0;
  private ended = false;
  private readonly listening = new AbortController();

  constructor(private readonly video: HTMLVideoElement) {
    const { signal } = this.listening;
    video.addEventListener("waiting", () => this.underrun(), { signal });
    video.addEventListener("timeupdate", () => this.pace(), { signal });
    video.disableRemotePlayback = true; // or a ManagedMediaSource never opens
    this.open();
  }

  add(chunk: Chunk): void {
    this.waiting.push(chunk);
    this.append();
  }

  end(): void {
    this.ended = true;
    this.append();
  }

  close(): void {
    this.listening.abort();
  }

  private open(): void {
    [this.source, this.buffer, this.last, this.endS] = [new (sourceType()!)(), undefined, undefined, 0];
    const url = (this.video.src = URL.createObjectURL(this.source));
    this.source.addEventListener("sourceopen", () => this.append(), { signal: this.listening.signal });
    this.listening.signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  }

  /** Does the next piece of work, of which a SourceBuffer takes one at a time. */
  private append(): void {
    if (this.source.readyState !== "open" || this.buffer?.updating || this.video.error) return;
    const [chunk] = this.waiting;
    if (!chunk) return this.rest();
    const sameInit = chunk.init === this.last?.init;
    const type = sameInit ? this.type : mimeType(chunk.init);
    if (this.buffer && hasSound(type) !== hasSound(this.type)) return this.reopen();
    if (!this.buffer) {
      this.buffer = this.source.addSourceBuffer(type);
      this.buffer.addEventListener("updateend", () => this.append(), { signal: this.listening.signal });
    } else if (type !== this.type) {
      this.buffer.changeType(type);
    }
    if (!this.last || !follows(this.last.header, chunk.header)) {
      this.buffer.timestampOffset = this.endS - positionOf(chunk.header.seq, chunk.header.index) * PART_S;
    }
    [this.last, this.type, this.endS] = [this.waiting.shift(), type, this.endS + PART_S];
    this.buffer.appendBuffer(sameInit ? chunk.bytes : concatBytes(chunk.init, chunk.bytes));
  }

  /** A source's tracks are fixed, so a take that has gained or lost its sound needs a new one. */
  private reopen(): void {
    this.open();
    this.video.play().catch(() => {}); // the element then shows that it is paused
  }

  private rest(): void {
    const { buffered, currentTime } = this.video;
    if (this.ended && this.buffer) return this.source.endOfStream();
    if (buffered.length > 0 && buffered.start(0) < currentTime - 2 * KEPT_S)
      this.buffer?.remove(0, currentTime - KEPT_S);
    this.pace();
  }

  private underrun(): void {
    if (!this.video.seeking && this.video.currentTime > 0) this.video.currentTime += NUDGE_S;
  }

  private pace(): void {
    const { video, last } = this;
    if (!last || video.paused || this.waiting.length > 0) return;
    const partsAhead = (last.plays + last.partTime - performance.now() * MILLISECOND) / last.partTime;
    const dueS = this.endS - Math.max(0, partsAhead) * PART_S;
    const lateS = dueS - video.currentTime;
    if (lateS > LOST_S && !video.seeking) video.currentTime = dueS;
    else if (video.readyState < video.HAVE_FUTURE_DATA) this.crossGap();
    else if (lateS > LATE_S && partsAhead > 0) video.playbackRate = PART_TIME / LEAST_PART_TIME;
    else if (lateS < NEAR_S) video.playbackRate = 1;
  }

  /** A part in which the camera dropped is short, and a browser may have evicted what it pleased. */
  private crossGap(): void {
    const { buffered, currentTime } = this.video;
    for (let i = 0; i < buffered.length; i++) {
      if (buffered.start(i) > currentTime) return void (this.video.currentTime = buffered.start(i));
      if (buffered.end(i) > currentTime + 2 * PART_S) return;
    }
  }
}
