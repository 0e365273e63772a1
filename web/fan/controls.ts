// The scrubber, and the buttons for pause, steps, speed and live.
import { type Playback, Speed } from "../player/main";
import type { Point } from "../player/playback";
import { byID, setText } from "./dom";
import { type Span, inside, isLive, keyFrameFor, shareOf, timeOf, words } from "./timeline";

const SPEEDS = [
  ["1×", "normal"],
  ["½×", "half"],
  ["¼×", "quarter"],
];

/** What the controls work on. */
export interface Viewing {
  /** Undefined if the browser cannot seek. */
  playback(): Playback | undefined;
  span(): Span | undefined;
  /** Takes a point of the span, which may reach beyond the take on the screen. */
  seek(point: Point): void;
  /** Whether the picture is, by measure, that of now. */
  live(): boolean;
  paused(): boolean;
  toggle(): void;
  goLive(): void;
}

const scrubber = byID<HTMLInputElement>("scrubber");
/** While the fan holds the scrubber, it stands for what it did when they took hold. */
let held: Span | undefined;

function setAttribute(id: string, name: string, value: string): void {
  if (byID(id).getAttribute(name) !== value) byID(id).setAttribute(name, value);
}

function showTime(span: Span | undefined, atMs: number, live: boolean): void {
  const [shown, spoken] = live ? ["Live", "Live"] : span ? words(span, atMs) : ["", ""];
  setText("time", shown);
  scrubber.style.setProperty("--share", `${100 * scrubber.valueAsNumber}%`);
  // A screen reader says each change of the control that it is on.
  if (held || document.activeElement !== scrubber) setAttribute("scrubber", "aria-valuetext", spoken);
}

export function refreshControls(viewing: Viewing): void {
  const [playback, span, live] = [viewing.playback(), viewing.span(), viewing.live()];
  const [point, [speed, spokenSpeed]] = [playback?.showing(), SPEEDS[playback?.speed ?? 0]];
  document.body.classList.toggle("paused", viewing.paused());
  setAttribute("pause", "aria-label", viewing.paused() ? "Play" : "Pause");
  setAttribute("live", "aria-pressed", String(live));
  setAttribute("speed", "aria-label", `${speed}: ${spokenSpeed} speed`);
  setText("speed", speed);
  for (const id of ["scrubber", "back", "forward", "speed"]) byID<HTMLButtonElement>(id).disabled = !playback;
  if (held) return;
  if (live) scrubber.valueAsNumber = 1;
  else if (span && point) scrubber.valueAsNumber = shareOf(span, point.atMs);
  showTime(point && span, point?.atMs ?? 0, live);
}

function letGo(viewing: Viewing): void {
  const [playback, span, wantedMs] = [viewing.playback(), viewing.span(), held && timeOf(held, scrubber.valueAsNumber)];
  const point = playback?.showing() ?? (span?.take && { take: span.take, atMs: span.toMs }); // live, a stopped camera shows nothing
  held = undefined;
  if (!playback || !point || !span || wantedMs === undefined) return;
  if (viewing.live()) {
    if (wantedMs > span.toMs - 100) return;
    return viewing.seek({ ...point, atMs: keyFrameFor(span, point.atMs, Math.min(wantedMs, point.atMs - 1)) });
  }
  if (wantedMs > point.atMs && isLive(span, wantedMs)) return viewing.goLive();
  const atMs = playback.paused ? inside(span, wantedMs) : keyFrameFor(span, point.atMs, wantedMs);
  viewing.seek({ ...point, atMs });
}

function step(viewing: Viewing, frames: number): void {
  const [playback, span] = [viewing.playback(), viewing.span()];
  const atMs = playback?.showing()?.atMs ?? 0;
  const atAnEnd = span && !span.camera && inside(span, atMs + 34 * frames) !== atMs + 34 * frames;
  playback?.step(atAnEnd ? 0 : frames);
}

export function wireControls(viewing: Viewing): void {
  const act = (action: () => void) => () => (action(), refreshControls(viewing));
  byID("pause").onclick = act(viewing.toggle);
  byID("live").onclick = act(viewing.goLive);
  byID("back").onclick = act(() => step(viewing, -1));
  byID("forward").onclick = act(() => step(viewing, 1));
  byID("speed").onclick = act(() => {
    const playback = viewing.playback();
    playback?.setSpeed(playback.speed === Speed.QuarterSpeed ? Speed.FullSpeed : playback.speed + 1);
  });
  scrubber.oninput = () => {
    held ??= viewing.span();
    const atMs = held ? timeOf(held, scrubber.valueAsNumber) : 0;
    showTime(held, atMs, held !== undefined && isLive(held, atMs));
  };
  scrubber.onchange = act(() => letGo(viewing));
  // A thumb that comes back to where it began makes no change.
  scrubber.onpointerup = scrubber.onpointercancel = scrubber.onblur = () => setTimeout(() => (held = undefined), 200);
}
