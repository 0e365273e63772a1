// Turns one viewing's segments into a playlist for hls.js.
//
// The playlist has one level and lists only segments that are already whole and checked. So hls.js has no bitrate
// to choose and nothing to fetch twice: a change of rung is only a change of init segment. A gap in the seqs, or a new
// take, is a discontinuity. Segments are named by their place in the viewing, since a new take may use a seq again.
import { type Ref, fullName } from "./segment";

/** How many segments are kept. More than a viewer ever holds ahead of the screen. */
const WINDOW = 12;

interface Listed {
  ref: Ref;
  bytes: Uint8Array<ArrayBuffer>;
  /** Counts the viewing's segments, from 0. */
  index: number;
  /** Counts the discontinuities so far. */
  jumps: number;
}

/** The URL of a segment's init segment, relative to the playlist. */
export const initURL = (ref: Ref) => `init/${ref.rung}/${encodeURIComponent(fullName(ref))}`;

export class Reel {
  private listed: Listed[] = [];
  private ended = false;
  /** The index of the first segment that no playlist has shown. */
  private shown = 0;
  private wake = () => {};

  add(ref: Ref, bytes: Uint8Array<ArrayBuffer>, isLast: boolean): void {
    const previous = this.listed.at(-1);
    const index = previous ? previous.index + 1 : 0;
    const follows = !previous || (ref.take === previous.ref.take && ref.seq === previous.ref.seq + 1);
    const jumps = (previous?.jumps ?? 0) + Number(!follows);
    this.listed = [...this.listed, { ref, bytes, index, jumps }].slice(-WINDOW);
    this.ended = isLast;
    this.wake();
  }

  segment(index: number): Uint8Array<ArrayBuffer> | undefined {
    return this.listed.find((s) => s.index === index)?.bytes;
  }

  /** Waits for a segment that no playlist has shown, as a server that blocks reloads does. */
  async playlist(): Promise<string> {
    if ((this.listed.at(-1)?.index ?? -1) < this.shown) await new Promise<void>((wake) => (this.wake = wake));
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
    if (this.ended) lines.push("#EXT-X-ENDLIST");
    return lines.join("\n");
  }
}
