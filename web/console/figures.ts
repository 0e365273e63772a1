// The row of figures, each with its last two minutes, and the count of viewers on each rung.
import { type Link, NOT_KNOWN, type Status } from "./api";
import { count, find, make, rate, say, stretch } from "./dom";

const SAMPLES = 240;
const SVG = "http://www.w3.org/2000/svg";

interface Figure {
  title: string;
  value(s: Status): number;
  format(value: number): string;
  note(s: Status): string;
  /** The least value that fills the chart, so that noise does not look like trouble. */
  scale: number;
}

function total(s: Status, key: keyof Link & `${string}_kbps`): number {
  return s.links.reduce((sum, link) => sum + link[key], 0);
}

function meanKbps({ viewers, ladder_kbps }: Status): number {
  return viewers.by_rung.reduce((sum, n, rung) => sum + n * ladder_kbps[rung], 0) / (viewers.total || 1);
}

function seconds(ms: number): string {
  return ms ? `${(ms / 1000).toFixed(1)} s` : "–";
}

const FIGURES: Figure[] = [
  {
    title: "Viewers",
    value: (s) => s.viewers.total,
    format: count,
    scale: 1,
    note: (s) =>
      `${rate(meanKbps(s))} on average` +
      (s.viewers.unlocated ? `, ${count(s.viewers.unlocated)} on no known radio` : ""),
  },
  {
    title: "Sent",
    value: (s) => total(s, "sent_kbps"),
    format: rate,
    scale: 1,
    note: (s) => `of ${rate(total(s, "declared_kbps"))} declared`,
  },
  {
    title: "Behind the camera",
    value: (s) => s.viewers.behind_ms,
    format: seconds,
    scale: 6000,
    note: (s) => (s.viewers.furthest_ms ? `up to ${seconds(s.viewers.furthest_ms)}` : "nobody watches live"),
  },
  {
    title: "Waited this slot",
    value: (s) => s.viewers.waited,
    format: count,
    scale: 10,
    note: (s) => `${Math.round(s.viewers.wait_ms / (s.viewers.waited || 1))} ms each`,
  },
  {
    title: "Stalled or silent",
    value: (s) => Math.max(s.viewers.stalled, s.viewers.stalling) + s.viewers.cut_off,
    format: count,
    scale: 10,
    note: ({ viewers }) =>
      `${count(viewers.cut_off)} cut off or gone, ${count(viewers.no_capacity)} wait for capacity` +
      (viewers.unheard ? `, ${count(viewers.unheard)} more unheard` : ""),
  },
  {
    title: "Slot time",
    value: (s) => s.slot.total_ms,
    format: (ms) => (ms ? `${ms.toFixed(1)} ms` : "–"),
    scale: 100,
    note: (s) =>
      `solve ${s.slot.solve_ms.toFixed(1)}, commit ${s.slot.commit_ms.toFixed(1)}${s.slot.unconfirmed ? ", not yet confirmed" : ""}`,
  },
];

function card(figure: Figure): (status: Status) => void {
  const [value, note] = [make("strong"), make("p", "dim")];
  const [chart, line] = [document.createElementNS(SVG, "svg"), document.createElementNS(SVG, "polyline")];
  chart.setAttribute("viewBox", `0 0 ${SAMPLES} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  find("#figures").append(make("div", "card", make("h2", "", figure.title), value, note, chart));
  let history: number[] = [];
  return (status) => {
    if (status.hall_unknown) {
      say(value, "–");
      return say(note, NOT_KNOWN);
    }
    const now = figure.value(status);
    history = [...history.slice(-SAMPLES), now];
    const top = Math.max(figure.scale, ...history);
    line.setAttribute("points", history.map((v, i) => `${SAMPLES + 1 - history.length + i},${1 - v / top}`).join(" "));
    say(value, figure.format(now));
    say(note, figure.note(status));
  };
}

const cards = FIGURES.map(card);

export function showFigures(status: Status) {
  for (const show of cards) show(status);
  const rows = status.viewers.by_rung.map((viewers, rung) => {
    const bar = make("i");
    stretch(bar, viewers / status.viewers.total);
    return [
      make("span", "dim", rate(status.ladder_kbps[rung])),
      bar,
      make("span", "", status.hall_unknown ? "–" : count(viewers)),
    ];
  });
  find("#rungs").replaceChildren(...rows.reverse().flat());
}
