// The buttons for the cameras and the replays.
import type { Feed } from "../player/main";
import { byID, element } from "./dom";

const SECONDS_PER_SEGMENT = 2;
const MOST_REPLAYS = 30;

/** By feed. A button outlives a change of the list, so that a new replay cannot swallow a tap. */
let buttons = new Map<string, HTMLButtonElement>();

function button(feed: Feed, tap: (feed: Feed) => void): HTMLButtonElement {
  const time = new Date(feed.created).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  const detail = feed.length > 0 ? `${time} · ${feed.length * SECONDS_PER_SEGMENT} s` : "Live";
  const made = element("button", feed.title, element("small", detail));
  made.dataset.feed = feed.name;
  made.onclick = () => tap(feed);
  return made;
}

export function showFeeds(feeds: Feed[], tap: (feed: Feed) => void): void {
  const cameras = feeds.filter((feed) => feed.length === 0);
  const replays = feeds
    .filter((feed) => feed.length > 0)
    .sort((a, b) => Date.parse(b.created) - Date.parse(a.created))
    .slice(0, MOST_REPLAYS);
  const old = buttons;
  buttons = new Map([...cameras, ...replays].map((feed) => [feed.name, old.get(feed.name) ?? button(feed, tap)]));
  for (const [name, gone] of old) if (!buttons.has(name)) gone.remove();
  place(byID("cameras"), cameras);
  place(byID("replays"), replays);
}

function place(list: HTMLElement, feeds: Feed[]): void {
  feeds.forEach((feed, i) => {
    const wanted = buttons.get(feed.name)!;
    if (list.children[i] !== wanted) list.insertBefore(wanted, list.children[i] ?? null);
  });
}

export function markWatched(name: string): void {
  for (const [feed, button] of buttons) button.setAttribute("aria-pressed", String(feed === name));
}
