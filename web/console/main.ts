// The operator's console. It signs in, then asks its controller for the status every slot.
import { type Status, call, isSignedOut, pause } from "./api";
import { followCameras } from "./blackouts";
import { showChosen } from "./chosen";
import { find } from "./dom";
import { showEdges } from "./edges";
import { askSession, followConsoles } from "./failover";
import { showFigures } from "./figures";
import { showHealth, showSilence } from "./health";
import { followOrigins } from "./library";
import { showLinks } from "./links";
import { keepListing } from "./listing";
import { showNight } from "./night";
import { runDesk } from "./replay";
import { followViewer, showViewers } from "./search";
import { asksPassword, finishLeaving, isLeaving, showSignIn } from "./session";
import "./walk";

const SLOT_MS = 500;
const page = find("main");
let last: Status | undefined;

let recentlySent: Map<string, number>[] = [];

/** A link sends each segment in a burst, so its rate is shown as the mean of the last four slots. */
function smooth(status: Status) {
  const links = [...status.edges, ...status.links];
  recentlySent = [...recentlySent.slice(-3), new Map(links.map((link) => [link.name, link.sent_kbps]))];
  for (const link of links) {
    if (link.state === "down") continue;
    link.sent_kbps = recentlySent.reduce((sum, sent) => sum + (sent.get(link.name) ?? 0), 0) / recentlySent.length;
  }
}

async function refresh() {
  const askedAt = performance.now();
  try {
    last = await call<Status>("GET", "status");
  } catch (error) {
    showSignIn(isSignedOut(error) || asksPassword());
    if (asksPassword()) return;
    if (!page.classList.contains("stale")) showSilence(last);
    return page.classList.add("stale");
  }
  showSignIn(false);
  smooth(last);
  page.classList.remove("stale");
  for (const show of [followConsoles, followOrigins, showHealth, showFigures, showEdges, showLinks, showViewers])
    show(last);
  followCameras(last);
  showChosen(last, askedAt);
  showNight();
  keepListing();
  await followViewer();
}

void askSession();
void runDesk();
for (;;) {
  const slot = pause(SLOT_MS);
  if (isLeaving()) await finishLeaving();
  else if (!document.hidden) await refresh(); // also behind the form, since another tab may sign in
  await slot;
}
