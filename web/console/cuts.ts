// Sees each press of Cut through to a replay, or to a refusal, on a line of its own.
//
// The origins make one replay of a request, however often it is sent. So a request whose answer is lost is sent again, unchanged,
// through each controller in turn.
// Its name is made of what it asks for, so the same marks and title are also one replay after a reload.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type Lack,
  type ListedReplay,
  Refusal,
  type Replay,
  isRefused,
  isSignedOut,
  pause,
  reason,
  whyNotOffered,
} from "./api";
import { link, make, say } from "./dom";
import { otherConsoles, postThrough, routes } from "./failover";
import { type Listing, onListing, refreshListing } from "./listing";

/** How long a replay is if its start is not marked. */
export const USUAL_S = 16;
/** Two presses within so long, with nothing changed, are one. */
export const DOUBLE_MS = 2000;
const RETRY_MS = 1000;
/** For how long a request is sent again. That outlasts the restart of a machine. */
const PATIENCE_MS = 300_000;
/** The same for one with no end, which would be of a later play if it first reached the origins later. */
const UNDATED_PATIENCE_MS = 3000;
/** For how long the line of a cut that is over outlasts later presses. */
const SHOWN_MS = 30_000;

export interface Play {
  title: string;
  feed: string;
  /** Neither is known for a camera that gives no dates. */
  from?: number;
  to?: number;
  override_blackout?: boolean;
  draft?: boolean;
}

interface Cut {
  play: Play;
  name: string;
  /** Whether the operator marked its end, or took the picture that happened to be on the screen. */
  marked: boolean;
  pressedAt: number;
  line: HTMLElement;
  /** A try has had no clear answer, so fans may have the replay. */
  doubted?: boolean;
  endedAt?: number;
  /** The origins' confirmation. A repeat is confirmed too, whatever has become of the replay since. */
  replay?: Replay;
}

export const seconds = (ms: number) => `${(ms / 1000).toFixed(1)} s`;
export const timeOfDay = (instant: number) =>
  new Date(instant).toLocaleTimeString("en-GB", { timeStyle: "medium" }) + `.${Math.floor((instant % 1000) / 100)}`;

/** The names of replays that have been withdrawn, which are never used again. */
const withdrawn = new Set<string>();

function nameOf({ title, feed, from, to = Date.now(), ...options }: Play): string {
  const digest = sha256(utf8ToBytes(JSON.stringify([title, feed, from, ...Object.keys(options)])));
  const first = `replay-${to.toString(36)}-${bytesToHex(digest).slice(0, 4)}`;
  let name = first;
  for (let n = 2; withdrawn.has(name); n++) name = `${first}-${n}`;
  return name;
}

/** A play as the fragment of an address, which takes it to another console. */
function fragmentOf({ title, feed, from, to }: Play): string {
  return `#${new URLSearchParams({ title, feed, from: String(from ?? ""), to: String(to ?? "") })}`;
}

export function playOf(fragment: string): Play | undefined {
  const fields = new URLSearchParams(fragment.slice(1));
  const [from, to] = ["from", "to"].map((mark) => parseInt(fields.get(mark) ?? "") || undefined);
  return to ? { title: fields.get("title") ?? "", feed: fields.get("feed") ?? "", from, to } : undefined;
}

function tellLack({ camera, from, to, why }: Lack): string {
  const when = from && to ? `, ${seconds(to - from)} from ${timeOfDay(from)}` : "";
  return `${camera}${when}: ${why}`;
}

function tell({ title, feed }: Play, replay: Replay, state: string): [words: string, level: string] {
  const angles = replay.angles ? ` from ${1 + replay.angles.length} angles` : "";
  const lead = replay.feed === feed ? "" : ` Fans see ${replay.feed} first.`;
  const lacks = replay.lacks ? ` Missing or in doubt: ${replay.lacks.map(tellLack).join("; ")}.` : "";
  const aligned = replay.angles && replay.by_arrival ? ` Aligned by arrival: ${replay.by_arrival.join(", ")}.` : "";
  const words = `“${title}” ${state}${angles}, and saved on ${replay.saved_on.join(" and ")}.${lead}${aligned}${lacks}`;
  return [words, lacks ? "warn" : "good"];
}

function tellListed(play: Play, replay: Replay, listed: ListedReplay | undefined): [words: string, level: string] {
  if (!listed) return [`“${play.title}” has been withdrawn, or has expired.`, "warn"];
  const why = whyNotOffered(listed);
  if (why && listed.unapproved) return tell(play, replay, "awaits approval under Replays and events. It was cut");
  if (why) return [`“${listed.title}” was cut, but fans are not offered it: ${why}. See Replays and events.`, "warn"];
  return tell(play, replay, `is on fans' screens${listed.title === play.title ? "" : ` as “${listed.title}”`}`);
}

