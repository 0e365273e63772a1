// The replay desk: every camera at one instant, two marks, and the button that cuts. Times are as in monitor.ts.
import { type Camera, type Replay, type Status, call } from "./api";
import { find, report, say } from "./dom";
import { IN_HAND_MS, Monitor } from "./monitor";

const ASK_MS = 200;
const DRAW_MS = 50;
const FRAME_MS = 1000 / 30;
/** How long a replay is if its start is not marked. */
const USUAL_S = 16;
/** A camera that is this far behind the others is taken to be off air, and they do not wait for it. */
const OFF_AIR_MS = 1500;

const desk = find<HTMLDetailsElement>("#desk");
const form = find<HTMLFormElement>("#replay");
const slider = find<HTMLInputElement>("#timeline input");
const monitors = new Map<string, Monitor>();

/** The camera that fans see first. */
let chosen = "";
/** The instant that the monitors show. While live, it keeps to the newest. */
let shown = 0;
let motion: "live" | "playing" | "paused" = "live";
let marks: { from?: number; to?: number } = {};
let drawnAt = 0;

/** Until the operator picks one, it is the first that is on the air. */
let usual = "";
const lead = () => monitors.get(chosen) ?? monitors.get(usual) ?? [...monitors.values()][0];
const inUse = () => desk.open && !document.hidden && !find("main").hidden;
const timeOfDay = (instant: number) =>
  new Date(instant).toLocaleTimeString("en-GB", { timeStyle: "medium" }) + `.${Math.floor((instant % 1000) / 100)}`;
const seconds = (ms: number) => `${(ms / 1000).toFixed(1)} s`;

function follow(cameras: Camera[]) {
  usual = cameras.find((camera) => camera.on_air)?.name ?? usual;
  for (const [name, monitor] of monitors) {
    if (!monitor.failed && cameras.some((camera) => camera.full_name === monitor.camera.full_name)) continue;
    monitor.close();
    monitors.delete(name);
  }
  cameras.forEach((camera, place) => {
    if (!monitors.has(camera.name)) {
      const monitor = new Monitor(camera);
      monitor.element.onclick = () => (chosen = camera.name);
      monitors.set(camera.name, monitor);
      find("#monitors").insertBefore(monitor.element, find("#monitors").children[place]);
    }
    void monitors.get(camera.name)!.follow(camera);
  });
}

/** The newest instant that every camera on air can play. */
function newest(): number {
  const ends = [...monitors.values()].map((monitor) => monitor.window[1]);
  return Math.min(...ends.filter((end) => end > Math.max(...ends) - OFF_AIR_MS)) - IN_HAND_MS;
}

function draw() {
  const [elapsed, camera] = [performance.now() - drawnAt, lead()];
  drawnAt += elapsed;
  find<HTMLFieldSetElement>("#transport").disabled = slider.disabled = !camera?.dated;
  find<HTMLButtonElement>("#cut").disabled = !camera;
  if (!camera) return say(find("#marked"), "No camera is on air.");

  const [oldest, now] = [camera.window[0], newest()];
  if (motion !== "paused") shown += elapsed;
  if (motion === "playing" && shown >= now) motion = "live";
  if (motion === "live") shown = Math.abs(now - shown) > IN_HAND_MS ? now : shown + (now - shown) / 50;
  else shown = Math.max(oldest, Math.min(shown, now));
  for (const monitor of monitors.values()) {
    monitor.show(shown, motion !== "paused");
    monitor.element.setAttribute("aria-pressed", String(monitor === camera));
  }

  const share = (instant: number) => Math.max(0, Math.min((instant - oldest) / (now - oldest), 1));
  const [from, to] = [marks.from ?? (marks.to ?? shown) - 1000 * USUAL_S, marks.to ?? shown];
  Object.assign(slider, { min: oldest, max: now }).value = String(shown);
  Object.assign(find("#timeline i").style, { left: `${100 * share(from)}%`, right: `${100 - 100 * share(to)}%` });
  slider.ariaValueText = motion === "live" ? "live" : timeOfDay(shown);
  say(find("#play"), motion === "paused" ? "Play" : "Pause");
  find("#live").setAttribute(
    "aria-pressed",
    String(motion === "live" && [...monitors.values()].some((m) => !m.outage)),
  );
  say(find("#clock"), camera.dated ? timeOfDay(shown) : "");
  if (!camera.dated) return say(find("#marked"), `The last ${USUAL_S} s. This camera's encoder gives no dates.`, "dim");
  const lost = marks.from !== undefined && marks.from < oldest;
  const start = marks.from ? timeOfDay(from) : `${USUAL_S} s`;
  const end = marks.to ? timeOfDay(to) : "this picture";
  const length = marks.from ? `: ${seconds(to - from)}` : "";
  say(
    find("#marked"),
    `${start} up to ${end}${length}${lost ? ". Its start has left the window." : ""}`,
    lost ? "warn" : "",
  );
}

