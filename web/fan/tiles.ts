// Two or four angles at once. It is a script of its own, which the page loads when it is needed.
import { Angles, type TileState, anglesOf } from "../player/angles";
import type { Angle, Feed } from "../player/discovery";
import type { Client } from "../player/kestrel";
import { byID, element } from "./dom";

const WORDS: Record<TileState, string> = {
  loading: "Loading…",
  playing: "",
  missing: "No picture of this moment",
  "no room": "It is too busy here for this angle",
};

const titleOf = ({ length, title, camera, angles }: Partial<Feed>) => (length && angles ? camera || "Angle 1" : title!);

/** A tile is a menu of the angles, which lies unseen over its picture. So a tap or a key opens the browser's own. */
function newTile(place: number) {
  const [video, title, state, menu] = [element("video"), element("span"), element("p"), element("select")];
  [video.playsInline, video.ariaHidden, title.ariaHidden, state.role] = [true, "true", "true", "status"];
  menu.ariaLabel = `Picture ${place + 1}`;
  return { video, title, state, menu, feed: "", box: element("div", video, state, title, menu) };
}

export function wireTiles(kestrel: Client): void {
  const [angles, button] = [new Angles(kestrel), byID("multi")];
  const tiles = [1, 2, 3].map(newTile);
  let [count, lead] = [1, ""];

  const choices = () => anglesOf(kestrel.feeds, kestrel.playing?.feed);
  const nextCount = () => (count === 1 ? 2 : count === 2 && choices().length > 2 ? 4 : 1);

  /** A tile keeps its angle. If the fan has made that the lead, it takes the last lead's, and otherwise the first that is free. */
  function deal(all: (Feed | Angle)[], shown: typeof tiles): void {
    const now = kestrel.playing?.feed ?? "";
    const onAir = [...all].sort((a: Partial<Feed>, b: Partial<Feed>) => Number(!!a.offAir) - Number(!!b.offAir));
    const free = onAir.map(({ name }) => name).filter((name) => name !== now);
    const take = (name: string) => (free.includes(name) ? free.splice(free.indexOf(name), 1)[0] : "");
    for (const tile of shown) tile.feed = take(tile.feed === now ? lead : tile.feed);
    for (const tile of shown) tile.feed ||= free.shift()!;
    lead = now;
  }

  function refresh(): void {
    const all = choices();
    const shown = tiles.slice(0, Math.max(0, Math.min(count, all.length) - 1));
    deal(all, shown);
    const playing = document.hidden ? [] : shown;
    const signature = JSON.stringify([lead, playing.map(({ feed }) => feed), all.map(({ name }) => name)]);
    if (signature !== byID("tiles").dataset.shows) {
      byID("tiles").dataset.shows = signature;
      angles.show(playing);
      shown.forEach((tile) => fill(tile, all));
      for (const { box } of tiles) box.hidden = !shown.some((tile) => tile.box === box);
      byID("picture").dataset.tiles = String(shown.length > 1 ? 4 : shown.length + 1);
    }
    angles.states().forEach((state, i) => {
      if (tiles[i].state.textContent !== WORDS[state]) tiles[i].state.textContent = WORDS[state];
    });
    button.ariaLabel = { 1: "Show one angle", 2: "Show two angles", 4: "Show four angles" }[nextCount()];
    button.dataset.next = String(nextCount());
  }

  function fill({ menu, title, feed }: (typeof tiles)[0], all: (Feed | Angle)[]): void {
    const others = all.filter(({ name }) => name !== lead);
    menu.replaceChildren(...others.map((angle) => new Option(titleOf(angle), angle.name, false, angle.name === feed)));
    title.textContent = menu.selectedOptions[0].text;
  }

  for (const tile of tiles) {
    tile.menu.onchange = () => {
      const other = tiles.find(({ feed }) => feed === tile.menu.value);
      if (other) other.feed = tile.feed;
      tile.feed = tile.menu.value;
      refresh();
    };
  }
  function cycle(): void {
    count = nextCount();
    refresh();
  }
  button.onclick = cycle;
  byID("tiles").append(...tiles.map(({ box }) => box));
  setInterval(refresh, 100);
  cycle();
}
