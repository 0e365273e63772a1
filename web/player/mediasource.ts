// Plays one viewing in a video element, by appending its parts to Media Source.
//
// The viewing has a timeline of its own, from 0 and with no gap: each part follows the last, whatever its take and seq.
// The phone says when each part is to play, and this keeps the element to that by its speed. After a seek the timeline
// starts at the key frame before the point, and the element is sent to the point.
import { concatBytes } from "@noble/hashes/utils.js";
import { firstPictureMs } from "./boxes";
import { now, slept } from "./clock";
import { type Bytes, type Chunk, type Player, follows } from "./feeder";
import { SEGMENT_TIME } from "./generated";
import { partTimeOf, positionOf } from "./media";
import { MILLISECOND, SECOND } from "./plan";
import { Schedule, correction } from "./schedule";

const lengthOf = ({ header }: Chunk) => partTimeOf(header.cadence);
const total = (times: number[]) => times.reduce((sum, time) => sum + time, 0);

/** How much a decoder needs to have beyond a picture, to show it. */
const DECODER_S = 0.4;
/** An element that is so late jumps, and so does one that is so far ahead of other angles. */
const LOST_S = 2;
const EARLY_S = 0.5;
/** It is not hurried to within twice SPARE_S of running dry. */
const SPARE_S = 0.05;
const CALM_S = 2;
/** Chromium doubles its sound buffer at each underrun, and so each later freeze, unless a seek comes between. */
const NUDGE_S = 0.002;
/** Sound may begin up to 21 ms after the picture. Browsers start across that, and WebKit may never end a seek across it. */
const START_GAP_S = 0.05;
const KEPT_S = 10;

/** A picture of a take, by its media time. */
export interface Point {
  take: number;
  atMs: number;
}

/** From `fromS` on, the timeline is a take's media time from a point on. */
interface Run extends Point {
  fromS: number;
}

/** An iPhone has only ManagedMediaSource. */
const sourceType = () =>
  globalThis.MediaSource ?? (globalThis as { ManagedMediaSource?: typeof MediaSource }).ManagedMediaSource;

export const hasMediaSource = () => sourceType() !== undefined;

/** Reads the codecs from an init segment, which unlike a link's word for them is signed. Origins take only H.264 and AAC. */
export function mimeType(init: Bytes): string {
  const text = Array.from(init, (byte) => String.fromCharCode(byte)).join("");
  const profile = text.indexOf("avcC") + "avcC".length + 1;
  const hex = Array.from(init.subarray(profile, profile + 3), (byte) => byte.toString(16).padStart(2, "0")).join("");
  if (!hasPicture(text)) return 'audio/mp4; codecs="mp4a.40.2"';
  return `video/mp4; codecs="avc1.${hex}${hasSound(text) ? ",mp4a.40.2" : ""}"`;
}

const hasSound = (initOrType: string) => initOrType.includes("mp4a");
const hasPicture = (initOrType: string) => /avcC|avc1\./.test(initOrType);

