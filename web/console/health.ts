// The verdict at the top of the page, and the table of controllers, origins and cameras.
import { type Health, NOT_KNOWN, type Signal, type Status } from "./api";
import { find, link, make, say } from "./dom";
import { otherConsoles } from "./failover";

function wordsOf({ kbps, fps, peak_dbfs }: Signal): string {
  const sound = peak_dbfs > -96 ? `sound at ${peak_dbfs} dBFS` : "silent";
  return [kbps > 0 && `${kbps} kbit/s`, fps > 0 && `${fps} fps`, sound].filter(Boolean).join(", ");
}

function row(role: string, node: Health): HTMLElement {
  return make(
    "tr",
    "",
    make("td", "dim", role),
    make("td", "", node.name),
    make("td", node.healthy ? "good" : node.state === NOT_KNOWN ? "unknown" : "bad", node.state),
  );
}

export function showHealth(s: Status) {
  const { level, headline, lead, troubles } = s.verdict;
  const led = s.leader && !s.leader_unknown; // who leads is then only for the engineers
  say(find("#venue"), s.venue);
  say(
    find("#verdict"),
    [headline, !led && lead, ...(level === "good" ? ["all is well"] : troubles)].filter(Boolean).join(" · "),
    level,
  );
  say(find("#lead"), led ? `${lead}.` : "");
  find("#nodes table").replaceChildren(
    ...s.controllers.map((node) => row("controller", node)),
    ...s.origins.map((node) => row("origin", node)),
    ...(s.cameras?.map((camera) =>
      row("camera", {
        ...camera,
        state:
          camera.state +
          (camera.on_air && camera.capture_times ? `, capture times ${camera.capture_times}` : "") +
          (camera.signal ? `; ${wordsOf(camera.signal)}` : ""),
        healthy:
          camera.on_air && !camera.blacked_out && !camera.slow_percent && !camera.missing_ms && !camera.lost_lately,
      }),
    ) ?? [row("cameras", { name: "", healthy: false, state: NOT_KNOWN })]),
  );
  say(find("#certificates"), (s.certificates ?? []).map((warning) => `${warning}.`).join("\n"));
}

/** Says that the page's own controller has stopped answering, and offers the others. */
export function showSilence(last: Status | undefined) {
  const verdict = find("#verdict");
  if (!last) return say(verdict, "This controller does not answer. The page keeps trying.", "bad");
  say(verdict, `${last.via} does not answer, so these figures are old. Try: `, "bad");
  for (const other of otherConsoles()) verdict.append(link(other.name, other.url), " ");
}
