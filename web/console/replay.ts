// The replay desk: every camera at one instant, two marks, and the button that cuts. Times are as in monitor.ts.
import { type Camera, type Status, call } from "./api";
import { Cuts, USUAL_S, seconds, timeOfDay } from "./cuts";
import { find, say } from "./dom";
import { IN_HAND_MS, Monitor, windowOf } from "./monitor";

const ASK_MS = 200;
const DRAW_MS = 50;
/** A live picture that is this far behind the venue's time has stopped. One that comes in whole segments is up to 2.6 s behind. */
const STOPPED_MS = 3000;
/** A camera that is this far behind the others is taken to be off air, and they do not wait for it. */
const OFF_AIR_MS = 1500;

const desk = find<HTMLDetailsElement>("#desk");
const form = find<HTMLFormElement>("#replay");
const slider = find<HTMLInputElement>("#timeline input");
const caption = find<HTMLInputElement>("#replay [name=caption]");
const cuts = new Cuts(find("#replay output"));
const monitors = new Map<string, Monitor>();

/** The camera that fans see first. */
let chosen = "";
/** The instant that the monitors show. While live, it keeps to the newest. */
let shown = 0;
let motion: "live" | "playing" | "paused" = "live";
let marks: { from?: number; to?: number } = {};
let drawnAt = 0;
let listedAt = 0;

/** Until the operator picks one, it is the first that is on the air. */
let usual = "";
const lead = () => monitors.get(chosen) ?? monitors.get(usual) ?? [...monitors.values()][0];
const frameMs = () => 1000 / lead().camera.frame_rate;
const inUse = () => desk.open && !document.hidden && !find("main").hidden;

function follow(cameras: Camera[]) {
  usual = cameras.find((camera) => camera.on_air)?.name ?? usual;
  listedAt = performance.now();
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

/** Where a play ends if that is not marked: at the picture on the screen, or now if the live pictures have stopped. */
function unmarkedEnd(): number {
  const listed = [...monitors.values()].map(({ window, camera }) => window[1] + (camera.silent_ms ?? 0));
  const now = Math.max(...listed) + performance.now() - listedAt;
  return motion === "live" && now - shown > STOPPED_MS ? now : shown;
}

/** The oldest instant that the origins hold, of any take of the cameras that have filmed since another. */
function oldestBefore(instant: number): number {
  const windows = [...monitors.values()]
    .filter(({ window }) => window[1] >= instant)
    .flatMap(({ camera }) => [camera, ...(camera.other_takes ?? [])].map(windowOf));
  return Math.min(...windows.map(([oldest]) => oldest || Infinity));
}

/** Says what a press of Cut would give. */
function offer(from: number, to: number) {
  const held = Math.max(from, oldestBefore(from));
  if (held >= to) return say(find("#marked"), "No camera has pictures of that time.", "warn");
  const length = marks.from || held > from ? seconds(to - held) : `${USUAL_S} s`;
  const end = marks.to || to !== shown ? timeOfDay(to) : "this picture";
  const words = marks.from ? `${timeOfDay(held)} up to ${end}: ${length}` : `${length} up to ${end}`;
  if (held > from) say(find("#marked"), `${words}. The origins hold nothing older.`, "warn");
  else say(find("#marked"), words, "");
}

function draw() {
  const [elapsed, camera] = [performance.now() - drawnAt, lead()];
  drawnAt += elapsed;
  find<HTMLFieldSetElement>("#transport").disabled = slider.disabled = !camera?.dated;
  find<HTMLButtonElement>("#cut").disabled = !camera;
  if (!camera) return say(find("#marked"), "No camera is on air.");

  const now = newest();
  const oldest = Math.min(camera.window[0], oldestBefore(now));
  if (motion !== "paused") shown += elapsed;
  if (motion === "playing" && shown >= now) motion = "live";
  if (motion === "live") shown = Math.abs(now - shown) > IN_HAND_MS ? now : shown + (now - shown) / 50;
  else shown = Math.max(oldest, Math.min(shown, now));
  for (const monitor of monitors.values()) {
    monitor.show(shown, motion !== "paused");
    monitor.element.setAttribute("aria-pressed", String(monitor === camera));
  }

  const share = (instant: number) => Math.max(0, Math.min((instant - oldest) / (now - oldest), 1));
  const to = marks.to ?? unmarkedEnd();
  const from = marks.from ?? to - 1000 * USUAL_S;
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
  offer(from, to);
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
  back: (far) => goTo(shown - (far ? 1000 : frameMs())),
  forth: (far) => goTo(shown + (far ? 1000 : frameMs())),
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

// A double click, or a key that is held, is one press. The first may be done, and have cleared the title, before the second.
let pressedTitle = "";
const sameTitle = () => ["", pressedTitle].includes(caption.value);
find("#cut").onclick = (event) => event.detail < 2 || !sameTitle();
form.onkeydown = (event) => event.key !== "Enter" || !event.repeat;

form.onsubmit = async (event) => {
  event.preventDefault();
  const [camera, cutMarks, typed] = [lead(), marks, (pressedTitle = caption.value)];
  const play = { title: typed.trim() || "Replay", feed: camera.camera.name };
  const times = camera.dated ? { from: marks.from, to: marks.to ?? Math.round(unmarkedEnd()) } : {};
  if (!(await cuts.press({ ...play, ...times }, marks.to !== undefined || motion === "paused"))) return;
  if (marks === cutMarks) [marks, motion] = [{}, "live"]; // unless the next play is being marked
  if (caption.value === typed) caption.value = "";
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
