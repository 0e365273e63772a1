// The link or the edge that the operator has chosen: its figures, and its drain.
import { type Edge, type Link, NOT_KNOWN, type Service, type Status, call } from "./api";
import { count, counted, find, make, rate, report, say } from "./dom";

const output = find("#chosen output");
let latest: Status;
let chosen = "";
/** The operator's last change to the chosen one. Until it is stored, `storedAt` is infinite. */
let change: { drain: boolean; storedAt: number } | undefined;

export function condition(service: Service, status: Status): string {
  if (status.hall_unknown) return NOT_KNOWN;
  if (service.safe_to_stop) return "drained, safe to stop";
  return service.dependents ? `draining, still needed by ${count(service.dependents)}` : service.state;
}

/** Makes the button that chooses one, and what keeps its state up to date. */
export function tile(name: string, detail: HTMLElement) {
  const label = make("span", "name", name);
  const button = make("button", "", label, detail);
  button.dataset.name = name;
  button.ariaPressed = name === chosen ? "true" : null;
  button.onclick = () => {
    document.querySelector(".tiles [aria-pressed]")?.removeAttribute("aria-pressed");
    button.ariaPressed = "true";
    chosen = name;
    change = undefined;
    say(output, "");
    showChosen(latest, 0);
  };
  function show(service: Service, status: Status) {
    const words = condition(service, status);
    if (button.title === `${name}: ${words}`) return;
    button.dataset.state = status.hall_unknown ? "unknown" : service.state;
    button.title = button.ariaLabel = `${name}: ${words}`;
    say(label, words === "up" ? name : `${name} ${words}`);
  }
  return { button, show };
}

function figures(service: Link | Edge): string {
  const [phones, sent] = [`${counted(service.phones, "phone")}`, `sent ${rate(service.sent_kbps)}`];
  if ("links" in service) return `${counted(service.links, "link")}, ${phones}, ${sent}`;
  const sender = service.edge ? ` by ${service.edge}` : "";
  if (service.state === "idle") return `no phone is on this radio, so nothing shows whether it works`;
  if (service.radio) {
    const { granted, used, other, queue_ms } = service.radio;
    const percent = (share: number) => `${Math.round(100 * share)}%`;
    const time = `${percent(granted)} of the time granted, ${percent(used)} used, ${percent(other)} other traffic`;
    return `${phones}, ${time}, a queue of ${queue_ms} ms, ${sent}${sender}`;
  }
  return `${phones}, declared ${rate(service.declared_kbps)}, granted ${rate(service.granted_kbps)}, ${sent}${sender}`;
}

export function showChosen(status: Status, askedAt: number) {
  latest = status;
  const service = [...status.edges, ...status.links].find(({ name }) => name === chosen);
  const [text, button] = [find("#chosen p"), find<HTMLButtonElement>("#drain")];
  button.hidden = !service;
  if (!service) return say(text, "Choose one for its figures, or to drain it.", "dim");
  const unknown = status.unconfirmed
    ? `. Changes act at once, but are ${status.unconfirmed}`
    : status.drains_unknown
      ? `. Drains can be neither read nor changed until a majority is back: ${status.drains_unknown}`
      : "";
  const drain = service.drain ?? (status.unconfirmed ? service.state === "draining" : undefined);
  say(text, `${service.name} (${condition(service, status)}): ${figures(service)}${unknown}`, unknown && "warn");
  button.disabled = drain === undefined || (change !== undefined && askedAt < change.storedAt);
  if (change && !button.disabled) say(output, ...outcome(change.drain, service, status));
  say(button, (service.drain ?? service.state === "draining") ? "Use again" : "Drain");
  button.onclick = (event) =>
    event.detail < 2 && toggleDrain({ ...service, drain }, "links" in service ? "edge" : "link");
}

/** What has become of a stored change, by a status that is newer. */
function outcome(drain: boolean, service: Service, status: Status): [words: string, level: string] {
  const [{ name }, state] = [service, condition(service, status)];
  if (status.unconfirmed && service.drain !== !drain) {
    return [`The change to ${name} is in effect, but not yet confirmed. ${name}: ${state}.`, "warn"];
  }
  if (service.drain !== drain) return [`${name}'s drain has since been ${drain ? "undone" : "stored again"}.`, "warn"];
  if (drain) return [`The drain is stored. ${name}: ${state}.`, "good"];
  return state === "up" || state === "idle"
    ? [`${name} is in use again.`, "good"]
    : [`The drain is undone, but ${name} is not well: ${state}.`, "warn"];
}

async function toggleDrain({ name, drain }: Service, kind: "edge" | "link") {
  const inService = latest[`${kind}s`].filter(
    ({ state }) => !["down", "unreachable", "taking no fans", "draining"].includes(state),
  );
  const isLast = inService.length === 1 && inService[0].name === name;
  if (!drain && isLast && !confirm(`${name} is the last ${kind} in service. Drain it all the same?`)) return;
  const asked = (change = { drain: !drain, storedAt: Infinity });
  showChosen(latest, 0);
  await report(output, `${drain ? "Undoing the" : "The"} drain of ${name}`, async () => {
    // With the version, a call that is held up on its way cannot overwrite a later change.
    const path = `${kind}s/${name}/drain`;
    const { version } = await call<{ version: number }>("GET", path);
    const unconfirmed = await call<object | undefined>("PUT", path, { drain: asked.drain, version });
    asked.storedAt = performance.now();
    return `The change to ${name} is stored${unconfirmed ? ", but not yet confirmed" : ""}.`;
  });
  if (change === asked && asked.storedAt === Infinity) change = undefined;
}
