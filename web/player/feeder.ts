// Passes one viewing's parts to a player, each with its init segment.
import { concatBytes } from "@noble/hashes/utils.js";
import { MOST_BUFFER, PARTS, PART_TIME } from "./generated";
import type { Header } from "./header";
import type { Rendition } from "./media";
import type { Part } from "./phone/phone";

export type Bytes = Uint8Array<ArrayBuffer>;

/** A part as a decoder needs it. */
export interface Chunk extends Pick<Part, "header" | "plays" | "partTime" | "skip"> {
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
  a.take === b.take && (a.seq === b.seq ? b.index === a.index + 1 : b.seq === a.seq + 1 && a.index === PARTS - 1);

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
    this.waiting = [...this.waiting, part].slice(-MOST_BUFFER / PART_TIME);
    this.release();
  }

  end(): void {
    this.ended = true;
    this.release();
  }

  /** Passes on what it can. A part whose init segment no link has is passed over as soon as a later one's is here. */
  release(): void {
    while (this.waiting.some(({ header }) => this.init(header))) {
      const { header, pieces, plays, partTime, skip } = this.waiting.shift()!;
      const init = this.init(header);
      if (!init || (header.index > 0 && !(this.last && follows(this.last, header)))) continue; // it lacks its key frame
      this.last = header;
      this.player.add({
        header,
        plays,
        partTime,
        skip,
        init,
        bytes: concatBytes(...pieces.map((piece) => piece.video)),
      });
    }
    if (this.ended && this.waiting.length === 0) this.player.end();
  }
}