/** Whether a press asks for the same as an earlier one. With no answer yet, an operator presses again while the picture moves on. */
function repeats(cut: Cut, earlier: Cut): boolean {
  if (cut.name === earlier.name) return true;
  const unanswered = earlier.doubted || earlier.endedAt === undefined;
  if (!unanswered || cut.marked || cut.pressedAt - earlier.pressedAt > (earlier.doubted ? 1000 * USUAL_S : DOUBLE_MS))
    return false;
  return nameOf({ ...cut.play, to: 0 }) === nameOf({ ...earlier.play, to: 0 });
}

export class Cuts {
  private cuts: Cut[] = [];

  constructor(private readonly output: Element) {
    onListing((listing) => this.follow(listing));
  }

  /** Resolves to whether this press has led to a replay. */
  async press(play: Play, marked: boolean): Promise<boolean> {
    const pressed: Cut = { play, name: nameOf(play), marked, pressedAt: performance.now(), line: make("p") };
    const cut = this.cuts.find((earlier) => repeats(pressed, earlier)) ?? pressed;
    if (cut !== pressed && cut.endedAt === undefined) {
      const words = `“${play.title}” is already being cut. For another play, change the title or the marks.`;
      say(pressed.line, words, "warn");
      this.show({ ...pressed, name: "", endedAt: pressed.pressedAt });
      return false;
    }
    cut.endedAt = cut.replay = undefined;
    this.show(cut);
    cut.replay = await this.seeThrough(cut);
    cut.endedAt = performance.now();
    if (cut.replay) void refreshListing();
    return cut.replay !== undefined;
  }

  private show(cut: Cut): void {
    const recent = ({ endedAt = Infinity }: Cut) => performance.now() - endedAt < SHOWN_MS;
    this.cuts = [cut, ...this.cuts.filter((other) => other.name !== cut.name && recent(other))];
    this.output.replaceChildren(...this.cuts.map(({ line }) => line));
  }

  /** Only the origins' list says what fans have. */
  private follow({ askedAt, replays, unheard, failure }: Listing): void {
    for (const { play, name, line, replay, endedAt } of this.cuts) {
      if (!replay || askedAt < endedAt!) continue;
      const listed = replays.find(({ full_name }) => full_name.startsWith(`${name}~`));
      const known = !failure && (listed || !unheard);
      say(line, ...(known ? tellListed(play, replay, listed) : tell(play, replay, "was cut")));
    }
  }

  private async seeThrough(cut: Cut): Promise<Replay | undefined> {
    const { play, name, line } = cut;
    const request = { ...play, name, key: name, seconds: play.from ? 0 : USUAL_S };
    const until = performance.now() + (play.to ? PATIENCE_MS : UNDATED_PATIENCE_MS);
    say(line, `Cutting “${play.title}”…`, "dim");
    for (; ; await pause(RETRY_MS)) {
      const errors: unknown[] = [];
      for (const other of routes()) {
        try {
          const replay = await postThrough<Replay>(other, "replays", request);
          say(line, ...tell(play, replay, "was cut"));
          cut.doubted = false;
          return replay;
        } catch (error) {
          // A cut that is in doubt goes on after the next sign-in.
          if (isRefused(error) && !(isSignedOut(error) && cut.doubted)) return void giveUp(cut, error);
          cut.doubted = true;
          errors.push(error);
        }
      }
      const answer = errors.find((error) => error instanceof Refusal) ?? errors[0];
      if (performance.now() > until) return void giveUp(cut, answer);
      tellUnconfirmed(cut, answer);
    }
  }
}

function giveUp(cut: Cut, error: unknown): void {
  const { play, name, line } = cut;
  if (isRefused(error) && error.status === 410) {
    withdrawn.add(name);
    cut.doubted = false;
    return say(line, `“${play.title}” has been withdrawn. To make a new replay of it, press Cut again.`, "warn");
  }
  const outcome = cut.doubted ? "is not confirmed, so look for it among the replays" : "was not cut";
  say(line, `“${play.title}” ${outcome}: ${reason(error)}`, "bad");
}

/** A browser that does not trust the other consoles' certificate reaches none, until the operator opens one. */
function tellUnconfirmed({ play, line }: Cut, error: unknown): void {
  const others = (error instanceof Refusal && !isSignedOut(error)) || !play.to ? [] : otherConsoles();
  const advice = others.length
    ? ". Its footage is soon gone, so open it with its marks and title at another controller, and press Cut there: "
    : "";
  const words = `“${play.title}” is not confirmed yet, and the desk keeps asking: ${reason(error)}${advice}`;
  if (line.firstChild?.textContent === words) return; // the links hold still under the pointer
  say(line, words, "bad");
  for (const other of others) line.append(link(other.name, other.url + fragmentOf(play)), " ");
}
