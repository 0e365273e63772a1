// Which camera the page shows while it shows no replay.
//
// Nobody signs the list of feeds, and an honest one lacks a camera while its encoder or the origins restart. So the list
// only suggests where to start. A camera that the fan has picked, or that has played, is left only by a tap.
import { mediaTimeAt, filmedAt, inDoubt } from "../player/dates";
import type { Angle, Feed } from "../player/main";
import { type Point, SEGMENT_MS, across } from "../player/playback";
import type { Span } from "./timeline";
import { openedAt } from "./ticket";

/** How long a suggestion has to play. A start takes 1.5 s at most, even beside a link that holds it up. */
const TRIAL_MS = 2000;

/** The longest that a date is provisional while its camera stays on the air. */
const DATING_MS = 10_000;

/** Enough for every camera of a venue to restart within the window. */
const KEPT_TAKES = 512;

export class CameraChoice {
  camera?: Feed;
  private kept = false;
  private suggestions: Feed[] = [];
  private trials = 0;

  /** Takes one camera from each link. Links take turns, so that one cannot fill every trial. */
  suggest(cameras: Feed[]): void {
    this.suggestions = cameras;
    this.camera ??= cameras[0];
  }

  keep(camera: Feed): void {
    [this.camera, this.kept] = [camera, true];
  }

  /** Moves on if the camera has given nothing for too long. Each round of trials is longer, for a slow network's sake. */
  waited(ms: number): void {
    const { length } = this.suggestions;
    if (this.kept || ms < TRIAL_MS * (1 + Math.floor(this.trials / length))) return;
    if (this.suggestions.every(({ name }) => name === this.camera?.name)) return;
    this.camera = this.suggestions[++this.trials % length];
  }
}

/**
 * Whether to give up a replay, or one of its angles, that has had no picture since its tap. The player cannot end it: with no part it does
 * not know it from a camera that is off the air, and a video with nothing in it never ends.
 */
export const withdrawn = (watched: Feed | Angle, listed: Feed[], waitedMs: number): boolean =>
  watched.length > 0 && waitedMs >= TRIAL_MS && unlisted(watched, listed);

export const unlisted = (watched: Feed | Angle, listed: Feed[]): boolean =>
  !listed.some((feed) => [feed, ...(feed.angles ?? [])].some(({ name }) => name === watched.name));

/**
 * Whether a change of camera is to wait, since it cannot yet be told which picture shows the same instant. Links hear of the final date one
 * after the other, and the camera is undated in between. So a wait that has begun goes on through that.
 */
export function awaitsDate(point: Point | undefined, from: Feed, to: Feed, waitedMs?: number): boolean {
  if (point?.take !== from.take || across(point, from, to)) return false;
  return waitedMs === undefined ? Boolean(from.provisional || to.provisional) : waitedMs < DATING_MS;
}

/** A camera that has just come is listed as off the air too, until its first part. So one with a provisional date gets a trial. */
export const hasStopped = (camera: Feed, waitedMs = 0): boolean | undefined =>
  camera.offAir && (!camera.provisional || waitedMs > TRIAL_MS);

/** The cameras' takes, also those that have left the list, as a paused one may. */
export class EarlierTakes {
  private takes: Feed[] = [];

  /** A camera has no dates while links differ on its take, as they do just when that changes. */
  note(listed: Feed[]): void {
    const dated = listed.filter((feed) => feed.length === 0).flatMap(datedTakes);
    const others = this.takes.filter(
      ({ name, take }) => !dated.some((feed) => feed.name === name && feed.take === take),
    );
    this.takes = [...dated, ...others].slice(0, KEPT_TAKES);
  }

  /** The camera as it was listed with a point's take. */
  of<T extends Feed | Angle>(camera: T, point?: Point): T | Feed {
    return [camera, ...this.takes].find(({ name, take }) => name === camera.name && take === point?.take) ?? camera;
  }

  /** When a point was filmed, or 0. */
  filmed(camera: Feed | Angle, point?: Point): number {
    return filmedAt(datesOf(this.of(camera, point)), point?.atMs ?? 0);
  }

  /** The same instant in the newest take of another camera that had begun by then, or for a live viewing in its present take. */
  across(point: Point | undefined, from: Feed | Angle, to: Feed | Angle, live = false): Point | undefined {
    const shown = this.of(from, point);
    const instant = this.filmed(from, point);
    const begun = [to, ...this.takes].find((take) => take.name === to.name && datesOf(take)[0]?.filmed <= instant);
    return across(point, shown, live ? to : (begun ?? to));
  }

  /** Whether a point's date may be wrong. */
  doubts(camera: Feed | Angle, point: Point): boolean {
    return inDoubt(this.of(camera, point), point.atMs);
  }
}

const datesOf = ({ provisional, dates }: Partial<Feed>) => provisional ?? dates ?? [];

const datedTakes = (camera: Feed) => [camera, ...(camera.before ?? [])].filter((take) => datesOf(take).length > 0);

/**
 * How far back a camera can be sought, with its earlier takes, in the media time of one take's window. That is no further than
 * the ticket opens it, since an edge would neither send older footage nor say why.
 */
export function reachMs(camera: Feed, { take, fromMs, toMs }: Omit<Span, "camera">, ticket = ""): number {
  const takes = datedTakes(camera);
  const shown = takes.find((other) => other.take === take);
  if (!shown) return fromMs;
  const firstMs = mediaTimeAt(datesOf(shown), datesOf(takes.at(-1)!)[0].filmed);
  const keptMs = camera.windowMs
    ? Math.min(fromMs, Math.max(firstMs, toMs - camera.windowMs + 2 * SEGMENT_MS))
    : fromMs;
  const opened = openedAt(ticket, camera.name, filmedAt(datesOf(shown), toMs));
  return opened ? Math.max(keptMs, Math.min(mediaTimeAt(datesOf(shown), opened + SEGMENT_MS), toMs - 1)) : keptMs;
}

/** Takes a time before or after its take to the key frame of that instant in another, or to where the camera returned. */
export function amongTakes(camera: Feed, point: Point): Point {
  const takes = datedTakes(camera).reverse();
  const shown = takes.find(({ take }) => take === point.take);
  const instant = shown && filmedAt(datesOf(shown), point.atMs);
  if (!instant || !camera.before) return point;
  const unended = takes.filter((take) => !take.endMs || instant < filmedAt(datesOf(take), take.endMs - 1));
  const startMs = (take: Feed) => datesOf(take)[0].seq * SEGMENT_MS;
  if (unended.length === 0 || (unended.includes(shown) && point.atMs >= startMs(shown))) return point;
  const atMs = Math.max(startMs(unended[0]), mediaTimeAt(datesOf(unended[0]), instant));
  return { take: unended[0].take, atMs: atMs - (atMs % SEGMENT_MS) };
}

/** For how long a camera has been off the air since a picture. Its media time leaves that out. */
export function offAirSinceMs(camera: Feed, point: Point | undefined): number {
  const [dates, last] = [datesOf(camera), datesOf(camera).at(-1)];
  if (!last || point?.take !== camera.take || !filmedAt(dates, point.atMs)) return 0;
  return Math.max(0, filmedAt([last], point.atMs) - filmedAt(dates, point.atMs));
}

/** What a window's end leaves out of the time since a picture. Holes after its `heardMs` are in it already. */
export const uncountedMs = (camera: Feed, { take, heardMs }: { take: number; heardMs: number }, atMs: number): number =>
  offAirSinceMs(camera, { take, atMs }) - offAirSinceMs(camera, { take, atMs: heardMs - 1 });
