// Giving the picture the whole screen. On its side, a tap on the picture hides or shows all the rest.
import { byID } from "./dom";

const sideways = matchMedia("(orientation: landscape)");

/** Upright, the picture is already as wide as the screen. So this turns the page, where the browser lets it. */
async function enter(): Promise<void> {
  await document.documentElement.requestFullscreen();
  await (screen.orientation as { lock?(to: string): Promise<void> }).lock?.("landscape");
}

export function wireFullScreen(video: HTMLVideoElement & { webkitEnterFullscreen?(): void }): void {
  const { classList } = document.body;
  byID("picture").onclick = ({ target }) => {
    if (sideways.matches && !(target as Element).closest("button, select")) classList.toggle("bare");
  };
  byID("full").onclick = () => {
    if (document.fullscreenElement) void document.exitFullscreen();
    else if (document.fullscreenEnabled)
      enter().catch(() => {}); // the fan can still turn the phone
    else video.webkitEnterFullscreen?.();
  };
  document.onfullscreenchange = sideways.onchange = () => {
    const full = Boolean(document.fullscreenElement);
    byID("full").setAttribute("aria-pressed", String(full));
    classList.toggle("bare", full && sideways.matches);
  };
}
