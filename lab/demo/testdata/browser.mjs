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
  tap: (selector) => page.tap(selector),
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
