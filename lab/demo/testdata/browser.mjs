// Lends a phone-sized Chromium to a Go test. Each line of input is a command, and gets one line of JSON back.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [air, door, home] = process.argv.slice(2);
const web = createRequire(new URL("../../../web/", import.meta.url));
const browser = await web("playwright-core").chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  env: { ...process.env, HOME: home },
  proxy: { server: air, bypass: `<-loopback>,${new URL(door).host}` },
});
const context = await browser.newContext({
  viewport: { width: 390, height: 844 },
  isMobile: true,
  hasTouch: true,
});
const page = await context.newPage();
await page.addInitScript({ path: new URL("spy.js", import.meta.url).pathname });

const commands = {
  goto: async (url) => void (await page.goto(url)),
  reload: async () => void (await page.reload()),
  tap: (selector) => page.tap(selector),
  twice: (selector) => page.dblclick(selector, { delay: 40, force: true }),
  offline: (is) => context.setOffline(is === "true"),
  key: (key) => page.keyboard.press(key),
  // Taps at some share of an element's width.
  touch: async (where) => {
    const [selector, share] = where.split(" ");
    const { width, height } = await page.locator(selector).boundingBox();
    await page.tap(selector, { position: { x: width * share, y: height / 2 } });
  },
  resize: (size) => page.setViewportSize({ width: parseInt(size), height: parseInt(size.split("x")[1]) }),
  shot: async (path) => void (await page.screenshot({ path })),
  aria: (selector) => page.locator(selector).ariaSnapshot(),
  see: async (text) => void (await page.getByText(text).first().waitFor()),
  eval: (expression) => page.evaluate(expression),
  load: async (module) => void (await page.addScriptTag({ path: web.resolve(module) })),
};
for await (const line of createInterface(process.stdin)) {
  const [command, argument] = JSON.parse(line);
  const answer = await commands[command](argument).then(
    (value) => ({ value }),
    (error) => ({ error: String(error) }),
  );
  console.log(JSON.stringify(answer));
}
await browser.close();
