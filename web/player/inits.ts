// Keeps init segments on the phone, so that a tap on a camera, or a change of rung, waits for none.
import { type Link, getInit } from "./discovery";
import type { Keys } from "./header";
import { type Rendition, renditionName } from "./media";

/** Every rung of a venue's cameras, and of the replays of the last while. */
const KEPT = 256;
/** How long a link has to answer before the next is asked too. */
const TURN_MS = 250;

type Bytes = Uint8Array<ArrayBuffer>;

export class Inits {
  /** By the rendition's name, the one used last at the end. One that is being asked for has no bytes yet. */
  private readonly kept = new Map<string, Bytes | undefined>();

  /** `links` has the fittest first. `settled` is called when an init segment has come, or with one that every link has failed. */
  constructor(
    private readonly keys: Keys,
    private readonly links: () => Link[],
    private readonly settled: (failed?: Rendition) => void,
    private readonly ask = getInit,
  ) {}

  /** The init segment if it is here. Otherwise it is asked for. */
  get(rendition: Rendition): Bytes | undefined {
    const name = renditionName(rendition);
    const init = this.kept.get(name);
    if (!this.kept.delete(name)) void this.fetch(rendition, name);
    this.kept.set(name, init);
    if (this.kept.size > KEPT) this.kept.delete(this.kept.keys().next().value!);
    return init;
  }

  private async fetch(rendition: Rendition, name: string): Promise<void> {
    const pause = () => new Promise((wake) => setTimeout(wake, TURN_MS));
    const answers: Promise<void>[] = [];
    const keep = (init: Bytes) => {
      this.kept.set(name, init);
      this.settled();
    };
    for (const link of this.links()) {
      answers.push(this.ask(link, rendition, this.keys).then(keep, () => {}));
      await Promise.race([answers.at(-1), pause()]);
      if (this.kept.get(name)) return;
    }
    await Promise.all([...answers, pause()]);
    if (this.kept.get(name)) return;
    this.kept.delete(name);
    this.settled(rendition);
  }
}
