// A picture for a WebView, with the controls left to the app. Put index.html and bridge.js among the app's own files.
// The app gives commands by evaluating command({...}), and gets each event as JSON at its handler KestrelHost.
import { type Choice, type Feed, Kestrel, type Playback, type Speed, type Track } from "kestrel-player";

export type Command =
  | { do: "connect"; url: string; ticket: string }
  | { do: "play"; feed: string }
  | { do: "rewind"; seconds: number }
  | { do: "resume"; speed?: Speed }
  | ({ do: "select" } & Choice)
  | { do: "pause" | "leave" };

export type Event =
  | { event: "ready" | "playing" | "waiting" | "ended" }
  | { event: "feeds"; feeds: Feed[] }
  | { event: "tracks"; tracks: Track[] }
  | { event: "behind"; ms: number }
  | { event: "error"; message: string };

interface Host {
  postMessage(json: string): void;
}

declare const window: Window & {
  command(command: Command): void;
  KestrelHost?: Host; // Android
  webkit?: { messageHandlers?: { KestrelHost?: Host } };
  ReactNativeWebView?: Host;
};

const video = document.querySelector("video")!;
let kestrel: Kestrel | undefined;
let playback: Playback | undefined;
let feeds: Feed[] = [];
let refusal = "";

function tell(event: Event): void {
  const host = window.KestrelHost ?? window.webkit?.messageHandlers?.KestrelHost ?? window.ReactNativeWebView;
  host?.postMessage(JSON.stringify(event));
}

const fail = (error: Error) => tell({ event: "error", message: error.message });

async function obey(command: Command): Promise<void> {
  if (command.do === "connect") {
    kestrel?.close();
    kestrel = playback = undefined;
    kestrel = await Kestrel.connect(command);
    kestrel.onFeeds = (all) => tell({ event: "feeds", feeds: (feeds = all) });
    return;
  }
  if (!kestrel) throw new Error("connect first");
  switch (command.do) {
    case "play": {
      playback = kestrel.play(video, command.feed);
      const feed = feeds.find(({ name }) => name === command.feed);
      if (feed) kestrel.tracks(feed).then((tracks) => tell({ event: "tracks", tracks }), fail);
      return;
    }
    case "rewind": {
      const point = playback?.showing();
      return point && playback!.seek({ ...point, atMs: Math.max(0, point.atMs - 1000 * command.seconds) });
    }
    case "resume":
      return playback?.resume(command.speed);
    case "select":
      return kestrel.select(command);
    case "pause":
      return playback?.pause();
    case "leave":
      return kestrel.leave();
    default:
      throw new Error(`no such command: ${JSON.stringify(command)}`);
  }
}

// Commands take turns, so the app need not wait for connect.
let last = Promise.resolve();
window.command = (command) => void (last = last.then(() => obey(command)).catch(fail));

for (const event of ["playing", "waiting", "ended"] as const) video.addEventListener(event, () => tell({ event }));
setInterval(() => {
  const ms = playback?.behindMs();
  if (ms !== undefined) tell({ event: "behind", ms: Math.round(ms) });
  const was = refusal;
  if ((refusal = kestrel?.status().refusal ?? "") && refusal !== was) fail(new Error(refusal));
}, 1000);
tell({ event: "ready" });
