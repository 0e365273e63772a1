import type { Service, Status } from "./api";

export interface Tile<S> {
  button: HTMLElement;
  show(service: S, status: Status): void;
}

/** A grid of links or edges. A tile lasts for as long as it is listed, and keeps the focus when the order changes. */
export class Tiles<S extends Service> {
  private tiles = new Map<string, Tile<S>>();

  constructor(
    private readonly grid: HTMLElement,
    private readonly make: (name: string) => Tile<S>,
  ) {}

  get names(): string[] {
    return [...this.tiles.keys()];
  }

  show(services: S[], status: Status) {
    if (services.map(({ name }) => name).join() !== this.names.join()) {
      const focused = this.grid.querySelector<HTMLElement>(":focus");
      this.tiles = new Map(services.map(({ name }) => [name, this.tiles.get(name) ?? this.make(name)]));
      this.grid.replaceChildren(...[...this.tiles.values()].map((tile) => tile.button));
      focused?.focus({ preventScroll: true });
    }
    for (const service of services) this.tiles.get(service.name)!.show(service, status);
  }
}
