// The walk test's sheet: which radios the Wi-Fi has named, and on which links a phone has played.
import { call, reason } from "./api";
import { count, dateOf, find, make, rate, say } from "./dom";
import { onListing } from "./listing";

const MOST_ROWS = 100;

/** As in internal/walk. */
interface Row {
  name: string;
  radio?: boolean;
  heard?: number;
  test?: { at: number; who: string; edge: string; kbps: number; start_ms: number; behind_ms: number };
  fault?: string;
}

const card = find<HTMLDetailsElement>("#walk");
const [filter, since] = ["filter", "since"].map((name) => find<HTMLInputElement>(`#walk [name=${name}]`));
let sheet: { links: Row[]; unlisted?: string[] } = { links: [] };
let shown = "";

const seconds = (ms: number) => `${(ms / 1000).toFixed(1)} s`;

function cells({ name, radio, heard, test, fault }: Row): HTMLElement[] {
  const figures = test?.kbps
    ? `${rate(test.kbps)}, start-up ${seconds(test.start_ms)}, delay ${seconds(test.behind_ms)}, from ${test.edge}`
    : "";
  return [
    make("td", "", name),
    heard
      ? make("td", "good", "✓ heard ", make("small", "dim", dateOf(heard)))
      : make("td", radio ? "warn" : "dim", radio ? "not heard" : "no radio"),
    test
      ? make(
          "td",
          fault ? "bad" : "good",
          fault ? `✗ ${fault} ` : "✓ passed ",
          make("small", "dim", `${dateOf(test.at)}, ${test.who}`),
        )
      : make("td", "warn", "not tested"),
    make("td", "dim", figures),
  ];
}

function show() {
  const from = since.value ? new Date(`${since.value}T00:00`).getTime() : 0;
  const all = sheet.links.map(({ heard = 0, test, fault, ...link }): Row => {
    return { ...link, ...(heard > from && { heard }), ...(test && test.at > from && { test, fault }) };
  });
  const among = (is: (row: Row) => unknown) => count(all.filter(is).length);
  const radios = all.some((row) => row.radio)
    ? `${among((r) => r.heard)} of ${among((r) => r.radio)} radios heard. `
    : "";
  const tests = `${among((r) => r.test && !r.fault)} of ${count(all.length)} links passed, ${among((r) => r.fault)} failed.`;
  say(find("#walk > p"), radios + tests);
  const names = sheet.unlisted?.join(", ");
  say(find("#walk output"), names ? `The Wi-Fi names radios that the venue file lacks: ${names}` : "", "warn");

  const progress = ({ radio, heard, test, fault }: Row) => (fault ? 0 : test ? 3 : radio && !heard ? 1 : 2);
  const wanted = filter.value.trim().toLowerCase();
  const rows = all.filter(({ name }) => name.toLowerCase().includes(wanted)).sort((a, b) => progress(a) - progress(b));
  say(
    find("#walk caption"),
    rows.length > MOST_ROWS ? `These are the first ${MOST_ROWS}. A search finds the rest.` : "",
    "dim",
  );
  if (shown === (shown = JSON.stringify(rows.slice(0, MOST_ROWS)))) return;
  find("#walk tbody").replaceChildren(...rows.slice(0, MOST_ROWS).map((row) => make("tr", "", ...cells(row))));
}

async function refresh() {
  if (!card.open) return;
  try {
    sheet = await call("GET", "walk");
    show();
  } catch (error) {
    say(find("#walk output"), `This may be old: ${reason(error)}`, "bad");
  }
}

onListing(refresh);
card.ontoggle = refresh;
filter.oninput = since.oninput = show;
