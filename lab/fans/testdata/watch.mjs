// Opens an address in Chromium, and prints a line for each frame that is shown, and for the subject of each ticket that is kept.
// A playlist is played by hls.js. A second argument is the least time, in ms, that a newest part and a pathway's first playlist take.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";

const [address, slowMs = 0] = process.argv.slice(2);
const web = createRequire(new URL("../../../web/", import.meta.url));
const browser = await web("playwright-core").chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--ignore-certificate-errors", "--no-proxy-server"],
});
const page = await browser.newPage();
page.on("console", (message) => console.log(message.text()));
page.on("response", (r) => r.status() >= 400 && console.log(r.status(), r.url().replace(/\/hls\/[^/]*/, "")));
await page.addInitScript(() => {
  const { setItem } = Storage.prototype;
  Storage.prototype.setItem = function (key, value) {
    if (key === "ticket") console.log("ticket", atob(value.split(".")[1].slice(0, 40)).match(/\d+/)[0]);
    setItem.call(this, key, value);
  };
  const count = (video) =>
    video.requestVideoFrameCallback((_, { mediaTime }) => {
      console.log(`0, ${Math.round(mediaTime * 30)}`);
      count(video);
    });
  addEventListener("loadeddata", ({ target }) => count(target), { capture: true, once: true });
});
if (address.endsWith(".m3u8")) {
  await page.goto(new URL("/v1/venue", address).href);
  await page.addScriptTag({ path: web.resolve("hls.js/dist/hls.min.js") });
  await page.evaluate(([address, slowMs]) => {
    let notBefore = 0;
    class pLoader extends Hls.DefaultConfig.loader {
      load(context, config, callbacks) {
        const onSuccess = (...answer) => {
          const wait = notBefore - performance.now();
          if (wait > 0) setTimeout(callbacks.onSuccess, wait, ...answer);
          else callbacks.onSuccess(...answer);
        };
        super.load(context, config, { ...callbacks, onSuccess });
      }
    }
    const xhrSetup = async (_, url) => {
      if (url === hls.latestLevelDetails?.partList?.at(-1).url) await new Promise((go) => setTimeout(go, slowMs));
    };
    const hls = new Hls(slowMs ? { pLoader, xhrSetup, debug: { warn: console.log, log() {}, info() {}, debug() {} } } : {});
    const video = document.body.appendChild(document.createElement("video"));
    hls.on(Hls.Events.ERROR, (_, { details, fatal }) => console.log("error", details, fatal));
    hls.on(Hls.Events.LEVEL_SWITCHING, (_, { attrs }) => console.log("pathway", attrs["PATHWAY-ID"]));
    hls.on(Hls.Events.LEVEL_SWITCHING, () => (notBefore = performance.now() + slowMs));
    hls.attachMedia(Object.assign(video, { muted: true, autoplay: true }));
    hls.loadSource(address);
  }, [address, Number(slowMs)]);
} else await page.goto(address);
