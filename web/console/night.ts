// The report of the night in brief, with links to the whole of it. A link names its event, so a new event does not change what it gives.
import { type VenueEvent, call } from "./api";
import { count, counted, dateOf, find, link, make, say } from "./dom";
import { onListing } from "./listing";

const REFRESH_MS = 5000;
const SHOWN_FEEDS = 5;

interface Row {
  name?: string;
  title?: string;
  fans?: number;
  peak: number;
  views: number;
  minutes: number;
  wait_p99_s: number;
}

interface Report {
  event: VenueEvent;
  /** The newest first. */
  earlier_events?: VenueEvent[];
  doubts?: string[];
  all: Row;
  feeds: Row[];
}

let askedAt = -Infinity;
let shown: VenueEvent | undefined;
/** The events that the links are for. They are remade only when those change, and so hold still under the pointer. */
let linked = "";

onListing(({ event }) => {
  if (event && shown && event.started !== shown.started) askedAt = -Infinity;
});

/** Is called with each status, and keeps the last figures while the controller gives no new ones. */
export function showNight() {
  if (performance.now() < askedAt + REFRESH_MS) return;
  askedAt = performance.now();
  call<Report>("GET", "report?brief").then(show, () => {});
}

function nameOf({ number, title, started }: VenueEvent): string {
  return started ? `Event ${number}${title && `, “${title}”`}, from ${dateOf(started)}` : "Before the first event";
}

function downloads(event: VenueEvent, name: string): HTMLElement {
  const address = `api/v1/report?started=${event.started ? Date.parse(event.started) : 0}&format=`;
  const file = (format: string) => Object.assign(link(format.toUpperCase(), address + format), { download: "" });
  return make("p", "", make("span", "", name), link("Page", `${address}html`), file("csv"), file("json"));
}

function offerDownloads(event: VenueEvent, earlier: VenueEvent[]) {
  const [list, events] = [find<HTMLDetailsElement>("#earlier"), JSON.stringify([event, earlier])];
  if (events === linked) return;
  list.hidden = earlier.length === 0;
  list.open ||= shown !== undefined && shown.started !== event.started; // the report that has just ended is the one that is wanted
  [shown, linked] = [event, events];
  find("#current").replaceChildren(downloads(event, event.started ? nameOf(event) : "So far"));
  find("#earlier div").replaceChildren(...earlier.map((one) => downloads(one, nameOf(one))));
}

function show({ event, earlier_events = [], all, feeds, doubts }: Report) {
  const house = `${counted(all.fans ?? 0, "fan")}, ${count(all.peak)} at the peak.`;
  const words = [`${house} The slowest 1% waited ${all.wait_p99_s.toFixed(2)} s.`, ...(doubts ?? [])];
  say(find("#night > p"), words.join(" "), doubts ? "warn" : "");
  offerDownloads(event, earlier_events);
  find("#night table").replaceChildren(
    ...[{ ...all, title: "All" }, ...feeds.slice(0, SHOWN_FEEDS)].map((row) =>
      make(
        "tr",
        "",
        make("td", "", row.title ?? row.name ?? ""),
        make("td", "dim", `${counted(row.views, "view")}`),
        make("td", "dim", `${count(Math.round(row.minutes))} min`),
      ),
    ),
  );
}