function goTo(instant: number) {
  [shown, motion] = [instant, "paused"];
}

/** A mark that crosses the other one replaces both. */
function mark(which: keyof typeof marks) {
  marks = { ...marks, [which]: Math.round(shown) };
  if (marks.from! >= marks.to!) marks = { [which]: marks[which] };
}

const actions: Record<string, (far: boolean) => void> = {
  live: () => (motion = "live"),
  play: () => (motion = motion === "paused" ? "playing" : "paused"),
  back: (far) => goTo(shown - (far ? 1000 : FRAME_MS)),
  forth: (far) => goTo(shown + (far ? 1000 : FRAME_MS)),
  from: () => mark("from"),
  to: () => mark("to"),
  unmark: () => (marks = {}),
};
const keys: Record<string, string> = {
  l: "live",
  k: "play",
  arrowleft: "back",
  arrowright: "forth",
  i: "from",
  o: "to",
};

for (const [id, act] of Object.entries(actions)) find(`#${id}`).onclick = (event) => act(event.shiftKey);
slider.oninput = () => goTo(slider.valueAsNumber);

document.addEventListener("keydown", (event) => {
  const act = actions[keys[event.key.toLowerCase()]];
  const typing = event.target instanceof HTMLInputElement && event.target !== slider;
  if (!act || typing || event.ctrlKey || event.metaKey || event.altKey || slider.disabled || !inUse()) return;
  event.preventDefault();
  act(event.shiftKey);
});

let cutting = false;

form.onsubmit = async (event) => {
  event.preventDefault();
  if (cutting) return;
  cutting = true;
  const [camera, cutMarks] = [lead(), marks];
  const title = String(new FormData(form).get("caption")) || "Replay";
  const { from, to = Math.round(shown) } = camera.dated ? marks : { from: undefined, to: 0 };
  const cut = { name: `replay-${Date.now().toString(36)}`, title, feed: camera.camera.name, from, to };
  await report(find("#replay output"), async () => {
    const replay = await call<Replay>("POST", "replays", { ...cut, seconds: from ? 0 : USUAL_S });
    if (marks === cutMarks) [marks, motion] = [{}, "live"]; // unless the next play is being marked
    const angles = replay.angles ? ` from ${1 + replay.angles.length} angles` : "";
    const late = from && replay.from! > from ? ` It starts ${seconds(replay.from! - from)} after the mark.` : "";
    const short = replay.short ? ` Not all of the play has come from ${replay.short.join(" and ")}.` : "";
    return `“${title}” is on fans' screens${angles}, and saved on ${replay.saved_on.join(" and ")}.${late}${short}`;
  });
  cutting = false;
};

export function showFeeds({ feeds }: Status) {
  const replays = feeds.filter((feed) => !feed.live).map((feed) => feed.title || feed.name);
  say(
    find("#replays"),
    replays.length ? `Newest replays: ${replays.slice(-6).reverse().join(", ")}` : "No replays yet.",
  );
}

/** Keeps the monitors fed for as long as the page is open. */
export async function runDesk(): Promise<never> {
  setInterval(() => inUse() && draw(), DRAW_MS);
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, ASK_MS));
    if (inUse()) await call<Camera[]>("GET", "cameras").then(follow, () => {}); // the header says what is unwell
    await pause;
  }
}
