// Turns one viewing's segments into a playlist for hls.js.
//
// The playlist has one level and lists only segments that are already whole and checked. So hls.js has no bitrate
// to choose and nothing to fetch twice: a change of rung is only a change of init segment. A gap in the seqs, or a new
// take, is a discontinuity. Segments are named by their place in the viewing, since a new take may use a seq again.
//
// hls.js would wait for ever on a missing init segment, so a segment is listed only once that is here too. One whose
// take no link has an init segment for is passed over as soon as a later take's is ready.
import type { Ref } from "./media";

type Bytes = Uint8Array<ArrayBuffer>;

/** How many segments are kept. More than a viewer ever holds ahead of the screen. */
const WINDOW = 12;

interface Listed {
  ref: Ref;
  bytes: Bytes;
  /** Counts the viewing's segments, from 0. */
  index: number;
  /** Counts the discontinuities so far. */
  jumps: number;
}

/** The URL of a segment's init segment, relative to the playlist. */
const initURL = (ref: Ref) => `init/${ref.rung}/${ref.take}`;

export class Playlist {
  private listed: Listed[] = [];
  /** Segments that wait for an init segment. */
  private pending: { ref: Ref; bytes: Bytes }[] = [];
  /** By URL. One that is being asked for has no bytes yet. */
  private readonly inits = new Map<string, Bytes | undefined>();
  private ended = false;
  /** The index of the first segment that no playlist has shown. */
  private shown = 0;
  private wake = () => {};

  /** `getInit` gives undefined if it has failed and it is time to try again. */
  constructor(private readonly getInit: (ref: Ref) => Promise<Bytes | undefined>) {}

  /** Says that a segment is on its way, so that its init segment is here first. */
  expect(ref: Ref): void {
    const url = initURL(ref);
    if (this.inits.has(url)) return;
    this.inits.set(url, undefined);
    void this.getInit(ref).then((init) => {
      if (init) this.inits.set(url, init);
      else this.inits.delete(url);
      this.release();
    });
  }

  add(ref: Ref, bytes: Bytes): void {
    this.pending = [...this.pending, { ref, bytes }].slice(-WINDOW);
    this.release();
  }

  /** Says whether the last segment has been added. */
  end(ended: boolean): void {
    this.ended = ended;
    this.wake();
  }

  /** Stops asking for init segments. */
  close(): void {
    this.pending = [];
  }

  init(url: string): Bytes | undefined {
    return this.inits.get(url);
  }

  private release(): void {
    const ready = ({ ref }: { ref: Ref }) => this.init(initURL(ref)) !== undefined;
    for (; this.pending.length > 0; this.pending.shift()) {
      const [first] = this.pending;
      if (ready(first)) this.list(first.ref, first.bytes);
      else if (!this.pending.some((later) => ready(later) && later.ref.take !== first.ref.take)) break;
    }
    for (const { ref } of this.pending) this.expect(ref);
    this.wake();
  }

  private list(ref: Ref, bytes: Bytes): void {
    const previous = this.listed.at(-1);
    const index = previous ? previous.index + 1 : 0;
    const follows = !previous || (ref.take === previous.ref.take && ref.seq === previous.ref.seq + 1);
    const jumps = (previous?.jumps ?? 0) + Number(!follows);
    this.listed = [...this.listed, { ref, bytes, index, jumps }].slice(-WINDOW);
  }

  segment(index: number): Bytes | undefined {
    return this.listed.find((s) => s.index === index)?.bytes;
  }

  /** Waits for a segment, or an end, that no playlist has shown, as a server that blocks reloads does. */
  async text(): Promise<string> {
    const over = () => this.ended && this.pending.length === 0 && this.listed.length > 0;
    while ((this.listed.at(-1)?.index ?? -1) < this.shown && !over()) {
      await new Promise<void>((wake) => (this.wake = wake));
    }
    this.shown = this.listed.at(-1)!.index + 1;
    const lines = [
      "#EXTM3U",
      "#EXT-X-VERSION:7",
      "#EXT-X-TARGETDURATION:2",
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES",
      `#EXT-X-MEDIA-SEQUENCE:${this.listed[0].index}`,
      `#EXT-X-DISCONTINUITY-SEQUENCE:${this.listed[0].jumps}`,
    ];
    this.listed.forEach((s, i) => {
      const previous = this.listed[i - 1];
      if (previous && previous.jumps !== s.jumps) lines.push("#EXT-X-DISCONTINUITY");
      if (!previous || initURL(previous.ref) !== initURL(s.ref)) lines.push(`#EXT-X-MAP:URI="${initURL(s.ref)}"`);
      lines.push("#EXTINF:2,", `segment/${s.index}`);
    });
    if (over()) lines.push("#EXT-X-ENDLIST");
    return lines.join("\n");
  }
}
