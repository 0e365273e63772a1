// What the library has beyond the fan page's needs, and so stays out of the script that every fan loads: a way in for hls.js.
import type { HlsConfig } from "hls.js";
import { Client } from "./kestrel";
import { hlsConfig } from "./loader";
import { Playlist } from "./playlist";

export class Kestrel extends Client {
  /** For a page that plays with its own hls.js instead of `play`: pass this to `new Hls(...)`, and a feed's `source` to `hls.loadSource`. */
  readonly hlsConfig: Partial<HlsConfig> = hlsConfig((url, opening) => this.answer(url, opening));

  source(feed: string): string {
    return `kestrel://venue/${encodeURIComponent(feed)}/index.m3u8`;
  }

  private open(feed: string): void {
    const playlist = new Playlist({ goOn: (from) => this.viewer.watch(feed, from), rest: () => this.viewer.watch("") });
    this.watch(feed, playlist, undefined, { handed: (header) => playlist.handed(header), heard() {} });
  }

  private async answer(url: URL, opening: boolean): Promise<string | ArrayBuffer> {
    const [feed, ...file] = url.href.split("?")[0].split("/").slice(3);
    if (opening) this.open(decodeURIComponent(feed));
    const playlist = this.feeder?.player;
    if (!(playlist instanceof Playlist)) throw new Error("nothing is being watched");
    return playlist.file(file.join("/"));
  }
}
