// The fan page. It is opened at the venue's address, with or without #ticket=TICKET, and plays the first camera that is on the air without a tap.
import { type Angle, type Cue, type Feed, type Playback } from "../player/main";
import { identity } from "../player/programme";
import { claimsOf } from "../player/seal";
import { showBrand } from "./brand";
import {
  CameraChoice,
  EarlierTakes,
  amongTakes,
  awaitsDate,
  hasStopped,
  offAirSinceMs,
  reachMs,
  uncountedMs,
  unlisted,
  withdrawn,
} from "./camera";
import { type Viewing, refreshControls, wireControls } from "./controls";
import { byID, setText } from "./dom";
import { askAtDoor, seemsExpired } from "./door";
import { markWatched, showAngles, showFeeds } from "./feeds";
import { wireFullScreen } from "./fullscreen";
import { NO_TICKET, OFFLINE, QUIET_MS, SLATE, remark, showNotice } from "./notice";
import { type Screen, openScreen } from "./screen";
import { holdPictures } from "./still";
import { forGood, forThisTab } from "./storage";
import { Tickets } from "./ticket";
import { type Span, inside, jumpWords, spanOf } from "./timeline";

const RETRY_MS = 1000;
/** How much longer a replay that has begun is waited for. One that the origins have lost does not end, since none signs that. */
const LOST_MS = 6000;
/** A live picture that has stood still for this long has no instant worth waiting for. */
const STOPPED_MS = 2000;
/** The least time between two tries to replace a ticket that is refused. */
const RENEW_MS = 30_000;
/** The least time between two changes of camera. Each costs a link about six messages, and it hangs up on more than 30 a second. */
const CHANGE_MS = 250;

const url = new URL(".", location.href).href.slice(0, -1);
const justEntered = Date.now() < Number(forThisTab?.getItem("entered")) + RENEW_MS;
let renewAtMs = justEntered || !forThisTab ? RENEW_MS : 0;
let startLink = forGood?.getItem("start");
const video = byID<HTMLVideoElement>("video");
let screen: Screen;
/** The camera or replay that the fan has picked, and the angle of it that is on the screen, which is at first the same. */
let watched: Feed | undefined;
let angle: Feed | Angle | undefined;
/** The replay that is on the screen, or was a moment ago. */
let lately: { replay: Feed | Angle; lead: Feed; until: number } | undefined;
let playback: Playback | undefined;
/** The last playback of this camera that learned its window. A live one does not, while the camera is off the air. */
let informed: Playback | undefined;
let listed: Feed[] = [];
const earlier = new EarlierTakes();
/** Where the fan goes back to when a replay ends. */
const choice = new CameraChoice();
/** The camera that the fan has tapped, while the change to it waits: for its turn, or since some time for a date. Only another pick calls it off. */
let awaited: { camera: Feed; since?: number } | undefined;
let nextChangeAt = 0;
/** When the picture last moved, or the fan last tapped. */
let moved = { at: performance.now(), time: 0 };
/** The page has stopped for a blackout, so that it plays nothing under the slate, and is not counted as stalled. */
let slated = false;
/** How to go on, while the page rests. */
let wake: (() => void) | undefined;

const viewing: Viewing = {
  playback: () => playback,
  span: () => (watched?.length ? spanOf(watched, angle!) : windowOf(playback)),
  seek: (point) => playback!.seek(amongTakes(watched!, point)),
  live: isLive,
  paused: () => playback?.paused ?? video.paused,
  toggle: () => (viewing.paused() ? resume() : pause()),
  goLive: () => (playback && (isLive() || onlyLate()) ? playback.catchUp() : backToCamera()),
};

/** Whether the fan wants a camera live, which the picture may or may not be. */
const following = () => watched?.length === 0 && (playback?.live ?? !video.paused);
const stillMs = () => performance.now() - moved.at;

function isLive(): boolean {
  if (!following() || stillMs() > QUIET_MS) return false;
  const behindMs = playback?.behindMs();
  if (behindMs === undefined) return !watched!.offAir;
  return behindMs + offAirSinceMs(watched!, playback!.showing()) <= playback!.liveWithinMs();
}

