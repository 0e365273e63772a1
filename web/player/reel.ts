// Turns one viewing's segments into a playlist for hls.js.
//
// The playlist has one level and lists only segments that are already whole and checked. So hls.js has no bitrate
// to choose and nothing to fetch twice: a change of rung is only a change of init segment.
import type { Rung } from "./plan";

/** How many segments are kept. More than a viewer ever holds ahead of the screen. */
const WINDOW = 12;

export interface Take {
  seq: number;
  rung: Rung;
  bytes: Uint8Array<ArrayBuffer>;
}

interface Listed extends Take {
  /** Counts the viewing's segments, from 0. */
  index: number;
  /** Counts the jumps in seq so far. */
  jumps: number;
}

export class Reel {
  private takes: Listed[] = [];
  private ended = false;
  /** The index of the first segment that no playlist has shown. */
  private shown = 0;
  private wake = () => {};

  constructor(readonly feed: string) {}

  add(take: Take, isLast: boolean): void {
    const previous = this.takes.at(-1);
    const index = previous ? previous.index + 1 : 0;
    const jumps = previous ? previous.jumps + Number(take.seq !== previous.seq + 1) : 0;
    this.takes = [...this.takes, { ...take, index, jumps }].slice(-WINDOW);
    this.ended = isLast;
    this.wake();
  }

  segment(seq: number): Uint8Array<ArrayBuffer> | undefined {
    return this.takes.find((take) => take.seq === seq)?.bytes;
  }

  /** Waits for a segment that no playlist has shown, as a server that blocks reloads does. */
  async playlist(): Promise<string> {
    if ((this.takes.at(-1)?.index ?? -1) < this.shown) await new Promise<void>((wake) => (this.wake = wake));
    this.shown = this.takes.at(-1)!.index + 1;
    const lines = [
      "#EXTM3U",
      "#EXT-X-VERSION:7",
      "#EXT-X-TARGETDURATION:2",
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES",
      `#EXT-X-MEDIA-SEQUENCE:${this.takes[0].index}`,
      `#EXT-X-DISCONTINUITY-SEQUENCE:${this.takes[0].jumps}`,
    ];
    this.takes.forEach((take, i) => {
      const previous = this.takes[i - 1];
      if (previous && previous.jumps !== take.jumps) lines.push("#EXT-X-DISCONTINUITY");
      if (previous?.rung !== take.rung) lines.push(`#EXT-X-MAP:URI="init/${take.rung}"`);
      lines.push("#EXTINF:2,", `segment/${take.seq}`);
    });
    if (this.ended) lines.push("#EXT-X-ENDLIST");
    return lines.join("\n");
  }
}
