// The fan page's service worker. It keeps a copy of the page and of the list of servers, so that a reload works while the server that they came
// from is down. The server is always asked first, so a venue's upgrade takes effect at the next load.

interface Extendable {
  waitUntil(work: Promise<unknown>): void;
}

declare const self: {
  location: Location;
  skipWaiting(): void;
  oninstall(event: Extendable): void;
  onfetch(event: Extendable & { request: Request; respondWith(response: Promise<Response>): void }): void;
};

/** The last two are kept only once the page has asked for them. */
const KEPT = [".", "main.js", "v1/venue", "tracks.js", "panel.js"].map(
  (path) => new URL(path, self.location.href).href,
);
/** How long a silent server is waited for. */
const PATIENCE_MS = 1000;
/** How long a page takes to ask for the rest of its files. */
const LOADING_MS = 3000;
/** A server that is only busy is waited for, if the copy is from an earlier evening. Its keys may have changed since. */
const FRESH_MS = 6 * 3600_000;

const store = () => caches.open("kestrel");
/** A page that came from the copy gets its other files from there too. */
let copiedAt = -Infinity;

async function keep(url: string, response: Response): Promise<void> {
  if (!response.ok) return;
  const headers = { "Content-Type": response.headers.get("Content-Type")!, "Kept-At": String(Date.now()) };
  await (await store()).put(url, new Response(response.body, { headers }));
}

async function answer(url: string, asked: Promise<Response>): Promise<Response> {
  const copy = await caches.match(url);
  if (!copy) return asked;
  const isPage = url === KEPT[0];
  if (!isPage && performance.now() < copiedAt + LOADING_MS) return copy;
  const answers = [
    asked.then(
      (response) => (response.status === 502 ? copy : response),
      () => copy,
    ),
  ];
  if (isPage && Date.now() < Number(copy.headers.get("Kept-At")) + FRESH_MS) {
    answers.push(new Promise((give) => setTimeout(give, PATIENCE_MS, copy)));
  }
  const response = await Promise.race(answers);
  if (isPage) copiedAt = response === copy ? performance.now() : -Infinity;
  return response;
}

self.oninstall = (event) => {
  self.skipWaiting();
  event.waitUntil(
    KEPT.slice(0, -2).reduce((before, url) => before.then(async () => keep(url, await fetch(url))), Promise.resolve()),
  ); // on one connection
};

self.onfetch = (event) => {
  const [url] = event.request.url.split("#");
  if (event.request.method !== "GET" || !KEPT.includes(url)) return;
  const asked = fetch(event.request);
  event.waitUntil(asked.then((response) => keep(url, response.clone())).catch(() => {}));
  event.respondWith(answer(url, asked));
};

export {};
