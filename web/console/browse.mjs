// Uses the console in Chromium as an operator would: node browse.mjs URL PASSWORD PICTURES.
// TestThePageInABrowser in internal/controller/console runs it against a stadium of 12 edges and 2,500 links.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { createServer } from "node:http";
import { chromium } from "playwright-core";

const [url, password, pictures] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });
const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 } });
const page = await context.newPage();
page.on("pageerror", (error) => assert.fail(error));
page.on("console", (message) => assert.doesNotMatch(message.text(), /Content Security Policy/));
const sees = (text) => page.getByText(text).first().waitFor();
const press = (name) => page.getByRole("button", { name, exact: true }).click();

await page.goto(url);
await page.getByLabel("Password").fill("guess");
await press("Sign in");
await sees("That is not the password.");
await page.getByLabel("Password").fill(password);
await press("Sign in");
await sees("c0 leads epoch 3");
await sees("down: L1 · degraded: L2");
await sees("e9 has a certificate that is outside its dates");
await sees("1 down, 1 degraded, 2,498 up. These are the worst 72.");
const shown = await page.locator("#map button").allInnerTexts();
assert.deepEqual([shown.length, ...shown.slice(0, 2).map((text) => text.trim())], [72, "L1 down", "L2 degraded"]);
assert.equal(await page.evaluate(() => document.cookie), "", "scripts can read the session");

await press("e3: up");
await sees("e3 (up): 209 links");
await press("Drain");
await page.locator('[data-name="e3"][data-state="draining"]').waitFor();

await page.getByLabel("Find links").fill(" l5 ");
await press("L5: up");
await sees("56% of the time granted, 51% used, 30% other traffic, a queue of 12 ms");
await page.getByLabel("Find links").fill("");
await press("Drain");
await page.locator('[data-name="L5"][data-state="draining"]').waitFor();
await sees("Use again");

await page.getByLabel("Viewer").fill("<img src=x>");
await press("Explain");
await sees('viewer "<img src=x>" is not watching');
await page.getByLabel("Viewer").fill("7");
await press("Explain");
await sees("its signal allows no more (L3, L4)");
await press("1"); // the one that is stalled
await sees("Viewer 1 has");

await page.getByLabel("Title").fill("Goal, 1-0");
await press("Cut");
await sees("Newest replays: Goal, 1-0");

const pressAndAnswer = (name, text) => (page.once("dialog", (dialog) => dialog.accept(text)), press(name));
await page.getByText("Replays and events").click();
await pressAndAnswer("Retitle", "  ");
await sees("the title is empty");
await pressAndAnswer("Retitle", "<b>Offside</b>");
await sees("It is now called “<b>Offside</b>”. Saved on o0 and o1.");
await pressAndAnswer("New event", "Cup final");
await sees("Event 1, “Cup final”, started on");
await sees("No replays yet.");
await press("Offer again");
await sees("Newest replays: <b>Offside</b>");
await pressAndAnswer("Withdraw");
await sees("“<b>Offside</b>” is withdrawn.");
await sees("There is none.");
await page.getByLabel("Title").fill("W".repeat(60));
await press("Cut");
await page.locator("#library").getByText("WWW").waitFor();
await sees("1,200 fans");
await sees("<b>Pitch</b>");
const [report] = await Promise.all([context.waitForEvent("page"), page.getByRole("link", { name: "Page" }).click()]);
await report.getByRole("img", { name: "Fans watching" }).waitFor();
await report.close();

// Another site, open in the same browser, cannot ride on the session.
const other = createServer((_, response) => response.end("<title>A link's page</title>")).listen(0, "127.0.0.1");
await new Promise((resolve) => other.on("listening", resolve));
const attacker = await context.newPage();
await attacker.goto(`http://127.0.0.1:${other.address().port}/`);
const answer = attacker.waitForResponse(/replays$/);
await attacker.evaluate(async (url) => {
  const ride = { credentials: "include", body: '{"drain":true}' };
  await fetch(`${url}/api/v1/links/L6/drain`, { ...ride, method: "PUT" }).catch(() => {});
  Object.assign(document.body.appendChild(document.createElement("form")), {
    method: "POST",
    action: `${url}/api/v1/replays`,
  }).submit();
}, url);
assert.equal((await answer).status(), 403);
await attacker.close();
other.close();

const session = await context.newCDPSession(page);
await session.send("Performance.enable");
const busyS = async () =>
  (await session.send("Performance.getMetrics")).metrics.find((m) => m.name === "TaskDuration").value;
const before = await busyS();
for (let i = 0; i < 4; i++) await page.waitForResponse(/status$/);
console.log(`the page's main thread is busy for ${(((await busyS()) - before) * 250).toFixed(0)} ms a refresh`);

await page.screenshot({ path: `${pictures}/desk.png`, fullPage: true });
await page.setViewportSize({ width: 390, height: 844 });
await page.screenshot({ path: `${pictures}/phone.png`, fullPage: true });
assert.ok(
  await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth),
  "a phone must scroll sideways",
);

await page.route(/status$/, (route) => route.abort());
await sees("c0 does not answer, so these figures are old");
await page.getByRole("link", { name: "c1" }).waitFor();
await page.unroute(/status$/);
await page
  .locator("#verdict")
  .getByText(/fans are watching at [\d.]+ Mbit\/s/)
  .waitFor();

await press("Sign out");
await page.getByLabel("Password").waitFor();
await browser.close();
