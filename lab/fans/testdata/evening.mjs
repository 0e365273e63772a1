// An evening in Chromium, by a fan and an operator who know only what the commands and the pages tell them.
// TestAnEveningFromTheCodeToTheReport runs it in the venue's folder: node evening.mjs CONSOLES PIDS PICTURES.
import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

const [consoles, pids] = process.argv.slice(2, 4).map((text) => JSON.parse(text));
const pictures = process.argv[4];
const web = createRequire(new URL("../../../web/", import.meta.url));
const browser = await web("playwright-core").chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--ignore-certificate-errors", "--no-proxy-server"],
});
const kestrel = (...words) => execFileSync("./kestrel", [...words, "--dir", "operator"]).toString();

async function open(url, options) {
  const page = await (await browser.newContext(options)).newPage();
  page.on("pageerror", (error) => assert.fail(error));
  await page.goto(url);
  return page;
}
const sees = (page, text) => page.getByText(text).first().waitFor();
const button = (page, name) => page.getByRole("button", { name, exact: typeof name === "string" });
const shot = (page, name) => page.screenshot({ path: `${pictures}/${name}.png`, fullPage: true });

/** Waits until a fan has been shown so many more frames of a feed. */
async function plays(fan, title, frames) {
  await fan.locator("#now").getByText(title, { exact: true }).waitFor({ state: "attached" });
  const shown = await fan.evaluate(() => video.getVideoPlaybackQuality().totalVideoFrames);
  await fan.waitForFunction((least) => video.getVideoPlaybackQuality().totalVideoFrames >= least, shown + frames);
}

async function signIn(controller) {
  const page = await open(`https://${consoles[controller]}/`, { viewport: { width: 1440, height: 900 } });
  await page.getByLabel("Password").fill(readFileSync("operator/keys/password", "utf8").trim());
  await button(page, "Sign in").click();
  return page;
}

// Scan and watch.
const address = kestrel("qr").trim().split(/\s+/).at(-1);
const scan = () => open(address, { viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true });
const fan = await scan();
await plays(fan, "main", 60);
let desk = await signIn("c0");
await sees(desk, "all is well");
const answer = (press, text) => (desk.once("dialog", (dialog) => dialog.accept(text)), press.click());

// Cut.
await sees(desk, "up to this picture");
await desk.getByLabel("Title").fill("Goal");
await button(desk, "Cut").click();
await button(fan, /^Goal/).tap();
await plays(fan, "Goal", 30);
await button(fan, "main").tap(); // or whether it got there by itself would depend on how long the next step takes
await plays(fan, "main", 30);

// Publish, retitle and withdraw.
kestrel("publish", "Half time.mp4");
await button(fan, /^Half time/).tap();
await plays(fan, "Half time", 30);
await fan.waitForFunction(() => document.querySelector("#replays img")?.naturalWidth > 0);
await desk.getByText("Replays and events").click();
const row = (title) => desk.locator("#library tr", { hasText: title });
await answer(button(row("Goal"), "Retitle"), "1-0");
await button(fan, /^1-0/).waitFor();
await shot(fan, "fan");
await shot(desk, "console");
await answer(button(row("Half time"), "Withdraw"));
await button(fan, /^Half time/).waitFor({ state: "detached" });
await plays(fan, "main", 30);

// Kill the edge that sends to the fan, and the leader, whose console the operator has open.
const [, leader] = (await desk.locator("#lead").innerText()).match(/(c\d) leads/);
const sender = await fan.evaluate(async () => (await (await fetch("/v1/venue")).json()).edges[0].name);
await desk.close();
desk = await signIn(leader);
await sees(desk, `${leader} leads`);
for (const name of [sender, leader]) process.kill(pids[name], "SIGKILL");
await plays(fan, "main", 210); // more than it had in hand
await button(fan, /^1-0/).tap();
await plays(fan, "1-0", 30);
await fan.close();
await sees(desk, `${leader} does not answer`);
const other = await desk.locator("#verdict a").first().innerText();
await desk.close();
desk = await signIn(other);
await sees(desk, new RegExp(`(?!${leader})c\\d leads`));
await button(desk, `${sender}: down`).waitFor();
await desk.waitForFunction(() => document.querySelector("#monitors video")?.currentTime > 0);
await desk.getByText("no picture").waitFor({ state: "hidden" });
await shot(desk, "console-in-a-fault");

// Read the report.
await sees(desk, "1 fan, 1 at the peak");
await desk.locator("#night tr", { hasText: "1-0" }).getByText("2 views").waitFor();
const [report] = await Promise.all([desk.waitForEvent("popup"), desk.getByRole("link", { name: "Page" }).click()]);
await report.getByRole("img", { name: "Fans watching" }).waitFor();
for (const [title, views] of [["main", "3"], ["1-0", "2"], ["Half time", "1"]]) {
  const cells = await report.locator("tr", { hasText: title }).locator("td").allInnerTexts();
  assert.deepEqual(cells.slice(0, 3), ["1", "1", views], `the fans, peak and views of ${title}`);
}
await shot(report, "report");
await browser.close();
