// The search for one viewer, which then follows it.
import { type Status, type Viewer, call, reason } from "./api";
import { find, make, rate, say } from "./dom";

const form = find<HTMLFormElement>("#search");
const [output, table] = [find("#search output"), find("#search table")];
let subject = "";

form.onsubmit = (event) => {
  event.preventDefault();
  subject = String(new FormData(form).get("subject")).trim();
  void followViewer();
};

let offered = "";

/** Offers the viewers that have no video. The buttons hold still under the pointer. */
export function showViewers({ viewers: { without_video: ids = [] } }: Status) {
  const list = find("#without-video");
  if (offered === ids.join() || (ids.length > 0 && list.matches(":hover"))) return;
  [offered, list.hidden] = [ids.join(), ids.length === 0];
  const buttons = ids.map((id) => Object.assign(make("button", "", id), { onclick: () => (form.subject.value = id) }));
  list.replaceChildren(make("span", "bad", "Without video:"), ...buttons);
}

function row(cell: string, className: string, texts: string[]): HTMLElement {
  return make("tr", className, ...texts.map((text) => make(cell, "", text)));
}

function show(viewer: Viewer) {
  const has = viewer.kbps ? `has room for ${rate(viewer.kbps)}` : "waits for capacity";
  const blamed = viewer.paths.filter((path) => path.limits).map((path) => path.link);
  const why = blamed.length ? `${viewer.why} (${blamed.join(", ")})` : viewer.why;
  say(output, `Viewer ${subject} ${has}: ${why}. Its buffer holds ${(viewer.buffer_ms / 1000).toFixed(1)} s.`, "");
  const known = (kbps: number) => (kbps ? rate(kbps) : "–");
  table.replaceChildren(
    row("th", "", ["Link", "Path", "Signal", "Measured", "Share"]),
    ...viewer.paths.map((p) =>
      row("td", p.limits ? "warn" : "", [
        p.link,
        p.state,
        known(p.signal_kbps),
        known(p.measured_kbps),
        known(p.share_kbps),
      ]),
    ),
  );
}

export async function followViewer() {
  const asked = subject;
  if (!asked) return;
  const answer = await call<Viewer>("GET", `viewers/${encodeURIComponent(asked)}`).catch((error: Error) => error);
  if (asked !== subject) return;
  if (answer instanceof Error) {
    say(output, reason(answer), "warn");
    table.replaceChildren();
  } else {
    show(answer);
  }
}
