// Turns one viewing's parts into a playlist for hls.js.
//
// The playlist has one level, and lists each part as a segment once it has been checked. So hls.js has no bitrate to choose
// and nothing to fetch twice: a change of rung is only a change of init segment. A gap in the parts, or a new take, is a
// discontinuity. Parts are named by their place in the viewing, since a new take may use a seq again.
import { type Chunk, type Player, follows } from "./feeder";
import { MOST_BUFFER, SEGMENT_TIME, Speed } from "./generated";
import { type Header, endsSegment } from "./header";
import { partTimeOf } from "./media";
import { SECOND } from "./plan";
import { type Fetcher, SEGMENT_MS } from "./playback";

/** How many parts are kept. Far more than a viewer ever holds ahead of the screen. */
const windowOf = ({ cadence }: Header) => (3 * MOST_BUFFER) / partTimeOf(cadence);

interface Listed extends Chunk {
  /** Counts the viewing's parts, from 0. */
  index: number;
  /** Counts the discontinuities so far. */
  jumps: number;
}

const initURL = ({ header }: Listed) => `init/${header.rung}/${header.take}`;
const partURL = ({ index }: Listed) => `part/${index}`;

export class Playlist implements Player {
  private listed: Listed[] = [];
  private ended = false;
  /** The index of the first part that no playlist has shown. */
  private shown = 0;
  private wake = () => {};
  /** The index after the last part that the player has taken. */
  private taken = 0;
  /** The last part before the phone's rest, during that. */
  private restsAfter?: Header;

  constructor(private readonly phone: Omit<Fetcher, "start">) {}

  private get untaken(): number {
    return (this.listed.at(-1)?.index ?? 0) + 1 - this.taken;
  }

  /** Nothing of a replay may leave the window untaken. So the phone rests, at a segment's end, while a paused player takes none. */
  handed(header: Header): void {
    if (!endsSegment(header) || header.seq + 1 >= header.length || this.untaken < windowOf(header) / 2) return;
    this.restsAfter = header;
    this.phone.rest();
  }

  private took({ index }: Listed): void {
    this.taken = index + 1;
    if (!this.restsAfter || this.untaken > windowOf(this.restsAfter) / 4) return;
    const { take, seq } = this.restsAfter;
    this.restsAfter = undefined;
    this.phone.goOn({ take, atMs: (seq + 1) * SEGMENT_MS, speed: Speed.FullSpeed, live: false, in: SEGMENT_TIME });
  }

  add(chunk: Chunk): void {
    const last = this.listed.at(-1);
    const place = last && { index: last.index + 1, jumps: last.jumps + Number(!follows(last.header, chunk.header)) };
    this.listed = [...this.listed, { ...chunk, index: 0, jumps: 0, ...place }].slice(-windowOf(chunk.header));
    this.wake();
  }

  end(): void {
    this.ended = true;
    this.wake();
  }

  close(): void {}

  /** The playlist, or a file that it names. */
  async file(url: string): Promise<string | ArrayBuffer> {
    if (url === "index.m3u8") return this.text();
    const named = this.listed.find((part) => url === partURL(part));
    const bytes = named?.bytes ?? this.listed.find((part) => url === initURL(part))?.init;
    if (named) this.took(named);
    if (!bytes) throw new Error("the player has fallen too far behind");
    return bytes.buffer;
  }

  /**
   * Waits for a part, or an end, that no playlist has shown, as a server that blocks reloads does. It does not while the phone
   * rests, since hls.js takes no part of a playlist that it has long been unable to reload.
   */
  private async text(): Promise<string> {
    while (this.listed.length === 0 || (this.listed.at(-1)!.index < this.shown && !this.ended && !this.restsAfter)) {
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
    this.listed.forEach((part, i) => {
      const previous = this.listed[i - 1];
      if (previous && previous.jumps !== part.jumps) lines.push("#EXT-X-DISCONTINUITY");
      if (!previous || initURL(previous) !== initURL(part)) lines.push(`#EXT-X-MAP:URI="${initURL(part)}"`);
      lines.push(`#EXTINF:${partTimeOf(part.header.cadence) / SECOND},`, partURL(part));
    });
    if (this.ended) lines.push("#EXT-X-ENDLIST");
    return lines.join("\n");
  }
}
