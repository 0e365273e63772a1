// The map of the links. A hall's are all shown, each in its place. Of a stadium's only the worst are, and a search finds the rest.
import { type Link, STATES, type Status } from "./api";
import { tile } from "./chosen";
import { count, find, make, say, stretch } from "./dom";
import { Tiles } from "./tiles";

const MOST_SHOWN = 72;
/** How long the worst keep their places, unless a state changes. */
const ORDER_MS = 5000;

const map = find("#map");
const search = find<HTMLInputElement>("#find-link");
let latest: Status;
let order = { key: "", madeAt: 0 };

const tiles = new Tiles<Link>(map, (name) => {
  const [declared, granted, sent] = ["declared", "granted", "sent"].map((kind) => make("i", kind));
  const { button, show } = tile(name, make("span", "bars", declared, granted, sent));
  return {
    button,
    show(link, status) {
      show(link, status);
      const { radio } = link;
      const whole = radio?.declared ?? Math.max(link.wire_kbps, link.declared_kbps);
      stretch(declared, (radio?.bookable ?? link.declared_kbps) / whole);
      stretch(granted, (radio?.granted ?? link.granted_kbps) / whole);
      stretch(sent, (radio?.used ?? link.sent_kbps) / whole);
    },
  };
});

function worstFirst(a: Link, b: Link): number {
  const full = ({ radio, granted_kbps, declared_kbps }: Link) =>
    radio ? (radio.granted + 1e-6) / (radio.bookable + 1e-6) : granted_kbps / (declared_kbps || 1);
  return STATES.indexOf(b.state) - STATES.indexOf(a.state) || full(b) - full(a);
}

/** The order stands while the pointer is on the map, so that a press lands on the link that it was aimed at. */
function worst(links: Link[], wanted: string): Link[] {
  const key = [
    wanted,
    ...links.filter((l) => l.state !== "up" && l.state !== "idle").map((l) => l.name + l.state),
  ].join();
  const held = map.matches(":hover") && matchMedia("(hover)").matches && order.key.split(",")[0] === wanted;
  if (held || (key === order.key && performance.now() < order.madeAt + ORDER_MS)) {
    const byName = new Map(links.map((link) => [link.name, link]));
    const kept = tiles.names.flatMap((name) => byName.get(name) ?? []);
    if (kept.length === MOST_SHOWN) return kept;
  }
  order = { key, madeAt: performance.now() };
  const named = (link: Link) => Number(link.name.toLowerCase() === wanted);
  return links.sort((a, b) => named(b) - named(a) || worstFirst(a, b)).slice(0, MOST_SHOWN);
}

function summary(links: Link[]): string {
  const counts = STATES.map((state) => [links.filter((link) => link.state === state).length, state] as const);
  const words = counts.flatMap(([n, state]) => (n ? `${count(n)} ${state}` : [])).reverse();
  return (
    (words.join(", ") || "No link matches") + (links.length > MOST_SHOWN ? `. These are the worst ${MOST_SHOWN}.` : ".")
  );
}

export function showLinks(status: Status) {
  latest = status;
  const wanted = search.value.trim().toLowerCase();
  const links = status.links.filter(
    (link) => link.name.toLowerCase().includes(wanted) || link.state === wanted || link.edge?.toLowerCase() === wanted,
  );
  find("#many").hidden = status.links.length <= MOST_SHOWN && !wanted;
  say(find("#many p"), status.hall_unknown ? "" : summary(links));
  map.classList.toggle("few", status.links.length <= 16);
  tiles.show(links.length > MOST_SHOWN ? worst(links, wanted) : links, status);
}

search.oninput = () => showLinks(latest);