export class MediaSourcePlayer implements Player {
  private source!: MediaSource;
  private buffer?: SourceBuffer;
  private type = "";
  private waiting: Chunk[] = [];
  /** The chunk that was appended last, and where it ends on the timeline. */
  private last?: Chunk;
  private endS = 0;
  /** Where the last chunks that were only to be decoded end. */
  private shownS = 0;
  private runs: Run[] = [];
  private rate = 1;
  private factor = 1;
  private nextLook = 0;
  /** How many underruns have come lately, and in all, and from when on the timeline those are forgotten. */
  private underruns = { lately: 0, all: 0, untilS: 0 };
  private schedule = new Schedule();
  /** The chunks that the phone timed for some other speed, or before a pause, are those that it had given by `timedFrom`. */
  private given = 0;
  private timedFrom = 0;
  private sleptWhenTimed = slept();
  ended = false;
  private readonly listening = new AbortController();

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly keepsUp = () => true,
    /** The picture to show in place of the one that is due, to keep in step with other elements. */
    private readonly target: () => Point | undefined = () => undefined,
  ) {
    const { signal } = this.listening;
    video.addEventListener("waiting", () => this.underrun(), { signal });
    for (const type of ["timeupdate", "playing"]) video.addEventListener(type, () => this.pace(), { signal });
    video.disableRemotePlayback = true; // or a ManagedMediaSource never opens
    this.open();
  }

  add(chunk: Chunk): void {
    this.waiting.push(chunk);
    this.given++;
    this.append();
  }

  end(): void {
    this.ended = true;
    this.append();
  }

  close(): void {
    this.listening.abort();
  }

  /** Sets the speed. The phone's times are then ignored until `retimed`. */
  setRate(rate: number): void {
    this.video.defaultPlaybackRate = this.rate = rate;
    this.playAt(1);
    [this.timedFrom, this.schedule] = [Infinity, new Schedule()];
  }

  /** Says that the chunks from now on are timed for the present speed. */
  retimed(): void {
    [this.timedFrom, this.sleptWhenTimed, this.schedule] = [this.given, slept(), new Schedule()];
  }

  /** A sleep makes all that is in hand overdue, though nobody has seen it. Only a viewing that keeps up with a camera may skip that. */
  overslept(): boolean {
    return slept() !== this.sleptWhenTimed && !this.keepsUp();
  }

  /** Undefined until there is a picture to show. */
  showing(): Point | undefined {
    return this.pointAt(this.video.currentTime);
  }

  /** The picture that the phone means to be shown now, unless it has run dry. */
  due(): Point | undefined {
    const dueS = this.dueS() ?? Infinity;
    return dueS < this.endS ? this.pointAt(dueS) : undefined;
  }

  /** How much media time it has in hand. */
  aheadS(): number {
    const pastS = this.buffer ? this.video.currentTime : total(this.waiting.map(({ skip }) => skip)) / SECOND;
    return this.endS + total(this.waiting.map(lengthOf)) / SECOND - pastS;
  }

  /** Goes to a point, if that is in the buffer. A decoder needs some of what follows too. */
  show(point: Point): boolean {
    const timeS = this.timeOf(point);
    if (timeS === undefined || !this.holds(timeS) || timeS >= this.endS - (this.ended ? 0 : DECODER_S)) return false;
    this.video.currentTime = timeS;
    return true;
  }

  private pointAt(timeS: number): Point | undefined {
    const run = this.runs.filter(({ fromS }, i) => i === 0 || fromS <= timeS).at(-1);
    return run && { take: run.take, atMs: run.atMs + 1000 * (timeS - run.fromS) };
  }

  /** Where the timeline has a point, if it does. */
  private timeOf(point?: Point): number | undefined {
    for (const [i, { take, atMs, fromS }] of this.runs.entries()) {
      const timeS = take === point?.take ? fromS + (point.atMs - atMs) / 1000 : -1;
      if (timeS >= fromS && timeS < (this.runs[i + 1]?.fromS ?? this.endS)) return timeS;
    }
  }

  private holds(timeS: number): boolean {
    return this.video.buffered.length > 0 && timeS >= this.video.buffered.start(0);
  }

  private open(): void {
    [this.source, this.buffer, this.last, this.endS, this.runs] = [new (sourceType()!)(), undefined, undefined, 0, []];
    [this.schedule, this.shownS] = [new Schedule(), 0];
    const url = (this.video.src = URL.createObjectURL(this.source));
    this.source.addEventListener("sourceopen", () => this.append(), { signal: this.listening.signal });
    this.listening.signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  }

  /** Does the next piece of work, of which a SourceBuffer takes one at a time. */
  private append(): void {
    if (this.source.readyState !== "open" || this.buffer?.updating || this.video.error) return;
    const lead = this.last && this.waiting[0]?.header.index !== 0 ? 0 : this.lead();
    const [chunk] = this.waiting;
    if (!chunk || lead < 0) return this.rest();
    const sameInit = chunk.init === this.last?.init;
    const type = sameInit ? this.type : mimeType(chunk.init);
    if (this.buffer && [hasSound, hasPicture].some((has) => has(type) !== has(this.type))) return this.reopen();
    if (!this.buffer) {
      this.buffer = this.source.addSourceBuffer(type);
      this.buffer.addEventListener("updateend", () => this.append(), { signal: this.listening.signal });
    } else if (type !== this.type) {
      this.buffer.changeType?.(type); // WebKitGTK has none, and needs none for another level of H.264
    }
    const atMs =
      positionOf(chunk.header.seq, chunk.header.index, chunk.header.cadence) * (lengthOf(chunk) / MILLISECOND);
    // A key frame may be a little early. Before time 0 it would be dropped, and so would every picture up to the next.
    const early = !this.last && (firstPictureMs(chunk.init, chunk.bytes) ?? atMs) < atMs;
    if (lead > 0 || early) this.startAfter(lead / SECOND);
    if (!this.last || lead > 0 || !follows(this.last.header, chunk.header)) {
      this.buffer.timestampOffset = this.endS - atMs / 1000;
      this.runs = [...this.runs.slice(-KEPT_S), { fromS: this.endS, take: chunk.header.take, atMs }];
    }
    const bytes = sameInit ? [] : [chunk.init];
    do bytes.push(this.take().bytes);
    while (this.waiting[0]?.header.index > 0); // each append takes a millisecond, and a tap may bring forty parts
    this.type = type;
    this.buffer.appendBuffer(concatBytes(...bytes));
  }

  /** Puts the first waiting chunk on the timeline. */
  private take(): Chunk {
    const chunk = this.waiting[0];
    const detail = [chunk.captions, this.buffer!.timestampOffset + chunk.header.seq * (SEGMENT_TIME / SECOND)];
    if (chunk.captions) this.video.dispatchEvent(new CustomEvent("kestrelcaptions", { detail })); // for captions.ts
    const { plays, partTime, skip } = chunk;
    const [fromS, toS] = [skip, lengthOf(chunk)].map((time) => this.endS + time / SECOND);
    if (skip > 0) this.shownS = fromS;
    if (fromS < toS && this.given - this.waiting.length >= this.timedFrom)
      this.schedule.add({ plays, until: plays + partTime * (1 - skip / lengthOf(chunk)), fromS, toS });
    [this.last, this.endS] = [this.waiting.shift(), toS];
    return chunk;
  }

  /** How much a seek skips of the waiting chunks, or -1 until one has come that is to be shown. */
  private lead(): number {
    const shown = this.waiting.findIndex((chunk) => chunk.skip < lengthOf(chunk));
    if (shown > 0 && !follows(this.waiting[shown - 1].header, this.waiting[shown].header)) {
      this.waiting.splice(0, shown); // the phone has given up that point
      return 0;
    }
    return shown < 0 ? -1 : shown * lengthOf(this.waiting[shown]) + this.waiting[shown].skip;
  }

  /** Leaves a gap before what is only to be decoded. Otherwise an element would run into that, or show it before it heeds a seek. */
  private startAfter(leadS: number): void {
    this.endS += (2 * SEGMENT_TIME) / SECOND;
    if (this.last) return;
    this.source.setLiveSeekableRange(0, this.endS + leadS);
    this.video.currentTime = this.endS + leadS;
  }

  /** A source's tracks are fixed, so a take that has gained or lost its sound or its picture needs a new one. */
  private reopen(): void {
    const { paused } = this.video;
    this.open();
    if (paused) this.video.pause();
    else this.video.play().catch(() => {}); // the element then shows that it is paused
  }

  private rest(): void {
    const { buffered, currentTime } = this.video;
    if (this.ended && this.buffer) return this.source.endOfStream();
    if (buffered.length > 0 && buffered.start(0) < currentTime - 2 * KEPT_S)
      this.buffer?.remove(0, currentTime - KEPT_S);
    this.pace();
  }

  /** A browser and its loudspeaker may need more in hand than the delay leaves. So each underrun has it keep more, and for twice as long. */
  private underrun(): void {
    const { video } = this;
    if (video.seeking || video.paused || video.currentTime === 0) return;
    const all = this.underruns.all + 1;
    this.underruns = { lately: this.recentUnderruns() + 1, all, untilS: video.currentTime + CALM_S * 2 ** all };
    video.currentTime += NUDGE_S;
  }

  private recentUnderruns(): number {
    return this.video.currentTime < this.underruns.untilS ? this.underruns.lately : 0;
  }

  private dueS(): number | undefined {
    return this.overslept() ? undefined : this.schedule.dueS(now(), this.rate);
  }

  private pace(): void {
    const { video, last } = this;
    const targetS = this.timeOf(this.target());
    const dueS = targetS ?? this.dueS();
    if (!last || video.paused || this.waiting.length > 0 || dueS === undefined) return;
    const lateS = (dueS - video.currentTime) / this.rate;
    const hidden = video.currentTime + SPARE_S < this.shownS && this.shownS <= dueS;
    const jumps = hidden || lateS > LOST_S || (lateS < -EARLY_S && targetS && this.holds(dueS));
    if (jumps && !video.seeking) return void (video.currentTime = dueS);
    if (video.readyState < video.HAVE_FUTURE_DATA) return this.crossGap();
    const needsS = Math.min((2 + this.recentUnderruns()) * SPARE_S, DECODER_S);
    const spareS = this.endS - video.currentTime - needsS - lengthOf(last) / SECOND;
    const factor = correction(Math.min(lateS, Math.max(spareS, 0)), this.factor, this.keepsUp());
    if (factor !== this.factor) this.playAt(factor);
    if (factor === 1) return;
    video.cancelVideoFrameCallback?.(this.nextLook);
    this.nextLook = video.requestVideoFrameCallback?.(() => this.listening.signal.aborted || this.pace());
  }

  /** WebKitGTK unmutes an element whose rate changes, and pauses it too, since sound needs a tap. */
  private playAt(factor: number): void {
    const { muted, paused } = this.video;
    this.video.playbackRate = this.rate * (this.factor = factor);
    this.video.muted = muted;
    if (!paused && this.video.paused) this.video.play().catch(() => {}); // the element then shows that it is paused
  }

  /** A part in which the camera dropped is short, and a browser may have evicted what it pleased. */
  private crossGap(): void {
    const { buffered, currentTime } = this.video;
    for (let i = 0; i < buffered.length; i++) {
      if (buffered.start(i) > Math.max(currentTime, START_GAP_S))
        return void (this.video.currentTime = Math.max(buffered.start(i), this.shownS));
      if (buffered.end(i) > currentTime + DECODER_S) return;
    }
  }
}
