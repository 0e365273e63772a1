// The ways to the origins that a cut or a blackout can take: the page's own controller, and then each of the others.
// internal/controller/console/failover.go says how those know the page.
import { CHANGE_MS, type Session, type Status, answerTo, call, overdue, pause, runs } from "./api";
import { onListing } from "./listing";
import { showSession } from "./logins";

/** A cut can rightly take many seconds. So its controller is asked this often whether it still runs. */
const PROBE_EVERY_MS = 500;

/** Another controller's console. */
export interface Console {
  name: string;
  url: string;
}

let others: Console[] = [];
let pass: string | undefined;
/** The controller's clock when performance.now was 0. */
let timeOrigin = performance.timeOrigin;

/** The time by the venue's clock, which capture times follow. The browser's may be anything. */
export const venueNow = () => Math.floor(timeOrigin + performance.now());

export const otherConsoles = () => others;

/** Keeps what is needed for the time when this controller answers no more. */
export function followConsoles({ controllers, via }: Status) {
  others = controllers
    .filter((c) => c.name !== via && c.console)
    .map((c) => ({ name: c.name, url: `https://${c.console}/` }));
}

export const askSession = () =>
  call<Session>("GET", "session").then(
    (session) => {
      [pass, timeOrigin] = [session.desk_pass, Date.parse(session.now) - performance.now()];
      showSession(session);
    },
    () => {},
  );

// Another tab may have begun a new session meanwhile, so the pass is asked for as often as the replays are.
onListing(askSession);

export const forgetPass = () => ((pass = undefined), showSession());

/** The consoles to ask in turn. Undefined stands for the page's own. */
export const routes = (): (Console | undefined)[] => [undefined, ...(pass ? others : [])];

export async function postThrough<T>(other: Console | undefined, path: string, request: object): Promise<T> {
  const over = new AbortController();
  void abortWhenSilent(other?.url ?? "", over);
  const [url, headers] = other
    ? [`${other.url}api/v1/desk/${path}`, { Authorization: `Bearer ${pass}` }]
    : [`api/v1/${path}`, undefined];
  try {
    return await (
      await answerTo(url, { method: "POST", headers, body: JSON.stringify(request), signal: over.signal })
    ).json();
  } finally {
    over.abort();
  }
}

async function abortWhenSilent(base: string, over: AbortController) {
  for (const until = performance.now() + CHANGE_MS; performance.now() < until;) {
    await pause(PROBE_EVERY_MS);
    if (over.signal.aborted) return;
    if (!(await runs(base))) return over.abort();
  }
  over.abort(overdue("replays"));
}
