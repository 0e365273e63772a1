// Small helpers for the page. Text only ever goes in as text, never as HTML.

export function find<E extends Element = HTMLElement>(selector: string): E {
  return document.querySelector<E>(selector)!;
}

export function make(tag: string, className = "", ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Leaves an unchanged element alone, so that a selection in it lasts and a screen reader stays quiet. */
export function say(element: Element, text: string, className = element.className) {
  if (element.textContent !== text) element.textContent = text;
  if (element.className !== className) element.className = className;
}

/** Sets a bar's length without causing a layout. */
export function stretch(bar: HTMLElement, fraction: number) {
  bar.style.transform = `scaleX(${Math.min(fraction || 0, 1).toFixed(2)})`;
}

/** Shows how an action ended. */
export async function report(output: Element, action: () => Promise<string>) {
  say(output, "…", "dim");
  try {
    say(output, await action(), "good");
  } catch (error) {
    say(output, (error as Error).message, "bad");
  }
}

export function count(n: number): string {
  return n.toLocaleString("en");
}

export const counted = (n: number, thing: string) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;

export function rate(kbps: number): string {
  return kbps >= 1e6 ? `${(kbps / 1e6).toFixed(1)} Gbit/s` : `${(kbps / 1e3).toFixed(kbps >= 1e5 ? 0 : 1)} Mbit/s`;
}
