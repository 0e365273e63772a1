// The walk test's page. It plays a camera as the fan page does, and tests each radio that the phone comes to. See docs/walk-test.md.
import { byID, setText } from "../fan/dom";
import { askAtDoor } from "../fan/door";
import { NO_TICKET, OFFLINE, explain } from "../fan/notice";
import { forGood } from "../fan/storage";
import { type Feed, getVenue } from "../player/discovery";
import { Client } from "../player/kestrel";
import { PathState, type Playback, hasMediaSource } from "../player/main";
import { Results, mbit, seconds } from "./results";
import { Trial } from "./trial";

const LOOK_MS = 50;
/** How long the phone must have been on a radio before that is tested. A roam is not the new radio's fault. */
const SETTLED_MS = 1500;

const url = new URL("..", location.href).href.slice(0, -1);
const video = byID<HTMLVideoElement>("video");
const button = byID<HTMLButtonElement>("begin");
const tell = (words: string[]) => setText("state", words.filter(Boolean).join(". "));

async function getTicket(): Promise<string | undefined> {
  const scanned = new URLSearchParams(location.hash.slice(1)).get("ticket")?.trim();
  const ticket = scanned || forGood?.getItem("walker");
  if (scanned && forGood) {
    forGood.setItem("walker", scanned);
    history.replaceState(null, "", location.pathname);
  }
  return ticket || (await askAtDoor(url, tell)).ticket;
}

/** A link with an address of its own is tested alone, at that address. */
async function connect(ticket: string): Promise<Client> {
  for (;;) {
    const venue = await getVenue(url).catch(() => tell(OFFLINE));
    if (venue)
      return new Client({ ...venue, links: venue.links.filter(({ id }) => id === venue.link) }, { url, ticket });
    await new Promise((wake) => setTimeout(wake, SETTLED_MS));
  }
}

function walk(kestrel: Client, ticket: string): void {
  const { venue } = kestrel;
  const results = new Results(byID("results"), venue.links[0].shared ? venue.edges : venue.links, ticket);
  let camera: Feed | undefined;
  let playback: Playback | undefined;
  let trial: Trial | undefined;
  /** The link that the phone was last heard on, since when, and whether that is still to be tested. */
  let stay = { link: -1, sinceMs: 0, due: false };
  let [walking, rung] = [false, -1];

  setText("venue", venue.name);
  kestrel.onFeeds = (feeds) => (camera = feeds.find((feed) => feed.length === 0 && !feed.offAir));
  kestrel.onPart = ({ header }) => (rung = header.rung);
  addEventListener("pagehide", () => kestrel.leave());
  document.onvisibilitychange = () => {
    stay.due ||= trial !== undefined;
    trial = undefined;
    if (walking && !document.hidden) void navigator.wakeLock?.request().catch(Boolean);
  };
  button.onclick = () => {
    [walking, trial, stay.due, button.textContent] = [true, undefined, true, "Test again"];
    void navigator.wakeLock?.request().catch(Boolean);
    look(); // a phone may play only in answer to a press
  };

  function look(): void {
    const [nowMs, status] = [performance.now(), kestrel.status()];
    const path = status.paths.find(({ state }) => state === PathState.Up || state === PathState.Elsewhere);
    if (path && path.link !== stay.link) [stay, trial] = [{ link: path.link, sinceMs: nowMs, due: true }, undefined];
    if (trial && !camera) [trial, stay.due] = [undefined, true];
    if (walking && stay.due && path && camera && !document.hidden && (!playback || nowMs > stay.sinceMs + SETTLED_MS)) {
      [trial, stay.due, rung] = [new Trial(nowMs), false, -1];
      playback = kestrel.play(video, camera.name);
    } else if (trial) {
      trial.see(nowMs, rung >= 0 && video.readyState >= video.HAVE_CURRENT_DATA ? video.currentTime : undefined);
      setText("startup", seconds(trial.startMs));
    }
    if (trial && trial.leftMs(nowMs) <= 0) {
      const figures = trial.figures(nowMs, status.ladder[rung], playback!.behindMs());
      results.add({ link: stay.link, edge: status.server, ...figures });
      trial = undefined;
    }
    button.disabled = !camera || !path;
    setText("radio", (path && results.nameOf(path.link)) || "–");
    setText("edge", path ? status.server : "–");
    setText("rate", mbit(status.ladder[rung]));
    setText("delay", seconds(playback?.behindMs()));
    if (!path || status.waiting) tell(explain(status, nowMs - stay.sinceMs, false) ?? ["Connecting…"]);
    else if (!camera) tell(["No camera is on the air, and the test needs one."]);
    else if (trial) tell([`Stand still for ${Math.ceil(trial.leftMs(nowMs) / 1000)} s.`]);
    else if (!walking) tell(["Press Start, and then keep this page open."]);
    else tell([stay.due ? "Stand still." : "Walk on. The next radio is tested by itself."]);
  }
  setInterval(look, LOOK_MS);
}

addEventListener("hashchange", () => location.reload());
if (hasMediaSource()) {
  const ticket = await getTicket();
  if (ticket) walk(await connect(ticket), ticket);
  else tell(NO_TICKET);
} else {
  tell(["This browser has no Media Source, which the test needs", "An iPhone has it from iOS 17.1."]);
}
