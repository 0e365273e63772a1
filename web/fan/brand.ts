// The venue's name, colours and logo.
import type { Venue } from "../player/main";
import { byID, setText } from "./dom";

/** Whether black reads better than white on a colour, by WCAG's contrast. */
function isLight(colour: string): boolean {
  const linear = (at: number) => ((parseInt(colour.slice(at, at + 2), 16) / 255 + 0.055) / 1.055) ** 2.4;
  return 0.2126 * linear(1) + 0.7152 * linear(3) + 0.0722 * linear(5) > 0.179;
}

export function showBrand({ name, background, accent, logo }: Venue): void {
  const { style } = document.documentElement;
  setText("venue", (document.title = name));
  if (background) {
    style.setProperty("--ground", background);
    style.setProperty("--text", isLight(background) ? "#000" : "#fff");
    style.setProperty("--shade", isLight(background) ? "#fff" : "#000");
    style.colorScheme = isLight(background) ? "light" : "dark";
    document.querySelector<HTMLMetaElement>("[name=theme-color]")!.content = background;
  }
  if (accent) {
    style.setProperty("--accent", accent);
    style.setProperty("--on-accent", isLight(accent) ? "#000" : "#fff");
  }
  if (logo)
    byID<HTMLImageElement>("logo").src = document.querySelector<HTMLLinkElement>("[rel=icon]")!.href = "v1/logo";
}
