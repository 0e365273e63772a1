// The optional panel: the grant, and the pieces as they arrive over each link.
import { type Kestrel, PathState, type Segment, type Status } from "../player/main";
import { byID, element, setText } from "./dom";

const ROWS = 6;
const COLOURS = ["#4cb8f5", "#f5a341", "#6fd68a", "#e080d8", "#f0e060", "#f07070"];
const STATES = { [PathState.Up]: "up", [PathState.Down]: "no answer", [PathState.Corrupt]: "sent bad bytes" };

const mbit = (kbps = 0) => `${(kbps / 1000).toFixed(1)} Mbit/s`;

function swatch(link: number | undefined): HTMLElement {
  const made = element("i");
  if (link !== undefined) made.style.background = COLOURS[link % COLOURS.length];
  return made;
}

function describeGrant({ plan, grant, ladder, buffer }: Status): string {
  const ahead = `${(buffer / 1e9).toFixed(1)} s in hand`;
  if (plan.epoch === 0) return `No grant, so the lowest bitrate · ${ahead}`;
  const granted = grant.waiting ? "Told to wait" : `Granted ${mbit(ladder[grant.rung])}`;
  return `${granted} by plan ${plan.epoch}.${plan.slot} · ${ahead}`;
}

export function runPanel(kestrel: Kestrel): void {
  let recent: Pick<Segment, "ref" | "sources">[] = [];
  kestrel.onSegment = ({ ref, sources }) => (recent = [{ ref, sources }, ...recent].slice(0, ROWS));
  setInterval(() => {
    if (!byID<HTMLDetailsElement>("panel").open) return;
    const status = kestrel.status();
    setText("grant", describeGrant(status));
    byID("links").replaceChildren(
      ...status.paths.map(({ link, state }) => {
        const share = status.grant.split.find((s) => s.link === link);
        const name = kestrel.venue.links.find((l) => l.id === link)!.name;
        const detail = state === PathState.Up && share ? mbit(share.kbps) : STATES[state];
        return element("li", swatch(link), name, element("small", detail));
      }),
    );
    const arriving = kestrel.arriving();
    const rows = [...(arriving ? [arriving] : []), ...recent.map(({ ref, sources }) => ({ rung: ref.rung, sources }))];
    byID("segments").replaceChildren(
      ...rows
        .slice(0, ROWS)
        .map(({ rung, sources }) =>
          element("div", element("small", mbit(status.ladder[rung])), ...sources.map(swatch)),
        ),
    );
  }, 100);
}
