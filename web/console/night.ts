// The report of the night in brief, with links to the whole of it.
import { call } from "./api";
import { count, counted, find, link, make, say } from "./dom";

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
  earlier: number;
  doubts?: string[];
  all: Row;
  feeds: Row[];
}

let askedAt = -Infinity;

/** Is called with each status, and keeps the last figures while the controller gives no new ones. */
export function showNight() {
  if (performance.now() < askedAt + REFRESH_MS) return;
  askedAt = performance.now();
  call<Report>("GET", "report?brief").then(show, () => {});
}

function offerEarlier(reports: number) {
  const list = find("#earlier p");
  find("#earlier").hidden = reports === 0;
  if (list.children.length === reports) return;
  const back = (n: number) => link(n === 1 ? "Last event" : `${n} events ago`, `api/v1/report?format=html&back=${n}`);
  list.replaceChildren(...Array.from({ length: reports }, (_, i) => back(i + 1)));
}

function show({ all, feeds, doubts, earlier }: Report) {
  const house = `${counted(all.fans ?? 0, "fan")}, ${count(all.peak)} at the peak.`;
  const words = [`${house} The slowest 1% waited ${all.wait_p99_s.toFixed(2)} s.`, ...(doubts ?? [])];
  say(find("#night > p"), words.join(" "), doubts ? "warn" : "");
  offerEarlier(earlier);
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
