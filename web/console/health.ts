// The verdict at the top of the page, and the table of controllers and origins.
import { type Health, type Status } from "./api";
import { count, find, make, say } from "./dom";

/** What is wrong, the worst first. */
function troubles(s: Status): string[] {
  const links = (state: string) => {
    const names = s.links.filter((link) => link.state === state).map((link) => link.name);
    return names.length > 3 ? `${names.length} links` : names.join(", ");
  };
  return [
    s.viewers.stalled && `${count(s.viewers.stalled)} stalled`,
    s.viewers.no_capacity && `${count(s.viewers.no_capacity)} waiting for capacity`,
    ...[...s.controllers, ...s.origins].map((node) => !node.healthy && `${node.name} unwell`),
    ...["down", "no plan", "degraded", "draining"].map((state) => links(state) && `${state}: ${links(state)}`),
  ].filter((trouble): trouble is string => Boolean(trouble));
}

function row(role: string, node: Health): HTMLElement {
  return make(
    "tr",
    "",
    make("td", "dim", role),
    make("td", "", node.name),
    make("td", node.healthy ? "good" : "bad", node.state),
  );
}

export function showHealth(s: Status) {
  const found = troubles(s);
  const lead = s.leader ? `${s.leader} leads epoch ${s.slot.epoch}` : "No leader: viewers fall to the lowest rung";
  const tone = !s.leader ? "bad" : found.length ? "warn" : "good";
  say(find("#venue"), s.venue);
  say(find("#verdict"), [lead, ...(tone === "good" ? ["all is well"] : found)].join(" · "), tone);
  find("#nodes table").replaceChildren(
    ...s.controllers.map((node) => row("controller", node)),
    ...s.origins.map((node) => row("origin", node)),
  );
}

/** Says that the page's own controller has stopped answering, and offers the others. */
export function showSilence(last: Status) {
  const others = last.controllers.filter((c) => c.name !== last.via && c.console);
  const verdict = find("#verdict");
  say(verdict, `${last.via} does not answer, so these figures are old. Try: `, "bad");
  for (const other of others) {
    verdict.append(Object.assign(make("a", "", other.name), { href: `https://${other.console}/` }), " ");
  }
}
