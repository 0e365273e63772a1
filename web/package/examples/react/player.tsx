import { type Feed, Kestrel, type Playback, Speed } from "kestrel-player";
import { useEffect, useRef, useState } from "react";

/** Holds one connection for as long as the component is mounted. */
export function useKestrel(url: string, ticket: string) {
  const [kestrel, setKestrel] = useState<Kestrel>();
  const [feeds, setFeeds] = useState<Feed[]>([]);
  const [problem, setProblem] = useState("");

  useEffect(() => {
    let opened: Kestrel | undefined;
    let [busy, over] = [false, false];
    async function keepUp() {
      if (opened) return setProblem(opened.status().refusal);
      if (busy) return;
      busy = true;
      opened = await Kestrel.connect({ url, ticket }).catch(() => undefined);
      busy = false;
      if (over) return opened?.close();
      setProblem(opened ? "" : "The venue does not answer. Are you on its Wi-Fi?");
      if (opened) opened.onFeeds = setFeeds;
      setKestrel(opened);
    }
    const timer = setInterval(keepUp, 1000);
    void keepUp();
    return () => {
      over = true;
      clearInterval(timer);
      opened?.close();
      setKestrel(undefined);
    };
  }, [url, ticket]);

  return { kestrel, feeds, problem };
}

export function Player({ url, ticket }: { url: string; ticket: string }) {
  const { kestrel, feeds, problem } = useKestrel(url, ticket);
  const [picked, setPicked] = useState<string>();
  const [behindMs, setBehindMs] = useState<number>();
  const video = useRef<HTMLVideoElement>(null);
  const playback = useRef<Playback>(undefined);
  // A replay that is withdrawn leaves the list, and the fan is then back at the first camera.
  const feed = feeds.find(({ name }) => name === picked) ?? feeds.find(({ length }) => length === 0);
  const playable = feed?.blackout ? undefined : feed?.name;

  useEffect(() => {
    if (!kestrel || !playable) return;
    playback.current = kestrel.play(video.current!, playable);
    return () => kestrel.leave();
  }, [kestrel, playable]);

  function rewind() {
    const point = playback.current?.showing();
    if (point) playback.current!.seek({ ...point, atMs: Math.max(0, point.atMs - 10_000) });
  }

  return (
    <main>
      <video
        ref={video}
        style={{ width: "100%" }}
        hidden={!playable}
        onTimeUpdate={() => setBehindMs(playback.current?.behindMs())}
        onEnded={() => setPicked(undefined)}
        playsInline
        muted
        controls
      />
      <p role="status">{problem || (feed?.blackout ? "Coverage is paused" : feed?.title)}</p>
      <p id="behind">{behindMs !== undefined && `${Math.round(behindMs / 1000)} s behind the camera`}</p>
      <button onClick={rewind}>Back 10 s</button>
      <button onClick={() => playback.current?.resume(Speed.HalfSpeed)}>Slow</button>
      <button onClick={() => playable && (playback.current = kestrel?.play(video.current!, playable))}>
        {feed?.length ? "Again" : "Live"}
      </button>
      <nav>
        {feeds.map(({ name, title }) => (
          <button key={name} data-feed={name} aria-pressed={name === feed?.name} onClick={() => setPicked(name)}>
            {title}
          </button>
        ))}
      </nav>
    </main>
  );
}
