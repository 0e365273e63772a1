// The fan page. It is opened as https://LINK/#ticket=TICKET, and plays the first camera without a tap.
import type { Feed } from "../player/main";
import { CameraChoice, withdrawn } from "./camera";
import { byID, setText } from "./dom";
import { markWatched, showFeeds } from "./feeds";
import { NO_TICKET, OFFLINE, PAUSED, showNotice } from "./notice";
import { type Screen, openScreen } from "./screen";

const RETRY_MS = 1000;

const video = byID<HTMLVideoElement & { webkitEnterFullscreen?(): void }>("video");
let screen: Screen;
let watched: Feed | undefined;
let listed: Feed[] = [];
/** Where the fan goes back to when a replay ends. */
const choice = new CameraChoice();
let paused = false;
/** When the picture last moved, or the fan last tapped. */
let moved = { at: performance.now(), time: 0 };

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

function tap(feed: Feed): void {
  watched = feed;
  paused = false;
  moved = { at: performance.now(), time: 0 };
  screen.play(feed.name);
  video.play().catch((error) => error.name === "NotAllowedError" && pause()); // as in an iPhone's low power mode
  setText("now", feed.title);
  markWatched(feed.name);
}

function pick(feed: Feed): void {
  if (feed.length === 0) choice.keep(feed);
  tap(feed);
}

function pause(): void {
  paused = true;
  screen.stop();
}

function resume(): void {
  if (watched) tap(watched);
}

function takeFeeds(feeds: Feed[], firstCameras: Feed[]): void {
  listed = feeds;
  showFeeds(feeds, pick);
  markWatched(watched?.name ?? "");
  choice.suggest(firstCameras);
  if (!watched && choice.camera) tap(choice.camera);
}

function tryCameras(): void {
  if (paused || watched?.length !== 0) return;
  if (screen.live()) return choice.keep(watched);
  choice.waited(performance.now() - moved.at);
  if (choice.camera!.name !== watched.name) tap(choice.camera!);
}

function leaveReplay(): void {
  if (choice.camera) tap(choice.camera);
  else pause();
}

function leaveIfWithdrawn(): void {
  if (paused || !watched || video.readyState > video.HAVE_NOTHING) return;
  if (withdrawn(watched, listed, performance.now() - moved.at)) leaveReplay();
}

function refreshNotice(): void {
  if (video.currentTime !== moved.time) moved = { at: performance.now(), time: video.currentTime };
  showNotice(paused ? PAUSED : screen.explain(performance.now() - moved.at));
}

function wireControls(): void {
  video.onended = leaveReplay;
  // A change of source pauses too, but leaves nothing to play.
  video.onpause = () => video.paused && !video.ended && video.readyState > 0 && pause();
  video.onplay = () => paused && resume();
  document.onvisibilitychange = () => {
    if (!document.hidden) return void (paused && resume());
    if (video.muted) video.pause(); // a page that is neither seen nor heard gives its share back
  };
  byID("resume").onclick = resume;
  byID("sound").onclick = () => {
    video.muted = !video.muted;
    setText("sound", video.muted ? "Sound on" : "Sound off");
  };
  byID("full").onclick = () => (video.requestFullscreen ? video.requestFullscreen() : video.webkitEnterFullscreen?.());
}

async function start(ticket: string): Promise<void> {
  const url = new URL(".", location.href).href.slice(0, -1);
  const failed = () => setTimeout(() => paused || resume(), RETRY_MS);
  try {
    screen = await openScreen(video, { url, ticket }, { feeds: takeFeeds, failed });
  } catch {
    showNotice(OFFLINE);
    return void setTimeout(start, RETRY_MS, ticket);
  }
  setText("venue", (document.title = screen.venue.name));
  wireControls();
  setInterval(refreshNotice, 100);
  setInterval(tryCameras, 100);
  setInterval(leaveIfWithdrawn, 100);
}

window.onhashchange = () => location.reload(); // the fan has scanned another ticket
const ticket = takeTicket();
if (ticket) void start(ticket);
else showNotice(NO_TICKET);