/** Whether a camera plays well, however far behind. A seek then gets to its delay, where a tap on a slow path may not. */
function onlyLate(): boolean {
  if (!following() || stillMs() > QUIET_MS || watched!.offAir) return false;
  return playback!.showing()?.take === watched!.take && !offAirSinceMs(watched!, playback!.showing());
}

/** Whether the fan has seen all that there is of a camera that is off the air. Nobody signs the list, so a live picture overrules it. */
function ranOut(): boolean {
  return Boolean(watched?.offAir) && (stillMs() > QUIET_MS || (following() && !isLive()));
}

/** Takes the ticket out of the address bar, where it would be shared along with the page, unless the browser keeps nothing. */
function takeTickets(): Tickets {
  const scanned = new URLSearchParams(location.hash.slice(1)).get("ticket");
  if (forGood) history.replaceState(null, "", location.pathname);
  if (scanned) forThisTab?.removeItem("camera");
  return new Tickets(scanned, forGood);
}

function settleTicket(): void {
  const [answer, nowMs] = [screen.ticket(), performance.now()];
  if (tickets.givesUp(answer, nowMs)) {
    forThisTab?.setItem("remark", "That ticket was not accepted, so your earlier one is used.");
    renewAtMs = Infinity;
    location.reload();
  } else if (answer === "refused" && tickets.refused(nowMs) && nowMs >= renewAtMs) {
    renewAtMs = Infinity;
    void enter(() => {}).then((ticket) => (ticket ? location.reload() : (renewAtMs = nowMs + RENEW_MS)));
  }
}

/** Gets a new ticket, or goes to the venue's ticketing for one, if the venue allows either. */
async function enter(waiting = showNotice): Promise<string | undefined> {
  const { ticket, start, signIn } = await askAtDoor(url, waiting);
  if (ticket || signIn) forThisTab?.setItem("entered", String(Date.now()));
  if (signIn) location.assign(signIn);
  if (!ticket) return undefined;
  tickets.keep(ticket);
  forGood?.setItem("start", (startLink = String(start)));
  return ticket;
}

async function arrive(): Promise<void> {
  const { current } = tickets;
  const needs = !current || (!justEntered && seemsExpired(current, Date.now()));
  const ticket = (needs && (await enter())) || current;
  if (ticket) await start(ticket);
  else showNotice(NO_TICKET);
}

function windowOf(playback: Playback | undefined): Span | undefined {
  const window = playback?.window() ?? informed?.window();
  return window && window.take === (playback!.showing() ?? window).take
    ? {
        ...window,
        fromMs: reachMs(watched!, window, tickets.current ?? ""),
        camera: true,
        liveMs: playback!.liveWithinMs(),
        offAirSinceMs: (atMs) => uncountedMs(earlier.of(watched!, { take: window.take, atMs }), window, atMs),
      }
    : undefined;
}

function tap(feed: Feed, from: Feed | Angle = feed, cue?: Cue): void {
  informed = feed.name !== watched?.name ? undefined : playback?.window() ? playback : informed;
  [watched, angle, slated] = [feed, from, false];
  playback = screen.play(from.name, cue);
  if (!playback) video.play().catch(() => {}); // the element then shows that it is paused
  if (!awaited) setText("now", feed.title);
  showWatched();
}

function showWatched(): void {
  if (watched) showAngles(watched, changeAngle);
  markWatched((awaited?.camera ?? watched)?.name ?? "", angle?.name ?? "");
}

/** The cue for the instant on the screen, in another angle, or the nearest in its span. The fan is told if it may show another. */
function sameInstant(to: Feed | Angle, span?: Span): Cue | undefined {
  const cue = playback?.cue();
  if (!angle || !cue?.point) return undefined;
  const point = earlier.across(cue.point, angle, to, cue.live);
  if (point && span) point.atMs = inside(span, point.atMs);
  if (point ? earlier.doubts(angle, cue.point) || earlier.doubts(to, point) : !cue.live)
    remark("These angles may be out of step.");
  const jump = point && !following() && jumpWords(earlier.filmed(angle, cue.point), earlier.filmed(to, point));
  if (jump) remark(jump);
  return point && { ...cue, point };
}

