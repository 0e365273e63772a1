// Small helpers for the page. Text only ever goes in as text, never as HTML.
import { isRefused, reason } from "./api";

export function find<E extends Element = HTMLElement>(selector: string): E {
  return document.querySelector<E>(selector)!;
}

export function make(tag: string, className = "", ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const link = (text: string, href: string) => Object.assign(make("a", "", text), { href, target: "_blank" });

/** Leaves an unchanged element alone, so that a selection in it lasts and a screen reader stays quiet. */
export function say(element: Element, text: string, className = element.className) {
  if (element.textContent !== text) element.textContent = text;
  if (element.className !== className) element.className = className;
}

/** Sets a bar's length without causing a layout. */
export function stretch(bar: HTMLElement, fraction: number) {
  bar.style.transform = `scaleX(${Math.min(fraction || 0, 1).toFixed(2)})`;
}

/** Shows how a change ended. Its name, such as "The drain of e0", opens the words on a failure. */
export async function report(output: Element, change: string, action: () => Promise<string>) {
  say(output, "…", "dim");
  try {
    say(output, await action(), "good");
  } catch (error) {
    const outcome = isRefused(error)
      ? "was refused"
      : "is not confirmed, and may or may not have happened. Look again when the fault is over, or at another controller, before you repeat it. The fault";
    say(output, `${change} ${outcome}: ${reason(error)}`, "bad");
  }
}

export function count(n: number): string {
  return n.toLocaleString("en");
}

export const counted = (n: number, thing: string) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;

export function rate(kbps: number): string {
  return kbps >= 1e6 ? `${(kbps / 1e6).toFixed(1)} Gbit/s` : `${(kbps / 1e3).toFixed(kbps >= 1e5 ? 0 : 1)} Mbit/s`;
}

export const dateOf = (time: number | string) =>
  new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
