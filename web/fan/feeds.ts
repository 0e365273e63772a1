// The buttons for the cameras and the replays.
import type { Feed } from "../player/main";
import { identity } from "../player/programme";
import { byID, element } from "./dom";

const SECONDS_PER_SEGMENT = 2;

/** By the feed's identity. A button outlives a change of the list, so that a new replay cannot swallow a tap. */
let buttons = new Map<string, HTMLButtonElement>();

function button(feed: Feed, tap: (feed: Feed) => void): HTMLButtonElement {
  const made = buttons.get(identity(feed)) ?? element("button", feed.title, element("small", ""));
  const time = new Date(feed.created).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  made.lastChild!.textContent = feed.length > 0 ? `${time} · ${feed.length * SECONDS_PER_SEGMENT} s` : "Live";
  made.dataset.feed = feed.name;
  made.onclick = () => tap(feed);
  return made;
}

/** Shows the feeds in the order given. */
export function showFeeds(feeds: Feed[], tap: (feed: Feed) => void): void {
  const cameras = feeds.filter((feed) => feed.length === 0);
  const replays = feeds.filter((feed) => feed.length > 0);
  const old = buttons;
  buttons = new Map(feeds.map((feed) => [identity(feed), button(feed, tap)]));
  for (const [key, gone] of old) if (!buttons.has(key)) gone.remove();
  place(byID("cameras"), cameras);
  place(byID("replays"), replays);
}

function place(list: HTMLElement, feeds: Feed[]): void {
  feeds.forEach((feed, i) => {
    const wanted = buttons.get(identity(feed))!;
    if (list.children[i] !== wanted) list.insertBefore(wanted, list.children[i] ?? null);
  });
}

export function markWatched(name: string): void {
  for (const button of buttons.values()) button.setAttribute("aria-pressed", String(button.dataset.feed === name));
}
