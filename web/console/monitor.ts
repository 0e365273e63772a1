// One camera's picture at the replay desk. It holds the lowest rung of the origins' whole window, so scrubbing asks for
// nothing. All times are in milliseconds, and an instant is Unix time.
import { during, filmedAt, isBeforeLast, mediaTimeAt } from "../player/dates";
import { PARTS } from "../player/generated";
import { indexOf, positionOf, seqOf } from "../player/media";
import { type Camera, Refusal, send } from "./api";
import { make, say } from "./dom";

const PART_MS = 200;
const SEGMENT_MS = PARTS * PART_MS;
/** How far behind its newest part a picture must play to be smooth, when parts are asked for as often as they are filmed. */
export const IN_HAND_MS = 3 * PART_MS;
/** A playing picture that is further than this from where it should be jumps. A nearer one changes its speed. */
const JUMP_MS = 500;
/** The origins are asked several times a second, so news of a camera that is this old says nothing of it now. */
const STALE_MS = 2000;
/** With no new part for this long, a live picture has used up what it had in hand. */
const RUN_OUT_MS = IN_HAND_MS + PART_MS;
/** A seek is left this long to end. One to the last pictures before a gap may never do so. */
const SEEK_MS = 1000;

export const windowOf = ({ dates = [], seqs, end }: Camera) =>
  during(dates, (seqs[0] ?? seqOf(end)) * SEGMENT_MS, end * PART_MS);

export class Monitor {
  readonly element = Object.assign(make("button", "monitor"), { type: "button" });
  private readonly video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  private readonly caption = make("span");
  private buffer?: SourceBuffer;
  /** The media time at which the element's timeline starts, and the position that is to be fetched next. */
  private readonly zeroMs: number;
  private next: number;
  private fetching = false;
  private heardAt = performance.now();
  private soughtAt = 0;
  /** Whether its encoder has been seen to send a part at a time, and not only whole segments. */
  private sendsParts = false;

  constructor(public camera: Camera) {
    const first = camera.seqs[0] ?? seqOf(camera.end);
    [this.zeroMs, this.next] = [first * SEGMENT_MS, positionOf(first)];
    this.element.append(this.video, this.caption);
    if (camera.init && "MediaSource" in globalThis) void this.open(camera.init);
  }

  get title(): string {
    return this.camera.title || this.camera.name;
  }

  get dated(): boolean {
    return this.window[1] !== 0;
  }

  /** Whether the page has lost touch with the origins. The camera may well be filming. */
  get unheard(): boolean {
    return performance.now() - this.heardAt > STALE_MS;
  }

  /** Why its newest picture is not of now, or "" if it is. */
  get outage(): string {
    if (this.unheard) return "out of this page's reach";
    return this.camera.on_air ? "" : "off the air";
  }

  /** How long ago its newest known part reached an origin. */
  private get silentMs(): number {
    return (this.camera.silent_ms ?? 0) + performance.now() - this.heardAt;
  }

  /** The venue's time by this camera. It runs on when no more pictures come, whether the camera or the controller has failed. */
  get now(): number {
    return this.window[1] + this.silentMs;
  }

  /** Whether its live picture has stopped for want of video. */
  get stopped(): boolean {
    const usualMs = this.sendsParts ? 0 : SEGMENT_MS;
    return performance.now() - this.heardAt > RUN_OUT_MS || this.silentMs > usualMs + RUN_OUT_MS;
  }

  /** Whether the browser has given up on its video. */
  get failed(): boolean {
    return this.video.error !== null;
  }

  /** The instants from which, and up to which, the origins can cut. */
  get window(): [oldest: number, newest: number] {
    return windowOf(this.camera);
  }

  close(): void {
    URL.revokeObjectURL(this.video.src);
    this.video.removeAttribute("src");
    this.video.load();
    this.element.remove();
  }

  private async open(init: string): Promise<void> {
    const source = new MediaSource();
    this.video.src = URL.createObjectURL(source);
    await once(source, "sourceopen");
    const buffer = source.addSourceBuffer(`video/mp4; codecs="${this.camera.codecs}"`);
    buffer.timestampOffset = -this.zeroMs / 1000;
    buffer.appendBuffer(Uint8Array.from(atob(init), (c) => c.charCodeAt(0)));
    await once(buffer, "updateend");
    this.buffer = buffer;
  }

  /** Takes in the origins' latest news of the camera, and fetches what is new. */
  async follow(camera: Camera): Promise<void> {
    [this.camera, this.heardAt] = [camera, performance.now()];
    this.sendsParts ||= indexOf(camera.end) > 0;
    if (!this.buffer || this.fetching) return;
    this.fetching = true;
    try {
      while (this.next < this.camera.end) await this.fetchNext(this.buffer);
    } catch {
      // The next answer may name another origin.
    }
    this.fetching = false;
  }

