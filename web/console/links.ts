// The map of the links, and the one that the operator has chosen. Tiles are made once and only their bars move, which
// keeps a stadium's worth cheap.
import { type Link, type Status, call } from "./api";
import { count, find, make, rate, report, say, stretch } from "./dom";

const map = find("#map");
const output = find("#chosen output");
let tiles = new Map<string, (link: Link) => void>();
let latest: Status;
let chosen = "";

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
    if (button.dataset.state !== link.state) {
      button.dataset.state = link.state;
      button.title = button.ariaLabel = `${name}: ${link.state}`;
      say(label, link.state === "up" ? name : `${name} ${link.state}`);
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
  say(text, `${link.name} (${link.state}): ${count(link.phones)} phones, ${rates}`, "");
  const draining = link.drain;
  say(drain, draining ? "Use again" : "Drain");
  drain.onclick = () =>
    report(output, async () => {
      // With the version, a call that is held up on its way cannot overwrite a later wish.
      const path = `links/${link.name}/drain`;
      const { version } = await call<{ version: number }>("GET", path);
      await call("PUT", path, { drain: !draining, version });
      return draining ? `${link.name} is in use again.` : `Viewers are moving off ${link.name}.`;
    });
}
