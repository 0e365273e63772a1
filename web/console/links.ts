// The map of the links, and the one that the operator has chosen. Tiles are made once and only their bars move, which
// keeps a stadium's worth cheap.
import { type Link, NOT_KNOWN, type Status, call } from "./api";
import { count, find, make, rate, report, say, stretch } from "./dom";

const map = find("#map");
const output = find("#chosen output");
let tiles = new Map<string, (link: Link) => void>();
let latest: Status;
let chosen = "";

function condition(link: Link): string {
  if (latest.hall_unknown) return NOT_KNOWN;
  if (link.safe_to_stop) return "drained, safe to stop";
  return link.dependents ? `draining, still needed by ${count(link.dependents)}` : link.state;
}

function tile(name: string) {
  const [declared, granted, sent] = ["declared", "granted", "sent"].map((kind) => make("i", kind));
  const label = make("span", "name", name);
  const button = make("button", "", label, make("span", "bars", declared, granted, sent));
  button.dataset.name = name;
  button.onclick = () => {
    map.querySelector("[aria-pressed]")?.removeAttribute("aria-pressed");
    button.setAttribute("aria-pressed", "true");
    chosen = name;
    say(output, "");
    showChosen();
  };
  map.append(button);
  return (link: Link) => {
    const words = condition(link);
    if (button.title !== `${name}: ${words}`) {
      button.dataset.state = latest.hall_unknown ? "unknown" : link.state;
      button.title = button.ariaLabel = `${name}: ${words}`;
      say(label, words === "up" ? name : `${name} ${words}`);
    }
    const widestKbps = Math.max(link.wire_kbps, link.declared_kbps);
    stretch(declared, link.declared_kbps / widestKbps);
    stretch(granted, link.granted_kbps / widestKbps);
    stretch(sent, link.sent_kbps / widestKbps);
  };
}

export function showLinks(status: Status) {
  latest = status;
  const { links } = status;
  if (links.length !== tiles.size || links.some((link) => !tiles.has(link.name))) {
    map.replaceChildren();
    map.className = links.length > 120 ? "many" : links.length > 16 ? "" : "few";
    tiles = new Map(links.map((link) => [link.name, tile(link.name)]));
  }
  for (const link of links) tiles.get(link.name)!(link);
  showChosen();
}

function showChosen() {
  const link = latest.links.find((link) => link.name === chosen);
  const [text, drain] = [find("#chosen p"), find("#drain")];
  drain.hidden = link?.drain === undefined;
  if (!link) return say(text, "Choose a link for its figures, or to drain it.", "dim");
  const rates = `declared ${rate(link.declared_kbps)}, granted ${rate(link.granted_kbps)}, sent ${rate(link.sent_kbps)}`;
  say(text, `${link.name} (${condition(link)}): ${count(link.phones)} phones, ${rates}`, "");
  const draining = link.drain;
  say(drain, draining ? "Use again" : "Drain");
  drain.onclick = () => {
    if (!draining && isLast(link) && !confirm(`${link.name} is the last link in service. Drain it all the same?`))
      return;
    void report(output, async () => {
      // With the version, a call that is held up on its way cannot overwrite a later wish.
      const path = `links/${link.name}/drain`;
      const { version } = await call<{ version: number }>("GET", path);
      await call("PUT", path, { drain: !draining, version });
      return draining
        ? `${link.name} is in use again.`
        : `The drain is stored. ${link.name} will say when it is safe to stop.`;
    });
  };
}

function isLast(link: Link): boolean {
  const inService = latest.links.filter(({ state }) => state !== "down" && state !== "draining");
  return inService.length === 1 && inService[0].name === link.name;
}
