// The plug for hls.js: a loader that answers from memory instead of the network.
import type { HlsConfig, Loader, LoaderCallbacks, LoaderContext, LoaderStats } from "hls.js";

/** Answers one of hls.js's requests. `opening` marks the first request after loadSource. */
export type Answer = (url: URL, opening: boolean) => Promise<string | ArrayBuffer>;

function newStats(): LoaderStats {
  return {
    aborted: false,
    loaded: 0,
    total: 0,
    retry: 0,
    chunkCount: 0,
    bwEstimate: 0,
    loading: { start: 0, first: 0, end: 0 },
    parsing: { start: 0, end: 0 },
    buffering: { start: 0, first: 0, end: 0 },
  };
}

export function hlsConfig(answer: Answer): Partial<HlsConfig> {
  class KestrelLoader implements Loader<LoaderContext> {
    context: LoaderContext | null = null;
    stats = newStats();
    private callbacks?: LoaderCallbacks<LoaderContext>;

    // It never times out: a late part is the viewer's to rescue.
    load(context: LoaderContext, _: unknown, callbacks: LoaderCallbacks<LoaderContext>): void {
      const { stats } = this;
      this.context = context;
      this.callbacks = callbacks;
      stats.loading.start = performance.now();
      answer(new URL(context.url), context.type === "manifest").then(
        (data) => {
          stats.loading.first = stats.loading.end = performance.now();
          stats.loaded = stats.total = typeof data === "string" ? data.length : data.byteLength;
          this.callbacks?.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
        },
        (error) => this.callbacks?.onError({ code: 502, text: String(error) }, context, null, stats),
      );
    }

    abort(): void {
      const { callbacks, context, stats } = this;
      this.destroy();
      if (stats.loading.end > 0) return;
      stats.aborted = true;
      callbacks?.onAbort?.(stats, context!, null);
    }

    destroy(): void {
      this.callbacks = undefined;
    }
  }

  return {
    loader: KestrelLoader,
    enableWorker: false, // the parts need no remuxing, and a worker would take their bytes away
    lowLatencyMode: true, // reload the playlist as soon as it has been answered
    startPosition: 0,
    backBufferLength: 10,
  };
}
