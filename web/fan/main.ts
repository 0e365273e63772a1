// The fan page. It is opened as https://LINK/#ticket=TICKET, and plays the first camera without a tap.
import { type Angle, type Cue, type Feed, type Playback, across } from "../player/main";
import { identity } from "../player/programme";
import { showBrand } from "./brand";
import { CameraChoice, awaitsDate, withdrawn } from "./camera";
import { type Viewing, refreshControls, wireControls } from "./controls";
import { byID, setText } from "./dom";
import { lengthMs, markWatched, showAngles, showFeeds } from "./feeds";
import { NO_TICKET, OFFLINE, showNotice } from "./notice";
import { type Screen, openScreen } from "./screen";
import { holdPictures } from "./still";
import { type Span, inside } from "./timeline";

const RETRY_MS = 1000;
/** How much longer a replay that has begun is waited for. One that the origins have lost does not end, since none signs that. */
const LOST_MS = 6000;
/** A live picture that has stood still for this long has no instant worth waiting for. */
const STOPPED_MS = 2000;

const video = byID<HTMLVideoElement & { webkitEnterFullscreen?(): void }>("video");
let screen: Screen;
/** The camera or replay that the fan has picked, and the angle of it that is on the screen, which is at first the same. */
let watched: Feed | undefined;
let angle: Feed | Angle | undefined;
let playback: Playback | undefined;
let listed: Feed[] = [];
/** Where the fan goes back to when a replay ends. */
const choice = new CameraChoice();
/** The camera that the fan has tapped, and when, while the change to it waits for a date. Only another pick calls it off. */
let awaited: { camera: Feed; since: number } | undefined;
/** When the picture last moved, or the fan last tapped. */
let moved = { at: performance.now(), time: 0 };
/** How to go on, while the page rests. */
let wake: (() => void) | undefined;

const viewing: Viewing = {
  playback: () => playback,
  span: () => (watched?.length ? spanOf(watched, angle!) : windowOf(playback)),
  live: () => watched?.length === 0 && (playback?.live ?? !video.paused),
  paused: () => playback?.paused ?? video.paused,
  toggle: () => (viewing.paused() ? resume() : pause()),
  goLive: () => void (viewing.live() || backToCamera()),
};

/** Takes the ticket out of the address bar, where it would be shared along with the page. */
function takeTicket(): string | null {
  const ticket = new URLSearchParams(location.hash.slice(1)).get("ticket");
  try {
    if (ticket) localStorage.setItem("ticket", ticket);
    history.replaceState(null, "", location.pathname);
    return localStorage.getItem("ticket");
  } catch {
    return ticket; // the browser keeps nothing for this page, so the address bar must
  }
}

function windowOf(playback: Playback | undefined): Span | undefined {
  const window = playback?.window();
  return window && window.take === playback!.showing()?.take ? { ...window, camera: true } : undefined;
}

/** The part of an angle that shows the same play as its replay. */
function spanOf(replay: Feed, angle: Feed | Angle): Span {
  const fromMs = Math.max(0, across({ take: replay.take, atMs: 0 }, replay, angle)?.atMs ?? 0);
  return { fromMs, toMs: Math.min(fromMs + lengthMs(replay), lengthMs(angle)), camera: false };
}

function tap(feed: Feed, from: Feed | Angle = feed, cue?: Cue): void {
  [watched, angle] = [feed, from];
  playback = screen.play(from.name, cue);
  if (!playback) video.play().catch(() => {}); // the element then shows that it is paused
  if (!awaited) setText("now", feed.title);
  showWatched();
}

function showWatched(): void {
  if (watched) showAngles(watched, changeAngle);
  markWatched((awaited?.camera ?? watched)?.name ?? "", angle?.name ?? "");
}

/** The cue for the instant on the screen, in another angle. */
function sameInstant(to: Feed | Angle): Cue | undefined {
  const cue = playback?.cue();
  const point = angle && across(cue?.point, angle, to);
  return point && { ...cue, point };
}

function changeAngle(to: Feed | Angle): void {
  if (to.name === angle?.name) return;
  const cue = sameInstant(to);
  if (cue) cue.point!.atMs = inside(spanOf(watched!, to), cue.point!.atMs);
  tap(watched!, to, cue);
}

function pick(feed: Feed): void {
  awaited = undefined;
  if (feed.length === 0 && watched?.length === 0 && feed.name !== watched.name) return changeCamera(feed);
  if (feed.length === 0) choice.keep(feed);
  tap(feed);
}

