// The replay desk: every camera at one instant, two marks, and the button that cuts. Times are as in monitor.ts.
import { type Camera, call, pause, reason, whyNotOffered } from "./api";
import { isBlackedOut } from "./blackouts";
import { Cuts, DOUBLE_MS, type Play, USUAL_S, playOf, seconds, timeOfDay } from "./cuts";
import { find, say } from "./dom";
import { onListing } from "./listing";
import { IN_HAND_MS, Monitor, windowOf } from "./monitor";

const ASK_MS = 200;
const DRAW_MS = 50;
/** A camera that is this far behind the others is taken to be off air, and they do not wait for it. */
const OFF_AIR_MS = 1500;
/** Where the tab keeps the play that is being marked, for after a reload. */
const DRAFT = "draft";

const desk = find<HTMLDetailsElement>("#desk");
const form = find<HTMLFormElement>("#replay");
const slider = find<HTMLInputElement>("#timeline input");
const caption = find<HTMLInputElement>("#replay [name=caption]");
const override = find<HTMLInputElement>("#replay [name=override]");
const draft = find<HTMLInputElement>("#replay [name=draft]");
const runOn = find<HTMLSelectElement>("#replay [name=runOn]");
const cuts = new Cuts(find("#replay output"));
const monitors = new Map<string, Monitor>();

/** The camera that fans see first. */
let chosen = "";
/** The instant that the monitors show. While live, it keeps to the newest. */
let shown = 0;
let motion: "live" | "playing" | "paused" = "live";
let marks: { from?: number; to?: number } = {};
let drawnAt = 0;
/** What to say while there is no monitor. */
let noCamera = "";

/** Until the operator picks one, it is the first that is on the air. */
let usual = "";
const lead = () => monitors.get(chosen) ?? monitors.get(usual) ?? [...monitors.values()][0];
const frameMs = () => 1000 / lead().camera.frame_rate;
const inUse = () => desk.open && !document.hidden && !find("main").hidden;

