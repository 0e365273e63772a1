// The form that cuts a replay.
import { type Status, call } from "./api";
import { find, report, say } from "./dom";

const form = find<HTMLFormElement>("#replay");
const cameras = find<HTMLSelectElement>("#replay select");

form.onsubmit = (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  const title = String(fields.get("caption"));
  const name = `replay-${Date.now().toString(36)}`;
  void report(find("#replay output"), async () => {
    await call("POST", "replays", { name, title, feed: fields.get("feed"), seconds: Number(fields.get("seconds")) });
    return `“${title}” is saved, and on fans' screens.`;
  });
};

export function showFeeds({ feeds }: Status) {
  const live = feeds.filter((feed) => feed.live);
  if (live.map((feed) => feed.name).join() !== [...cameras.options].map((option) => option.value).join()) {
    const chosen = cameras.value;
    cameras.replaceChildren(
      ...live.map((feed) => new Option(feed.title || feed.name, feed.name, false, feed.name === chosen)),
    );
  }
  const replays = feeds.filter((feed) => !feed.live).map((feed) => feed.title || feed.name);
  say(
    find("#replay p"),
    replays.length ? `Newest replays: ${replays.slice(-6).reverse().join(", ")}` : "No replays yet.",
  );
}
