// The operator's console. It signs in, then asks its controller for the status every slot.
import { Refusal, type Status, call } from "./api";
import { find, report } from "./dom";
import { showChosen } from "./chosen";
import { showEdges } from "./edges";
import { showFigures } from "./figures";
import { showHealth, showSilence } from "./health";
import { showLibrary } from "./library";
import { showLinks } from "./links";
import { showNight } from "./night";
import { runDesk, showFeeds } from "./replay";
import { followViewer, showViewers } from "./search";

const SLOT_MS = 500;
const page = find("main");
const signInForm = find<HTMLFormElement>("#sign-in");
let last: Status | undefined;

function showSignIn(shown: boolean) {
  signInForm.hidden = !shown;
  page.hidden = shown;
}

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
  try {
    last = await call<Status>("GET", "status");
  } catch (error) {
    if (error instanceof Refusal && error.status === 401) return showSignIn(true);
    showSignIn(false);
    if (!page.classList.contains("stale")) showSilence(last);
    return page.classList.add("stale");
  }
  showSignIn(false);
  smooth(last);
  page.classList.remove("stale");
  for (const show of [
    showHealth,
    showFigures,
    showEdges,
    showLinks,
    showChosen,
    showNight,
    showFeeds,
    showLibrary,
    showViewers,
  ])
    show(last);
  await followViewer();
}

signInForm.onsubmit = (event) => {
  event.preventDefault();
  void report(find("#sign-in output"), async () => {
    await call("POST", "session", { password: new FormData(signInForm).get("password") });
    signInForm.reset();
    await refresh();
    return "";
  });
};

find("#sign-out").onclick = () =>
  report(find("#sign-in output"), () => call("DELETE", "session").then(() => "")).then(refresh);

void runDesk();
for (;;) {
  const slot = new Promise((resolve) => setTimeout(resolve, SLOT_MS));
  if (signInForm.hidden && !document.hidden) await refresh();
  await slot;
}
