// Lends screens of one Chromium to a Go test. Each line of input is [screen, command, argument], and gets one line of JSON back.
// Every picture that a screen shows is noted in its `shown`, with the time that is painted across the picture's middle.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const web = createRequire(new URL("../../../web/", import.meta.url));
const browser = await web("playwright-core").chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--ignore-certificate-errors", "--no-proxy-server"],
});

function notePictures() {
  const BITS = 16;
  const pen = new OffscreenCanvas(BITS, 1).getContext("2d", { willReadFrequently: true });
  pen.imageSmoothingEnabled = false;
  const sources = new WeakMap();
  window.shown = [];
  window.tapped = 0;
  window.receivedBytes = 0;
  window.WebSocket = class extends WebSocket {
    constructor(...to) {
      super(...to);
      this.addEventListener("message", ({ data }) => (receivedBytes += data.byteLength));
    }
  };
  const note = (video) =>
    video.requestVideoFrameCallback((now, { expectedDisplayTime, height }) => {
      pen.drawImage(video, 0, 0, BITS, 1);
      const reds = pen.getImageData(0, 0, BITS, 1).data.filter((_, i) => i % 4 === 0);
      const filmed = reds.reduce((time, red, bit) => time + (red > 128) * 2 ** bit, 0);
      const at = performance.timeOrigin + Math.max(now, expectedDisplayTime);
      const tile = [...document.querySelectorAll("video")].indexOf(video);
      shown.push({ at, behind: (at - filmed) % 2 ** BITS, opened: sources.get(video), tile, height });
      note(video);
    });
  const opened = ({ target }) => {
    if (!sources.has(target)) note(target);
    sources.set(target, performance.timeOrigin + performance.now());
  };
  addEventListener("loadedmetadata", opened, true);
  addEventListener("pointerup", ({ timeStamp }) => (tapped = performance.timeOrigin + timeStamp), true);
  addEventListener("error", ({ message }) => message && console.error(message));
  addEventListener("unhandledrejection", ({ reason }) => console.error(String(reason)));
}

const pages = new Map();
async function pageOf(screen) {
  if (!pages.has(screen)) {
    const page = await browser.newPage({ viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true });
    page.on("console", (message) => console.error(screen, message.text()));
    await page.addInitScript(notePictures);
    pages.set(screen, page);
  }
  return pages.get(screen);
}

const commands = {
  goto: async (page, url) => void (await page.goto(url)),
  tap: (page, selector) => page.tap(selector),
  key: (page, key) => page.keyboard.press(key),
  eval: (page, expression) => page.evaluate(expression),
  resize: (page, size) => page.setViewportSize({ width: parseInt(size), height: parseInt(size.split("x")[1]) }),
  shot: async (page, path) => void (await page.screenshot({ path })),
  load: async (page, module) => void (await page.addScriptTag({ path: web.resolve(module) })),
  // Plays with hls.js as it comes, from the playlist's own origin.
  async hls(page, playlist) {
    await page.goto(new URL("/", playlist).href);
    await commands.load(page, "hls.js/dist/hls.min.js");
    await page.evaluate((playlist) => {
      const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true, width: 390 });
      [window.hls, window.tapped] = [new Hls(), Date.now()];
      hls.on(Hls.Events.ERROR, (_, { details, error }) => console.error(details, error?.message));
      hls.attachMedia(document.body.appendChild(video));
      hls.loadSource(playlist);
    }, playlist);
  },
};
for await (const line of createInterface(process.stdin)) {
  const [screen, command, argument] = JSON.parse(line);
  const answer = await commands[command](await pageOf(screen), argument).then(
    (value) => ({ value }),
    (error) => ({ error: String(error) }),
  );
  console.log(JSON.stringify(answer));
}
await browser.close();
