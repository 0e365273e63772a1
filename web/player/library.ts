// What the library has beyond the fan page's needs, and so stays out of the script that every fan loads: a way in for hls.js, the choice of tracks, and several angles.
import type { HlsConfig } from "hls.js";
import { Angles, type Tile, type TileState } from "./angles";
import type { Angle, Feed } from "./discovery";
import { MAX_PATHS } from "./generated";
import { Client } from "./kestrel";
import { hlsConfig } from "./loader";
import { parseID } from "./media";
import type { Part } from "./phone/phone";
import { Playlist } from "./playlist";
import { type Choice, type Track, TrackChooser } from "./tracks";

export class Kestrel extends Client {
  /** For a page that plays with its own hls.js instead of `play`: pass this to `new Hls(...)`, and a feed's `source` to `hls.loadSource`. */
  readonly hlsConfig: Partial<HlsConfig> = hlsConfig((url, opening) => this.answer(url, opening));

  private readonly chooser = new TrackChooser(this.tuner, () => this.playing);
  private readonly angles = new Angles(this);

  /**
   * Shows up to three other angles beside whatever `play` plays: silent, in step with it, and within the one grant. They copy its pauses, seeks and
   * speed. Each call replaces the tiles of the last, so an empty list ends them.
   */
  playBeside(tiles: Tile[]): void {
    if (tiles.length >= MAX_PATHS) throw new RangeError(`at most ${MAX_PATHS - 1} angles can play beside one`);
    this.angles.show(tiles);
  }

  /** How each of those tiles is doing. Cover any that is not "playing", since it keeps its last picture. */
  beside(): TileState[] {
    return this.angles.states();
  }

  close(): void {
    this.angles.show([]);
    super.close();
  }

  /** The sound tracks and captions of a feed or an angle, as an origin has signed them. */
  tracks({ name, take }: Feed | Angle): Promise<Track[]> {
    return this.chooser.list({ ...parseID(name), take });
  }

  /** Picks among those for `play`, at once. Later feeds play the tracks that have the same label, or else the same language. */
  select(choice: Choice): Promise<void> {
    return this.chooser.choose(choice);
  }

  protected advanced(parts: Part[]): void {
    super.advanced(parts);
    if (parts.length > 0) void this.chooser.follow();
  }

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