  private async fetchNext(buffer: SourceBuffer): Promise<void> {
    const { full_name, seqs, origin } = this.camera;
    const oldest = seqs[0] ?? 0;
    this.next = Math.max(this.next, positionOf(oldest));
    const [seq, index] = [seqOf(this.next), indexOf(this.next)];
    try {
      const response = await send("GET", `cameras/${full_name}/${seq}?part=${index}&origin=${origin}`);
      buffer.appendBuffer(new Uint8Array(await response.arrayBuffer()));
      this.next = positionOf(seq, Number(response.headers.get("Kestrel-Parts")));
      await once(buffer, "updateend");
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 404 && seq < seqOf(this.camera.end))) throw error;
      this.next = positionOf(seq + 1); // the origins never got this seq
    }
    const goneS = ((oldest - 1) * SEGMENT_MS - this.zeroMs) / 1000;
    if (index === 0 && goneS > 0) {
      buffer.remove(0, goneS);
      await once(buffer, "updateend");
    }
  }

  /** Whether the camera has only just come, so that this media time may be of another instant than its date says. */
  private isUnsure(mediaMs: number): boolean {
    const { dates, end, final_at } = this.camera;
    return Boolean(dates && final_at && end <= positionOf(final_at) && !isBeforeLast(dates, mediaMs));
  }

  private isDoubted(mediaMs: number): boolean {
    const position = mediaMs / PART_MS;
    return Boolean(this.camera.doubts?.stretches?.some(({ from, to }) => from <= position && position < to));
  }

  /** Shows the picture of an instant, or the nearest that it has. An undated camera can only show its newest. */
  show(instant: number, playing: boolean): void {
    const { video } = this;
    const { buffered } = video;
    const heldMs = buffered.length > 0 ? buffered.end(buffered.length - 1) * 1000 : 0;
    const wantedMs = this.dated ? mediaTimeAt(this.camera.dates!, instant) - this.zeroMs : heldMs - IN_HAND_MS;
    const atMs = nearestIn(buffered, wantedMs);
    // Its last picture could pass for live, so that is shown only to an operator who has stopped on it.
    const ranOut = Boolean(this.outage) && (playing || !this.dated) && wantedMs > heldMs - IN_HAND_MS - SEGMENT_MS;
    const wasOff = this.dated && Math.abs(filmedAt(this.camera.dates!, wantedMs + this.zeroMs) - instant) >= JUMP_MS;
    const missing = ranOut || wasOff || !(Math.abs(atMs - wantedMs) < JUMP_MS);
    const undated = this.dated && filmedAt(this.camera.dates!, atMs + this.zeroMs) === 0;
    const unsure = this.dated && !undated && this.isUnsure(wantedMs + this.zeroMs);
    const aside = !this.dated ? " · live only" : this.isDoubted(atMs + this.zeroMs) ? " · may be out of step" : "";
    const note = unsure ? " · not yet dated" : missing || undated ? " · no picture" : aside;
    say(
      this.caption,
      this.title + (this.outage ? ` · ${this.outage}` : note),
      this.outage || missing || unsure || undated ? "bad" : "",
    );
    video.style.visibility = ranOut || unsure || undated ? "hidden" : "";
    if (!video.seeking) this.soughtAt = performance.now();
    if (buffered.length === 0 || (video.seeking && performance.now() - this.soughtAt < SEEK_MS)) return;
    const lateMs = atMs - video.currentTime * 1000;
    const moving = !missing && (playing || !this.dated);
    if (Math.abs(lateMs) > (moving ? JUMP_MS : 1))
      [video.currentTime, this.soughtAt] = [atMs / 1000, performance.now()];
    video.playbackRate = Math.abs(lateMs) < 30 ? 1 : 1 + Math.sign(lateMs) / 5;
    if (!moving) video.pause();
    else if (video.paused) video.play().catch(() => {}); // a pause came first
  }
}

const once = (target: EventTarget, type: string) =>
  new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));

/** A camera that drops leaves a gap, and a browser shows nothing at the very end of what it holds. */
function nearestIn(ranges: TimeRanges, ms: number): number {
  let nearest = NaN;
  for (let i = 0; i < ranges.length; i++) {
    const within = Math.max(ranges.start(i) * 1000, Math.min(ms, ranges.end(i) * 1000 - PART_MS / 2));
    if (!(Math.abs(nearest - ms) < Math.abs(within - ms))) nearest = within;
  }
  return nearest;
}