/** The fan stays on the old camera until the same instant can be found in the new one. */
function changeCamera(to: Feed, waitedMs?: number): void {
  const stopped = viewing.live() && performance.now() - moved.at > STOPPED_MS;
  if (stopped || !awaitsDate(playback?.showing(), watched!, to, waitedMs)) {
    awaited = undefined;
    choice.keep(to);
    tap(to, to, sameInstant(to));
  } else if (waitedMs === undefined) {
    awaited = { camera: to, since: performance.now() };
    setText("now", `${to.title} in a moment…`);
    showWatched();
  }
}

function changeIfDated(): void {
  if (!awaited) return;
  const { camera, since } = awaited;
  changeCamera(listed.find((feed) => identity(feed) === identity(camera)) ?? camera, performance.now() - since);
}

const pause = () => (playback ? playback.pause() : video.pause());

function resume(): void {
  if (playback) playback.resume();
  else if (watched) tap(watched, angle);
}

function restart(): void {
  if (watched) tap(watched, angle, viewing.live() ? undefined : playback?.cue());
}

function takeFeeds(feeds: Feed[], firstCameras: Feed[]): void {
  listed = feeds;
  const alike = feeds.filter(({ name, length }) => name === watched?.name && length === watched.length);
  const renewed = alike.find((feed) => identity(feed) === identity(watched!)) ?? alike[0];
  if (renewed) [watched, angle] = [renewed, angle === watched ? renewed : angle]; // it may have new dates, or another take
  showFeeds(feeds, pick, screen.picture);
  showWatched();
  choice.suggest(firstCameras);
  if (!watched && choice.camera) tap(choice.camera);
}

function tryCameras(): void {
  if (!watched || !viewing.live()) return;
  if (screen.live()) return choice.keep(watched);
  choice.waited(performance.now() - moved.at);
  if (choice.camera!.name !== watched.name) tap(choice.camera!);
}

function backToCamera(): void {
  const { camera } = choice;
  if (camera) tap(listed.find(({ name }) => name === camera.name) ?? camera);
  else pause();
}

function leaveIfWithdrawn(): void {
  const begun = video.readyState > video.HAVE_NOTHING;
  if (viewing.paused() || !angle || (begun && listed.length === 0)) return;
  if (withdrawn(angle, listed, performance.now() - moved.at - (begun ? LOST_MS : 0))) backToCamera();
}

function refresh(): void {
  const still = viewing.paused() && video.readyState >= video.HAVE_CURRENT_DATA;
  if (still || video.currentTime !== moved.time) moved = { at: performance.now(), time: video.currentTime };
  showNotice(screen.explain(performance.now() - moved.at));
  refreshControls(viewing);
  changeIfDated();
  tryCameras();
  leaveIfWithdrawn();
  restWhileHidden(); // a page that was opened in a tab behind hears of no change
}

/** A page that is neither seen nor heard gives its share back, and then goes on as it was. */
function restWhileHidden(): void {
  if (!document.hidden || document.pictureInPictureElement) {
    wake?.();
    wake = undefined;
  } else if (watched && video.muted && !viewing.paused()) {
    wake = viewing.live() ? backToCamera : resume;
    pause();
  }
}

function wireVideo(): void {
  video.onloadstart = () => (moved = { at: performance.now(), time: 0 });
  video.onended = () => (playback?.paused ? undefined : backToCamera());
  // The phone's own buttons can pause and play too. A change of source also pauses, but leaves nothing to play.
  // So does a failure, after which the viewing is to start again as the fan had it.
  video.onpause = () => video.paused && !video.ended && !video.error && video.readyState > 0 && playback?.pause();
  video.onplay = () => !video.paused && playback?.resume();
  video.onratechange = () => (video.volume = video.defaultPlaybackRate < 1 ? 0 : 1);
  byID("picture").onclick = () => document.body.classList.toggle("bare");
  byID("sound").onclick = () => {
    video.muted = !video.muted;
    byID("sound").setAttribute("aria-pressed", String(!video.muted));
  };
  byID("full").onclick = () => {
    if (document.fullscreenElement) void document.exitFullscreen();
    else if (document.fullscreenEnabled) void document.documentElement.requestFullscreen();
    else video.webkitEnterFullscreen?.();
  };
}

async function start(ticket: string): Promise<void> {
  const url = new URL(".", location.href).href.slice(0, -1);
  const failed = () => setTimeout(restart, RETRY_MS);
  try {
    screen = await openScreen(video, { url, ticket }, { feeds: takeFeeds, failed });
  } catch {
    showNotice(OFFLINE);
    return void setTimeout(start, RETRY_MS, ticket);
  }
  showBrand(screen.venue);
  wireVideo();
  wireControls(viewing);
  holdPictures(video, byID("still"));
  document.onvisibilitychange = () => (restWhileHidden(), refreshControls(viewing));
  setInterval(refresh, 100);
}

window.onhashchange = () => location.reload(); // the fan has scanned another ticket
const ticket = takeTicket();
if (ticket) void start(ticket);
else showNotice(NO_TICKET);
