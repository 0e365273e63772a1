// Shows captions as a text track of the video element, so that they follow the fan's own settings, and go to full screen with it.
import type { Bytes } from "./feeder";

export interface Cue {
  fromS: number;
  toS: number;
  text: string;
}

/** Each part repeats what is on the screen, and two that meet within this are one cue. */
const MEETS_S = 0.002;
const KEPT_CUES = 200;

const secondsOf = (time: string) => time.split(":").reduce((sum, field) => 60 * sum + Number(field), 0);

/** Reads one part's WebVTT cues, whose times count from the start of their segment. */
export function cuesOf(part: Uint8Array): Cue[] {
  const text = new TextDecoder().decode(part).replace(/\r\n?/g, "\n");
  return [...text.matchAll(/^([\d:]+\.\d+)[ \t]+-->[ \t]+([\d:]+\.\d+).*((?:\n.+)+)/gm)].map(([, from, to, lines]) => ({
    fromS: secondsOf(from),
    toS: secondsOf(to),
    text: lines.slice(1),
  }));
}

export class Captions {
  private readonly track: TextTrack;
  private cues: VTTCue[] = [];

  constructor(video: HTMLVideoElement) {
    this.track = video.addTextTrack("captions");
    this.show(true);
    video.addEventListener("emptied", () => this.clear());
    video.addEventListener("kestrelcaptions", (event) => this.add(...(event as CustomEvent<[Bytes, number]>).detail));
  }

  show(on: boolean): void {
    this.track.mode = on ? "showing" : "hidden";
  }

  /** The part's segment begins at zeroS on the element's timeline. */
  private add(part: Bytes, zeroS: number): void {
    for (const { fromS, toS, text } of cuesOf(part)) {
      let cue = this.cues.find((old) => old.text === text && Math.abs(old.endTime - zeroS - fromS) < MEETS_S);
      if (!cue) {
        this.cues.push((cue = new VTTCue(zeroS + fromS, zeroS + toS, text)));
        this.track.addCue(cue);
      }
      cue.endTime = zeroS + toS;
    }
    this.keep(KEPT_CUES);
  }

  /** Chromium goes on drawing a cue that was on the screen when the source changed, unless its track is disabled meanwhile. */
  private clear(): void {
    const { mode } = this.track;
    this.track.mode = "disabled";
    this.keep(0);
    this.track.mode = mode;
  }

  private keep(newest: number): void {
    for (const cue of this.cues.splice(0, Math.max(0, this.cues.length - newest))) this.track.removeCue(cue);
  }
}
