// The menu of commentaries and captions, and what a feed of sound alone shows. It is a script of its own, which the page loads when it is needed.
import type { Client } from "../player/kestrel";
import { type Choice, type Track, TrackChooser, resolve } from "../player/tracks";
import { byID, element } from "./dom";
import { forGood } from "./storage";

function nameOf({ label, language, role, kind }: Track, place: number): string {
  const spoken = language && new Intl.DisplayNames(undefined, { type: "language" }).of(language);
  if (role === "description") return label || (spoken ? `Audio description (${spoken})` : "Audio description");
  return label || spoken || `${kind === "sound" ? "Sound" : "Captions"} ${place + 1}`;
}

function kept(): Choice {
  try {
    return { ...JSON.parse(forGood?.getItem("tracks") ?? "{}") };
  } catch {
    return {};
  }
}

export function wireTracks(video: HTMLVideoElement, kestrel: Client, opened: boolean): void {
  const [button, menu] = [byID("tracks"), byID("menu")];
  const chooser = new TrackChooser(kestrel.tuner, () => kestrel.playing);
  const unmute = () => video.muted && byID("sound").click();
  let listed: Track[] | undefined;

  function choose(change: Choice): void {
    const choice = { ...chooser.choice, ...change };
    if (choice.sound || choice.captions) forGood?.setItem("tracks", JSON.stringify(choice));
    else forGood?.removeItem("tracks");
    void chooser.choose(choice);
    if (change.sound) unmute();
  }

  function group(title: string, kind: Track["kind"], tracks: Track[]): HTMLElement[] {
    const chosen = resolve(tracks, chooser.choice)[kind];
    const options = [...(kind === "captions" ? [undefined] : []), ...tracks.filter((t) => t.kind === kind)];
    const rows = options.map((track, i) => {
      const radio = element("input");
      [radio.type, radio.name, radio.value, radio.checked] = ["radio", kind, track?.track ?? "off", track === chosen];
      radio.onchange = () => choose({ [kind]: track });
      return element("label", radio, track ? nameOf(track, i - Number(kind === "captions")) : "Off");
    });
    return rows.length > 1 ? [element("fieldset", element("legend", title), ...rows)] : [];
  }

  async function fillMenu(): Promise<void> {
    const last = kestrel.playing?.playback.last;
    const tracks = last && (await chooser.list(last).catch(() => undefined));
    if (!tracks || tracks === listed) return;
    listed = tracks;
    menu.replaceChildren(...group("Sound", "sound", tracks), ...group("Captions", "captions", tracks));
  }

  function open(on: boolean): void {
    button.setAttribute("aria-expanded", String(on));
    menu.hidden = !on;
    if (on) void fillMenu();
  }

  /** With no picture there is nothing to do but listen, so a fan who has tapped anything is given the sound. */
  function showSoundAlone(): void {
    const alone = video.readyState > video.HAVE_NOTHING && video.videoWidth === 0;
    if (alone && byID("listening").hidden && navigator.userActivation?.hasBeenActive) unmute();
    byID("listening").hidden = !alone;
    if (navigator.mediaSession)
      navigator.mediaSession.metadata = new MediaMetadata({
        title: byID("now").textContent!,
        artist: byID("venue").textContent!,
      });
  }

  button.onclick = () => open(Boolean(menu.hidden));
  addEventListener("keydown", ({ key }) => key === "Escape" && !menu.hidden && (open(false), button.focus()));
  addEventListener("click", ({ target }) => (target as Element).closest("#menu, #tracks, #sound") || open(false));
  video.addEventListener("loadedmetadata", showSoundAlone);
  showSoundAlone();
  setInterval(() => (button.hidden ? open(false) : menu.hidden || fillMenu(), chooser.follow()), 100);
  void chooser.choose(kept());
  open(opened);
}
