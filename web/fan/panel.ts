// The optional panel: the grant, and the parts with the links that brought them. The page loads this script when it is first opened.
import { PathState } from "../player/generated";
import type { Client } from "../player/kestrel";
import type { Part, Status } from "../player/main";
import { partsOf } from "../player/media";
import { byID, element, setText } from "./dom";

const ROWS = 6;
const COLOURS = ["#4cb8f5", "#f5a341", "#6fd68a", "#e080d8", "#f0e060", "#f07070"];
const STATES = {
  [PathState.Up]: "up",
  [PathState.Down]: "no answer",
  [PathState.Corrupt]: "sent bad bytes",
  [PathState.Elsewhere]: "at a backup server",
};

const mbit = (kbps = 0) => `${(kbps / 1000).toFixed(1)} Mbit/s`;

function swatch(link: number, width = 0): HTMLElement {
  const made = element("i");
  made.style.background = COLOURS[link % COLOURS.length];
  made.style.flexGrow = String(width);
  return made;
}

/** One segment: its bitrate, and a cell for each part, which is shared among the links that brought it. */
function row(parts: Part[], ladder: number[]): HTMLElement {
  const cells = Array.from({ length: partsOf(parts[0].header.cadence) }, (_, index) => {
    const bytes = new Map<number, number>();
    for (const { link, video } of parts[index]?.pieces ?? []) bytes.set(link, (bytes.get(link) ?? 0) + video.length);
    return element("span", ...[...bytes].map(([link, width]) => swatch(link, width)));
  });
  return element("div", element("small", mbit(ladder[parts[0].header.rung])), ...cells);
}

function describeGrant({ plan, grant, ladder, buffer }: Status): string {
  const ahead = `${(buffer / 1e9).toFixed(1)} s in hand`;
  if (plan.epoch === 0) return `No grant, so the lowest bitrate · ${ahead}`;
  const granted = grant.waiting ? "Told to wait" : `Granted ${mbit(ladder[grant.rung])}`;
  return `${granted} by plan ${plan.epoch}.${plan.slot} · ${ahead}`;
}

export function runPanel(kestrel: Client): void {
  let recent: Part[][] = [];
  kestrel.onPart = (part) => {
    if (part.header.index === 0) recent = [[], ...recent].slice(0, ROWS);
    recent[0]?.push(part);
  };
  setInterval(() => {
    if (!byID<HTMLDetailsElement>("panel").open) return;
    const status = kestrel.status();
    setText("grant", describeGrant(status));
    byID("links").replaceChildren(
      ...status.paths.map(({ link, state }) => {
        const share = status.grant.split.find((s) => s.link === link);
        const name = kestrel.venue.links.find((l) => l.id === link && !l.shared)?.name;
        const detail = state === PathState.Up && share ? mbit(share.kbps) : STATES[state as PathState];
        return element(
          "li",
          swatch(name ? link : kestrel.venue.link),
          name ?? `Through ${status.server}`,
          element("small", detail),
        );
      }),
    );
    byID("segments").replaceChildren(...recent.map((parts) => row(parts, status.ladder)));
  }, 100);
}