function changeAngle(to: Feed | Angle): void {
  if (to.name !== angle?.name) tap(watched!, to, sameInstant(to, spanOf(watched!, to)));
}

function pick(feed: Feed): void {
  awaited = undefined;
  if (feed.length > 0) return tap(feed);
  forThisTab?.setItem("camera", feed.name);
  if (slated) return (choice.keep(feed), tap(feed));
  if (watched?.length === 0 && feed.name !== watched.name) return changeCamera(feed);
  choice.keep(feed);
  if (watched?.length !== 0) return tap(feed);
  setText("now", feed.title); // it is on the screen already, and keeps its place
  showWatched();
}

/** The fan stays on the old camera until the same instant can be found in the new one. */
function changeCamera(to: Feed, waitedMs?: number): void {
  const point = playback?.showing();
  const afresh = following() && (stillMs() > STOPPED_MS || watched!.offAir || hasStopped(to, waitedMs));
  const tooSoon = performance.now() < nextChangeAt;
  if (!tooSoon && (afresh || !awaitsDate(point, earlier.of(watched!, point), to, waitedMs))) {
    [awaited, nextChangeAt] = [undefined, performance.now() + CHANGE_MS];
    choice.keep(to);
    tap(to, to, afresh ? undefined : sameInstant(to));
  } else if (waitedMs === undefined) {
    awaited = { camera: to, since: tooSoon ? undefined : performance.now() };
    setText("now", tooSoon ? to.title : `${to.title} in a moment…`);
    showWatched();
  }
}

function changeIfAwaited(): void {
  if (!awaited) return;
  const { camera, since } = awaited;
  changeCamera(
    listed.find((feed) => identity(feed) === identity(camera)) ?? camera,
    since && performance.now() - since,
  );
}

const pause = () => (playback ? playback.pause() : video.pause());

function resume(): void {
  if (playback) playback.resume();
  else if (watched) tap(watched, angle);
}

function restart(): void {
  if (watched) tap(watched, angle, following() ? undefined : playback?.cue());
}

function takeFeeds(feeds: Feed[], firstCameras: Feed[]): void {
  earlier.note(feeds);
  listed = feeds;
  const alike = feeds.filter(({ name, length }) => name === watched?.name && length === watched.length);
  const renewed = alike.find((feed) => identity(feed) === identity(watched!)) ?? alike[0];
  if (renewed) [watched, angle] = [renewed, angle === watched ? renewed : angle]; // it may have new dates, or another take
  showFeeds(feeds, pick, screen.picture);
  showWatched();
  choice.suggest(firstCameras);
  if (watched) return;
  const picked = feeds.find(({ name, length }) => length === 0 && name === forThisTab?.getItem("camera")); // before a reload
  if (picked && !picked.offAir) choice.keep(picked);
  if (choice.camera) backToCamera();
}

function tryCameras(): void {
  if (!watched || !following()) return;
  if (screen.live() && !watched.offAir) return choice.keep(watched);
  choice.waited(stillMs());
  if (choice.camera!.name !== watched.name) backToCamera();
}

function backToCamera(): void {
  const { camera } = choice;
  if (camera) tap(listed.find(({ name }) => name === camera.name) ?? camera);
  else pause();
}

/** The phone hears of a withdrawal only while it fetches, and then just ends the replay. So the page asks about one that has left the list. */
async function leaveIfWithdrawn(): Promise<void> {
  if (angle?.length) lately = { replay: angle, lead: watched!, until: performance.now() + 2 * RETRY_MS };
  if (!lately || performance.now() > lately.until) return;
  const { replay, lead } = lately;
  const gone = async () => (await screen.gone(lead)) || (replay !== lead && (await screen.gone(replay)));
  if (!unlisted(replay, listed)) {
    // A paused phone does not notice an outage, which its list may not have survived. One link's word alone takes nothing down.
    if (viewing.paused() && !document.hidden && (await gone())) screen.relist();
    return;
  }
  if (!(await gone())) return;
  lately = undefined;
  remark("That replay has been taken down.");
  if (angle === replay) backToCamera();
}

