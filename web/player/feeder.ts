// Passes one viewing's parts to a player, each with its init segment.
import { concatBytes } from "@noble/hashes/utils.js";
import { MOST_BUFFER } from "./generated";
import { type Header, endsSegment } from "./header";
import { type Rendition, partTimeOf, renditionName } from "./media";
import type { Part } from "./phone/phone";

export type Bytes = Uint8Array<ArrayBuffer>;

/** A part as a decoder needs it. The init segment has the sound's track too, whether or not that is inside the rung. */
export interface Chunk extends Pick<Part, "header" | "plays" | "partTime" | "skip" | "captions"> {
  init: Bytes;
  bytes: Bytes;
}

export interface Player {
  add(chunk: Chunk): void;
  /** There will be no more chunks. */
  end(): void;
  close(): void;
}

export const follows = (a: Header, b: Header) =>
  a.take === b.take && (a.seq === b.seq ? b.index === a.index + 1 : b.seq === a.seq + 1 && endsSegment(a));

/** A full buffer. A replay must lose no part, so it has as much again for what comes while the links are asked. */
const mostWaiting = ({ length, cadence }: Header) => ((length > 0 ? 2 : 1) * MOST_BUFFER) / partTimeOf(cadence);

export class Feeder {
  /** Parts that wait for an init segment. */
  private waiting: Part[] = [];
  private last?: Header;
  private ended = false;

  constructor(
    readonly player: Player,
    private readonly init: (rendition: Rendition) => Bytes | undefined,
  ) {}

  add(part: Part): void {
    this.waiting = [...this.waiting, part].slice(-mostWaiting(part.header));
    this.release();
  }

  end(): void {
    this.ended = true;
    this.release();
  }

  /**
   * Passes on what it can, in order. `failed` is an init segment that every link has just failed to give. Its parts are
   * passed over if that lets the viewing go on or end. Otherwise they wait for the next try. A camera's new take
   * does not wait for the end of its last.
   */
  release(failed?: Rendition): void {
    if (failed && (this.ended || this.waiting.some(({ header }) => this.init(header))))
      this.waiting = this.waiting.filter(({ header }) => renditionName(header) !== renditionName(failed));
    while (this.waiting.length > 0) {
      const { header, sound, captions, pieces, plays, partTime, skip } = this.waiting[0];
      const decodable = header.index === 0 || (this.last && follows(this.last, header));
      const init = decodable && this.init(header);
      const replaced = () => this.waiting.some((later) => later.header.take !== header.take && this.init(later.header));
      if (decodable && !init && !replaced()) return;
      this.waiting.shift();
      if (!init) continue;
      this.last = header;
      this.player.add({
        header,
        plays,
        partTime,
        skip,
        captions,
        init,
        bytes: concatBytes(...(sound ? [sound] : []), ...pieces.map((piece) => piece.video)),
      });
    }
    if (this.ended) this.player.end();
  }
}