function follow(cameras: Camera[]) {
  usual = cameras.find((camera) => camera.on_air)?.name ?? usual;
  noCamera = "No camera is on air.";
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

/** The monitors that the live picture waits for. */
function pacers(): Monitor[] {
  const latest = Math.max(...[...monitors.values()].map(({ window }) => window[1]));
  return [...monitors.values()].filter(({ window }) => window[1] > latest - OFF_AIR_MS);
}

/** The newest instant that every camera on air can play. */
const newest = () => Math.min(...pacers().map(({ window }) => window[1])) - IN_HAND_MS;

/**
 * The instant that the operator means by a press. That is the picture on the screen, unless it should be live and has stopped: the play goes
 * on meanwhile. It is then the venue's time, which for a start is taken as early as a moving picture would show it.
 */
function meant(which: keyof typeof marks): number {
  if (motion !== "live" || !pacers().some((monitor) => monitor.stopped)) return shown;
  const now = Math.max(...pacers().map((monitor) => monitor.now));
  return Math.max(shown, which === "from" ? now - IN_HAND_MS : now);
}

/** The oldest instant that the origins hold, of any take of the cameras that may have filmed since another. */
function oldestBefore(instant: number): number {
  const windows = [...monitors.values()]
    .filter(({ window, unheard }) => unheard || window[1] >= instant)
    .flatMap(({ camera }) => [camera, ...(camera.other_takes ?? [])].map(windowOf));
  return Math.min(...windows.map(([oldest]) => oldest || Infinity));
}

/** Says what a press of Cut would give. */
function offer(from: number, to: number) {
  const held = Math.max(from, oldestBefore(from));
  if (held >= to) return say(find("#marked"), "No camera has pictures of that time.", "warn");
  const length = marks.from || held > from ? seconds(to - held) : `${USUAL_S} s`;
  const end = marks.to || to !== shown ? timeOfDay(to) : "this picture";
  let words = marks.from ? `${timeOfDay(held)} up to ${end}: ${length}` : `${length} up to ${end}`;
  if (!marks.to && Number(runOn.value)) words += `, and the ${runOn.value} s after it`;
  if (held > from) say(find("#marked"), `${words}. The origins hold nothing older.`, "warn");
  else if (lead().unheard)
    say(find("#marked"), `${words}. No pictures reach this page, so marks go by the clock.`, "warn");
  else say(find("#marked"), words, "");
}

function draw() {
  const [elapsed, camera] = [performance.now() - drawnAt, lead()];
  drawnAt += elapsed;
  find<HTMLFieldSetElement>("#transport").disabled = slider.disabled = !camera?.dated;
  find<HTMLButtonElement>("#cut").disabled = !camera;
  if (!camera) return say(find("#marked"), noCamera, "warn");

  const now = newest();
  const oldest = Math.min(camera.window[0], oldestBefore(now));
  if (motion !== "paused") shown += elapsed;
  if (motion === "playing" && shown >= now) motion = "live";
  if (motion === "live") shown = Math.abs(now - shown) > IN_HAND_MS ? now : shown + (now - shown) / 50;
  else shown = Math.max(oldest, Math.min(shown, now));
  for (const monitor of monitors.values()) {
    monitor.show(shown, motion !== "paused");
    monitor.element.setAttribute("aria-pressed", String(monitor === camera));
    monitor.element.classList.toggle("blacked-out", isBlackedOut(monitor.camera.name));
  }

  const share = (instant: number) => Math.max(0, Math.min((instant - oldest) / (now - oldest), 1));
  const to = marks.to ?? meant("to");
  const from = marks.from ?? to - 1000 * USUAL_S;
  Object.assign(slider, { min: oldest, max: now }).value = String(shown);
  Object.assign(find("#timeline i").style, { left: `${100 * share(from)}%`, right: `${100 - 100 * share(to)}%` });
  slider.ariaValueText = motion === "live" ? "live" : timeOfDay(shown);
  say(find("#play"), motion === "paused" ? "Play" : "Pause");
  find("#live").setAttribute(
    "aria-pressed",
    String(motion === "live" && [...monitors.values()].some((m) => !m.outage)),
  );
  say(find("#clock"), camera.dated ? timeOfDay(meant("from")) : "");
  if (!camera.dated) return say(find("#marked"), `The last ${USUAL_S} s. This camera's encoder gives no dates.`, "dim");
  offer(from, to);
}

function goTo(instant: number) {
  [shown, motion] = [instant, "paused"];
}

/** A mark that crosses the other one replaces both. */
function mark(which: keyof typeof marks) {
  marks = { ...marks, [which]: Math.round(meant(which)) };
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

// A double press, or a key that is held, is one press. The first may be done, and have cleared the form, before the second.
let cleared = { at: -Infinity, feed: "" };
let pressedTitle = "";
find("#cut").onclick = (event) => event.detail < 2 || !["", pressedTitle].includes(caption.value);
form.onkeydown = (event) => event.key !== "Enter" || !event.repeat;

form.onsubmit = async (event) => {
  event.preventDefault();
  const [camera, cutMarks, typed] = [lead(), marks, (pressedTitle = caption.value)];
  const play = { title: typed.trim() || "Replay", feed: camera.camera.name };
  const untouched = !typed && !marks.from && !marks.to && motion === "live" && play.feed === cleared.feed;
  if (untouched && performance.now() - cleared.at < DOUBLE_MS) return;
  const times = camera.dated ? { from: marks.from, to: marks.to ?? Math.round(meant("to")) } : {};
  if (times.to && !marks.to && Number(runOn.value))
    [times.from, times.to] = [marks.from ?? times.to - 1000 * USUAL_S, times.to + 1000 * Number(runOn.value)];
  const options = { ...(override.checked && { override_blackout: true }), ...(draft.checked && { draft: true }) };
  const pressed = { at: performance.now(), feed: play.feed };
  if (!(await cuts.press({ ...play, ...times, ...options }, marks.to !== undefined || motion === "paused"))) return;
  [cleared, override.checked] = [pressed, false];
  if (marks === cutMarks) [marks, motion] = [{}, "live"]; // unless the next play is being marked
  if (caption.value === typed) caption.value = "";
};

onListing(({ replays, failure, unheard }) => {
  const titles = replays.filter((replay) => !whyNotOffered(replay)).map(({ title }) => title);
  const none = unheard ? `No replays at the origins that answer.` : "No replays yet.";
  const known = titles.length ? `Newest replays: ${titles.slice(0, 6).join(", ")}` : none;
  say(find("#replays"), failure ? "The replays are not known just now." : known);
});

function keepDraft() {
  sessionStorage.setItem(DRAFT, JSON.stringify({ feed: chosen, title: caption.value, ...marks }));
}

/** Fills the desk in from the address, or as it was before a reload. Any site can link here, so nothing is cut without a press. */
function takePlay() {
  const play: Play | null = playOf(location.hash) ?? JSON.parse(sessionStorage.getItem(DRAFT) ?? "null");
  if (!play) return;
  [chosen, caption.value, marks] = [play.feed, play.title, { from: play.from, to: play.to }];
  history.replaceState(null, "", location.pathname);
}

/** Keeps the monitors fed for as long as the page is open. */
export async function runDesk(): Promise<never> {
  takePlay();
  addEventListener("pagehide", keepDraft);
  setInterval(() => inUse() && draw(), DRAW_MS);
  const unknown = (error: unknown) => (noCamera = `The cameras are not known just now: ${reason(error)}`);
  for (;;) {
    const turn = pause(ASK_MS);
    if (inUse()) await call<Camera[]>("GET", "cameras").then(follow, unknown);
    await turn;
  }
}
