// The buttons for the cameras, the replays and a replay's angles.
import type { Angle, Feed } from "../player/main";
import { identity } from "../player/programme";
import { byID, element } from "./dom";
import { remark } from "./notice";
import { Pictures } from "./pictures";
import { lengthMs } from "./timeline";

/** By the feed's identity. A button outlives a change of the list, so that a new replay cannot swallow a tap. */
let buttons = new Map<string, HTMLButtonElement>();
const pictures = new Pictures();

function newButton(feed: Feed): HTMLButtonElement {
  if (feed.length === 0) return element("button", feed.title);
  const image = element("img");
  image.alt = "";
  return element("button", image, element("span", feed.title), element("small"));
}

function labelCamera(button: HTMLElement, { title, offAir = false }: Feed): void {
  if (button.classList.contains("off-air") === offAir) return;
  button.classList.toggle("off-air", offAir);
  button.textContent = offAir ? `Off air: ${title}` : title;
}

function describe(replay: Feed): string {
  const time = new Date(replay.created).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  const angles = replay.angles?.length ? [`${replay.angles.length + 1} angles`] : [];
  return [time, `${Math.round(lengthMs(replay) / 1000)} s`, ...angles].join(" · ");
}

/** Shows the feeds in the order given. */
export function showFeeds(feeds: Feed[], tap: (feed: Feed) => void, picture: (feed: Feed) => string | undefined): void {
  const cameras = feeds.filter((feed) => feed.length === 0);
  const replays = feeds.filter((feed) => feed.length > 0);
  const old = buttons;
  buttons = new Map(feeds.map((feed) => [identity(feed), old.get(identity(feed)) ?? newButton(feed)]));
  for (const [key, gone] of old) if (!buttons.has(key)) gone.remove();
  for (const feed of feeds) {
    const button = buttons.get(identity(feed))!;
    [button.dataset.feed, button.onclick] = [feed.name, () => tap(feed)];
    if (feed.length === 0) labelCamera(button, feed);
    if (feed.length > 0) button.lastChild!.textContent = describe(feed);
    if (feed.length > 0 && feed.picture) pictures.fill(button.querySelector("img")!, () => picture(feed));
  }
  document.body.classList.add("listed");
  place(byID("cameras"), cameras);
  place(byID("replays"), replays);
  const isNew = ({ name }: Feed) => ![...old.values()].some((button) => button.dataset.feed === name);
  if (old.size > 0 && replays[0] && isNew(replays[0])) remark(`New replay: ${replays[0].title}`);
}

function place(list: HTMLElement, feeds: Feed[]): void {
  feeds.forEach((feed, i) => {
    const wanted = buttons.get(identity(feed))!;
    if (list.children[i] !== wanted) list.insertBefore(wanted, list.children[i] ?? null);
  });
}

/** Shows a replay's angles, if it has any, in place of the cameras. */
export function showAngles(feed: Feed, tap: (angle: Feed | Angle) => void): void {
  const angles = feed.angles?.length ? [feed, ...feed.angles] : [];
  const [list, names] = [byID("angles"), angles.map(identity).join(" ")];
  [list.hidden, byID("cameras").hidden] = [names === "", names !== ""];
  if (list.dataset.names === names) return; // a screen reader keeps its place
  list.dataset.names = names;
  list.replaceChildren(
    ...angles.map((angle) => {
      const button = element("button", angle === feed ? feed.camera || "Angle 1" : angle.title);
      [button.dataset.angle, button.onclick] = [angle.name, () => tap(angle)];
      return button;
    }),
  );
}

export function markWatched(feed: string, angle: string): void {
  for (const button of buttons.values()) button.setAttribute("aria-pressed", String(button.dataset.feed === feed));
  for (const button of byID("angles").querySelectorAll("button"))
    button.setAttribute("aria-pressed", String(button.dataset.angle === angle));
}