function leaveIfLost(): void {
  const begun = video.readyState > video.HAVE_NOTHING;
  if (viewing.paused() || !angle || (begun && listed.length === 0)) return;
  if (withdrawn(angle, listed, stillMs() - (begun ? LOST_MS : 0))) backToCamera();
}

function remarkOnSkips(): void {
  const [earlierMs, skippedMs] = [playback?.earlierMs(), playback?.skippedMs()];
  if (earlierMs) remark(`Went back ${Math.round(earlierMs / 1000)} s: ${watched!.title} is delayed.`);
  if (!skippedMs || following()) return;
  const much = skippedMs === Infinity ? "ahead" : `${Math.round(skippedMs / 1000)} s`;
  remark(`Skipped ${much}: that part is ${watched?.length ? "missing" : "no longer available"}.`);
}

function stopForSlate(): void {
  slated = true;
  if (!viewing.paused()) pause();
}

function refresh(): void {
  const still = viewing.paused() && video.readyState >= video.HAVE_CURRENT_DATA;
  if (still || video.currentTime !== moved.time) moved = { at: performance.now(), time: video.currentTime };
  if (watched?.blackout) stopForSlate();
  else if (slated) tap(watched!);
  showNotice(slated ? SLATE : screen.explain(stillMs(), ranOut()));
  remarkOnSkips();
  settleTicket();
  refreshControls(viewing);
  changeIfAwaited();
  tryCameras();
  leaveIfLost();
  restWhileHidden(); // a page that was opened in a tab behind hears of no change
}

/** A page that is neither seen nor heard gives its share back, and then goes on as it was. */
function restWhileHidden(): void {
  if (!document.hidden || document.pictureInPictureElement) {
    wake?.();
    wake = undefined;
  } else if (watched && video.muted && !viewing.paused()) {
    wake = following() ? backToCamera : resume;
    pause();
  }
}

function wireVideo(): void {
  video.onloadstart = () => (moved = { at: performance.now(), time: 0 });
  video.onended = () => (playback?.paused ? undefined : backToCamera());
  video.onratechange = () => (video.volume = video.defaultPlaybackRate < 1 ? 0 : 1);
  byID("sound").onclick = () => {
    video.muted = !video.muted;
    byID("sound").setAttribute("aria-pressed", String(!video.muted));
  };
  wireFullScreen(video);
}

/** Only a secure page has service workers, and the fan may forbid them. A reload then needs the server that the page came from. */
const keepForReload = () => navigator.serviceWorker?.register("worker.js").catch(() => {});

async function start(ticket: string): Promise<void> {
  const failed = () => setTimeout(restart, RETRY_MS);
  try {
    screen = await openScreen(
      video,
      { url, ticket, start: startLink ? Number(startLink) : undefined },
      { feeds: takeFeeds, failed },
    );
  } catch {
    showNotice(OFFLINE);
    return void setTimeout(start, RETRY_MS, ticket);
  }
  showBrand(screen.venue);
  setText("subject", String(claimsOf(ticket).sub));
  wireVideo();
  wireControls(viewing);
  holdPictures(video, byID("still"));
  document.onvisibilitychange = () => (restWhileHidden(), refreshControls(viewing));
  setInterval(refresh, 100);
  setInterval(leaveIfWithdrawn, RETRY_MS);
  setTimeout(keepForReload, RETRY_MS); // the first picture goes first
}

window.onhashchange = () => location.reload(); // the fan has scanned another ticket
const tickets = takeTickets();
void arrive();
const leftToSay = forThisTab?.getItem("remark");
if (leftToSay) remark(leftToSay);
forThisTab?.removeItem("remark");
