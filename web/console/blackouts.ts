// The buttons that take cameras off the fans' screens, and put them back.
import { type Blackout, type Blackouts, type Status, call, isRefused, reason } from "./api";
import { timeOfDay } from "./cuts";
import { find, make, say } from "./dom";
import { postThrough, routes, venueNow } from "./failover";
import { onListing } from "./listing";

const ALL = "_all";
const output = find("#blackouts output");
/** By camera. A button to lift is another than the one to black out, so that a double press cannot undo itself. */
const rows = new Map<string, ReturnType<typeof newRow>>();
let standing: Blackout[] = [];
let toldAt = -Infinity;

export const isBlackedOut = (camera: string) => standing.some((blackout) => blackout.camera === camera);

function newRow(camera: string, title: string) {
  const [out, back] = [make("button", "danger", title), make("button", "lift", `Lift ${title}`)];
  out.onclick = () => order("blackouts", { cameras: [camera], at: venueNow() });
  back.onclick = () => lift(standing.filter((blackout) => blackout.camera === camera));
  back.dataset.needs = "operator";
  find("#blackout-cameras").append(out);
  find("#lifts").append(back);
  return { out: out as HTMLButtonElement, back, title };
}

/** It names the blackouts that the page shows, and so ends none that the operator has not seen. */
const lift = (some: Blackout[]) =>
  order("blackouts/lift", { full_names: some.flatMap(({ full_names }) => full_names) });

/** An order may be repeated, so it goes to every controller at once, and none that has failed holds it up. */
async function order(path: string, request: object) {
  say(output, "…", "dim");
  try {
    const answer = await Promise.any(routes().map((other) => postThrough<Blackouts>(other, path, request)));
    show(answer.blackouts, performance.now());
    const doubt = path !== "blackouts" && answer.unconfirmed;
    say(output, doubt ? `The lift is in effect, but not yet confirmed: ${doubt}.` : "", "warn");
  } catch (failure) {
    const { errors } = failure as AggregateError;
    const outcome = errors.every(isRefused) ? "was refused" : "may not have happened, so press again";
    say(output, `That ${outcome}: ${reason(errors[0])}`, "bad");
  }
}

function show(blackouts: Blackout[], askedAt: number) {
  if (askedAt < toldAt) return;
  [standing, toldAt] = [blackouts, askedAt];
  for (const { camera } of standing) if (camera !== ALL && !rows.has(camera)) rows.set(camera, newRow(camera, camera));
  for (const [camera, { out, back }] of rows) back.hidden = !(out.disabled = isBlackedOut(camera));
  find("#lift-all").hidden = standing.length < 2 && !isBlackedOut(ALL);
  const lines = standing.map(({ camera, since, unconfirmed }) => {
    const what = `${rows.get(camera)?.title ?? "Any new camera"} since ${timeOfDay(since)}`;
    return unconfirmed ? `${what} (not yet confirmed: ${unconfirmed})` : what;
  });
  say(find("#blacked-out"), lines.length ? `Off the fans' screens: ${lines.join("; ")}.` : "");
  find("#blackouts").classList.toggle("on", standing.length > 0);
}

export function followCameras({ cameras }: Status) {
  for (const { name, title } of cameras ?? []) if (!rows.has(name)) rows.set(name, newRow(name, title || name));
  show(standing, toldAt);
}

onListing(async () => {
  const askedAt = performance.now();
  const answer = await call<Blackouts>("GET", "blackouts").catch(() => {}); // the verdict tells of the fault
  if (answer) show(answer.blackouts, askedAt);
});

find("#black-out-all").onclick = () => order("blackouts", { all: true, at: venueNow() });
find("#lift-all").onclick = () => lift(standing);
