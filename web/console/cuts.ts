// Sees each press of Cut through to a replay, or to a refusal, on a line of its own.
//
// The origins make one replay of a request, however often it is sent. So a request whose answer is lost is sent again, unchanged.
// Its name is made of what it asks for, so the same marks and title are also one replay after a reload.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Lack, Refusal, type Replay, call } from "./api";
import { make, say } from "./dom";

/** How long a replay is if its start is not marked. */
export const USUAL_S = 16;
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
}

export const seconds = (ms: number) => `${(ms / 1000).toFixed(1)} s`;
export const timeOfDay = (instant: number) =>
  new Date(instant).toLocaleTimeString("en-GB", { timeStyle: "medium" }) + `.${Math.floor((instant % 1000) / 100)}`;

function nameOf({ title, feed, from, to = Date.now() }: Play): string {
  const digest = sha256(utf8ToBytes(JSON.stringify([title, feed, from])));
  return `replay-${to.toString(36)}-${bytesToHex(digest).slice(0, 4)}`;
}

function tellLack({ camera, from, to, why }: Lack): string {
  const when = from && to ? `, ${seconds(to - from)} from ${timeOfDay(from)}` : "";
  return `${camera}${when}: ${why}`;
}

function tell({ title, feed }: Play, replay: Replay): string {
  const angles = replay.angles ? ` from ${1 + replay.angles.length} angles` : "";
  const lead = replay.feed === feed ? "" : ` Fans see ${replay.feed} first.`;
  const lacks = replay.lacks ? ` Missing or in doubt: ${replay.lacks.map(tellLack).join("; ")}.` : "";
  return `“${title}” is on fans' screens${angles}, and saved on ${replay.saved_on.join(" and ")}.${lead}${lacks}`;
}

/** Whether a press asks for the same as an earlier one. After no answer, an operator presses again while the picture moves on. */
function repeats(cut: Cut, earlier: Cut): boolean {
  if (cut.name === earlier.name) return true;
  if (!earlier.doubted || cut.marked || cut.pressedAt - earlier.pressedAt > 1000 * USUAL_S) return false;
  return nameOf({ ...cut.play, to: 0 }) === nameOf({ ...earlier.play, to: 0 });
}

/** Whether a failed try has surely made no replay, and another would fail too. One that was signed out goes on after the next sign-in. */
const isFinal = (error: unknown, cut: Cut) =>
  error instanceof Refusal && error.status < 500 && !(error.status === 401 && cut.doubted);

export class Cuts {
  private cuts: Cut[] = [];

  constructor(private readonly output: Element) {}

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
    cut.endedAt = undefined;
    this.show(cut);
    const made = await this.seeThrough(cut);
    cut.endedAt = performance.now();
    return made;
  }

  private show(cut: Cut): void {
    const recent = ({ endedAt = Infinity }: Cut) => performance.now() - endedAt < SHOWN_MS;
    this.cuts = [cut, ...this.cuts.filter((other) => other.name !== cut.name && recent(other))];
    this.output.replaceChildren(...this.cuts.map(({ line }) => line));
  }

  private async seeThrough(cut: Cut): Promise<boolean> {
    const { play, name, line } = cut;
    const request = { ...play, name, key: name, seconds: play.from ? 0 : USUAL_S };
    const until = performance.now() + (play.to ? PATIENCE_MS : UNDATED_PATIENCE_MS);
    say(line, `Cutting “${play.title}”…`, "dim");
    for (;;) {
      try {
        const replay = await call<Replay>("POST", "replays", request);
        say(line, tell(play, replay), replay.lacks ? "warn" : "good");
        cut.doubted = false;
        return true;
      } catch (error) {
        const why = (error as Error).message;
        cut.doubted ||= !isFinal(error, cut);
        if (isFinal(error, cut) || performance.now() > until) {
          const outcome = cut.doubted ? "is not confirmed, so look for it among the replays" : "was not cut";
          say(line, `“${play.title}” ${outcome}: ${why}`, "bad");
          return false;
        }
        say(line, `“${play.title}” is not confirmed yet. The desk keeps asking, so do not cut it again: ${why}`, "bad");
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
