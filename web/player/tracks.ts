// A fan's choice of sound and captions. The fan page loads this only when it is needed, so it imports little but types.
//
// The phone picks side tracks by number, and a number may mean another commentary in the next take. So the choice is kept as labels,
// and is looked up again in each take's signed list of tracks.
import { Captions } from "./captions";
import type { Link } from "./discovery";
import { ALL_SOUNDS, FIRST_CAPTIONS, FIRST_SOUND } from "./generated";
import type { Header } from "./header";
import { type ID, type Rendition, type Tracks, fullName, pick } from "./media";
import type { Playback } from "./playback";

/** A sound track or captions. */
export interface Track {
  /** Its name within its take, such as sound1 or captions0. */
  track: string;
  kind: "sound" | "captions";
  label?: string;
  /** A tag such as en or pt-BR. */
  language?: string;
  /** "description" is audio description. */
  role?: string;
}

/** What a fan wants. With no sound it is the first, and with no captions they are off. */
export interface Choice {
  sound?: Partial<Track>;
  captions?: Partial<Track>;
}

/** What a chooser needs of the client. */
export interface Tuner {
  /** Sets the side tracks from the next viewing on. */
  tune(sides: Tracks): void;
  /** The fittest first. */
  sources(): Link[];
  vouched(name: Rendition, signed: string, bytes: Uint8Array): boolean;
}

const PATIENCE_MS = 2000;
const KEPT_TAKES = 64;

const bitOf = (t?: Track) =>
  t ? 1 << ((t.kind === "sound" ? FIRST_SOUND : FIRST_CAPTIONS) + Number(t.track.slice(t.kind.length))) : 0;

/** The track that is most like a wanted one. Audio description is never taken for a commentary, nor the reverse. */
function nearest(tracks: Track[], wanted: Partial<Track>): Track | undefined {
  const same = (key: keyof Track) => (t: Track) => wanted[key] !== undefined && t[key] === wanted[key];
  const describes = (t: Partial<Track>) => t.role === "description";
  const alike = tracks.filter((t) => describes(t) === describes(wanted));
  const named = tracks.filter(same("label"));
  return (
    named.find(same("track")) ??
    named[0] ??
    alike.find(same("language")) ??
    (describes(wanted) ? alike[0] : wanted.label || wanted.language ? undefined : tracks.find(same("track")))
  );
}

/** Which of a take's tracks play for a choice. Any captions are better than none, for a fan who wants some. */
export function resolve(tracks: Track[], choice: Choice): { sound?: Track; captions?: Track } {
  const [sounds, texts] = ["sound", "captions"].map((kind) => tracks.filter((t) => t.kind === kind));
  return {
    sound: (choice.sound && nearest(sounds, choice.sound)) ?? sounds[0],
    captions: choice.captions && (nearest(texts, choice.captions) ?? texts[0]),
  };
}

export class TrackChooser {
  choice: Choice = {};
  private readonly lists = new Map<string, Promise<Track[]>>();
  private sides: Tracks = 0;
  private shown?: { video: HTMLVideoElement; captions: Captions };
  /** The take for which the choice was last looked up, and the count of look-ups. */
  private settledFor = "";
  private turns = 0;

  constructor(
    private readonly tuner: Tuner,
    private readonly watching: () => { video: HTMLVideoElement; playback: Playback } | undefined,
  ) {}

  /** A take's sound tracks and captions. It fails if no link gives a list that an origin has signed. */
  list(id: ID): Promise<Track[]> {
    const name = fullName(id);
    if (!this.lists.has(name)) {
      const asked = this.fetch(id);
      asked.catch(() => this.lists.delete(name));
      this.lists.set(name, asked);
    }
    if (this.lists.size > KEPT_TAKES) this.lists.delete(this.lists.keys().next().value!);
    return this.lists.get(name)!;
  }

  /** Takes effect at once, and holds for every later feed. */
  async choose(choice: Choice): Promise<void> {
    [this.choice, this.settledFor] = [choice, ""];
    this.shown?.captions.show(Boolean(choice.captions));
    await this.follow();
  }

  /** Is to be called often while something plays. It starts again at the same instant if another track is to play. */
  async follow(): Promise<void> {
    const { video, playback } = this.watching() ?? {};
    const last = playback?.last;
    if (!video || !last || this.settledFor === fullName(last)) return;
    const [turn, { choice }] = [++this.turns, this];
    this.settledFor = fullName(last);
    const tracks = choice.sound || choice.captions ? await this.list(last).catch(() => undefined) : [];
    if (turn !== this.turns) return;
    if (!tracks || this.watching()?.playback !== playback) return void (this.settledFor = "");
    if (choice.captions && this.shown?.video !== video) this.shown = { video, captions: new Captions(video) };
    const { sound, captions } = resolve(tracks, choice);
    const was = this.sides;
    this.tuner.tune((this.sides = bitOf(sound) | bitOf(captions)));
    if (soundOf(last, was) !== soundOf(last, this.sides) || bitOf(captions) & ~was) playback.start(playback.cue());
  }

  private async fetch(id: ID): Promise<Track[]> {
    for (const { url } of this.tuner.sources()) {
      const address = `${url}/v1/feeds/${encodeURIComponent(fullName(id))}/tracks`;
      const text = await fetch(address, { signal: AbortSignal.timeout(PATIENCE_MS) })
        .then((response) => response.text())
        .catch(() => "");
      // The signature is of the layout's very bytes, which parsing would not give back.
      const [, layout, signed] = /^\{"layout":(.*),"signed":"([\w+/=]*)"\}\s*$/.exec(text) ?? [];
      const name = { feed: `${id.feed}/tracks`, take: id.take, rung: 0 };
      if (layout && this.tuner.vouched(name, signed, new TextEncoder().encode(layout)))
        return JSON.parse(layout).tracks.filter((t: Track) => t.track.startsWith(t.kind));
    }
    throw new Error("no link gave a signed list of tracks");
  }
}

const soundOf = ({ sides }: Header, wanted: Tracks) => pick(sides, wanted) & ALL_SOUNDS;
