// Finds which links a page reaches. A page cannot read the signal, so all that it can do is probe them.
import type { Link } from "./discovery";

/** How many links to hold at once. */
const WANTED = 3;
/** How many to probe together. */
const PROBES = 4;

/** What a finder needs of the world. */
export interface Surroundings {
  reaches(link: Link): Promise<boolean>;
  /** Whether a link that is held has been of no use for a while. */
  lost(link: Link): boolean;
  move(links: Link[]): void;
}

export class Finder {
  held: Link[];

  /** Starts with the first link and its neighbours, unasked, so that the first frame waits for no search. */
  constructor(
    private readonly all: Link[],
    first: Link,
    private readonly world: Surroundings,
    near: Link["id"][] = [],
  ) {
    this.held = [...new Set([first, ...all.filter(({ id }) => near.includes(id)), ...this.nearest(first)])].slice(
      0,
      WANTED,
    );
  }

  /** Replaces lost links with ones that answer. A lost link stays until then, since it may come back. */
  async search(): Promise<void> {
    const here = this.held.find((link) => !this.world.lost(link)) ?? this.held[0];
    const others = this.nearest(here).filter((link) => !this.held.includes(link));
    while (others.length > 0 && this.held.some((link) => this.world.lost(link))) {
      await Promise.all(
        others.splice(0, PROBES).map(async (link) => {
          if (await this.world.reaches(link)) this.adopt(link);
        }),
      );
    }
  }

  private adopt(link: Link): void {
    const lost = this.held.find((held) => this.world.lost(held));
    if (!lost) return;
    this.held = [...this.held.filter((held) => held !== lost), link];
    this.world.move(this.held);
  }

  /** The venue lists its links in their order round the hall, so those next to a good one are the best guesses. */
  private nearest(to: Link): Link[] {
    const here = this.all.indexOf(to);
    const distance = (i: number) => Math.min(Math.abs(i - here), this.all.length - Math.abs(i - here));
    return [...this.all.keys()].sort((a, b) => distance(a) - distance(b)).map((i) => this.all[i]);
  }
}
