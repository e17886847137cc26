// Nothing that a user does is applied twice, lost, or shown to the next user.

import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { apples, deploy, edition, inBrowser, lanternfall, loseAnswers, openTab } from "./stage.js";
import { press, running, see, signIn } from "./stage.js";

/** @import { Page } from "playwright-core" */

/** The first click is answered before the second comes. @param {Page} page @param {string} name @param {string} done */
async function doubleClick(page, name, done) {
  await page.getByRole("button", { name, exact: true }).hover();
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await see(page, "main", done);
  }
}

/** Holds the next matching request back until the returned function is called. @param {Page} page @param {string} method */
async function holdBack(page, method) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(null)));
  await page.route("**/v1/**", async (route) => {
    if (route.request().method() === method && !route.request().url().endsWith("/watch")) await released;
    await route.continue();
  });
  return release;
}

/** @param {Page} page @param {(route: string) => Promise<unknown>} go @param {string} buyer */
async function preparePurchase(page, go, buyer) {
  await go("objects/market:stall");
  await page.getByLabel("Handler").fill("buy");
  await page.getByLabel("Avatar").fill(buyer);
  await page.getByLabel("Offer").fill('{"give": {"coins": 10}, "want": {"apple": 1}}');
}

inBrowser("a double click buys once", async (page, go) => {
  lanternfall("spawn", "cy", "--item", "coins=100");
  await preparePurchase(page, go, "cy");
  await doubleClick(page, "Send", "enjoy");
  await see(page, "td", "cy");
  assert.equal(apples("cy"), 1);
});

inBrowser("a standing offer is withdrawn", async (page, go) => {
  lanternfall("deploy", fileURLToPath(new URL("../../../examples/window.luau", import.meta.url)));
  lanternfall("spawn", "fair:window", "--script", "window");
  await go("objects/fair:window");
  await page.getByLabel("Handler").fill("swap");
  await page.getByLabel("Avatar").fill("ada");
  await page.getByLabel("Args").fill('"bo"');
  await page.getByLabel("Offer").fill('{"give": {"coins": 1}, "lasts_ms": 60000}');
  await press(page, "Send");
  await see(page, "output pre", "waiting");
  await page.getByLabel("Who withdraws").fill("ada");
  await press(page, "Withdraw");
  await see(page, "output", "Withdrawn.");
});

inBrowser("a purchase whose answer is lost is made once, even across a reload", async (page, go) => {
  lanternfall("spawn", "di", "--item", "coins=100");
  await preparePurchase(page, go, "di");
  await page.route("**/events/buy", async (route) => (await route.fetch(), route.abort()), { times: 1 });
  await press(page, "Send");
  await see(page, "output .problem", "may still apply");
  await page.reload();
  await preparePurchase(page, go, "di");
  for (const bought of [1, 2]) {
    await Promise.all([page.waitForResponse("**/events/buy"), press(page, "Send")]);
    assert.equal(apples("di"), bought);
  }
});

inBrowser("a slow event shows that it waits, and then that it may apply", async (page, go) => {
  deploy("sloth", "return { nap = function(_, event) world.sleep(event.args) return event.args end }");
  lanternfall("spawn", "tree:sloth", "--script", "sloth");
  await go("objects/tree:sloth");
  await page.getByLabel("Handler").fill("nap");
  await page.getByLabel("Args").fill("1");
  await press(page, "Send");
  await see(page, "output pre", /: 1$/);
  await page.getByLabel("Args").fill("7000");
  await press(page, "Send");
  assert.equal(await page.locator("form:has([aria-label=Args]) output").textContent(), "Waiting for the answer…");
  await see(page, "output .problem", "may still apply");
  await press(page, "Send");
  await see(page, "output pre", /: 7000$/);
});

inBrowser("a large number is not rounded on its way", async (page, go) => {
  await go("objects/gate:door");
  await page.getByLabel("Handler").fill("touch");
  await page.getByLabel("Args").fill("9007199254740993");
  await press(page, "Send");
  await see(page, "output .problem", "9007199254740993");
});

inBrowser("a double click rolls back once", async (page, go) => {
  [1, 2].forEach((number) => deploy("gazette", edition(number)));
  lanternfall("spawn", "kiosk:gazette", "--script", "gazette");
  await go("scripts/gazette");
  await see(page, "[role=status]", "This is the deployed code");
  await doubleClick(page, "Roll back", "Rolled back");
  await page.reload();
  await see(page, "[role=status]", "This is the deployed code");
  assert.equal(await page.getByLabel("Source").inputValue(), edition(1));
});

inBrowser("edits outlive the tab, are found by a link, and go only when the user agrees", async (page, go) => {
  deploy("diary", edition(1));
  await go("scripts/diary");
  await page.getByLabel("Source").fill(edition(2));
  const tab = await openTab(page, "scripts/operator%2Fdiary");
  await page.close();
  await see(tab, "[role=status]", "not deployed");
  tab.once("dialog", (dialog) => dialog.dismiss());
  await press(tab, "Discard changes");
  assert.equal(await tab.getByLabel("Source").inputValue(), edition(2));
  tab.once("dialog", (dialog) => dialog.accept());
  await press(tab, "Discard changes");
  assert.equal(await tab.getByLabel("Source").inputValue(), edition(1));
});

inBrowser("what is typed during a slow deploy is kept", async (page, go) => {
  await go("scripts/novel");
  const [source, release] = [page.getByLabel("Source"), await holdBack(page, "PUT")];
  await source.fill(edition(1));
  await press(page, "Deploy");
  await source.fill(edition(2));
  release();
  await see(page, "[role=status]", /not deployed.*Deployed/);
  await page.reload();
  await see(page, "[role=status]", "not deployed");
  assert.equal(await source.inputValue(), edition(2));
});

inBrowser("a deploy from elsewhere is followed, or marks the edits as outdated", async (page, go) => {
  deploy("wiki", edition(1));
  await go("scripts/wiki");
  await see(page, "[role=status]", "This is the deployed code");
  deploy("wiki", edition(2));
  await see(page, "[role=status]", "changed from somewhere else");
  assert.equal(await page.getByLabel("Source").inputValue(), edition(2));
  await page.getByLabel("Source").fill(edition(3));
  deploy("wiki", edition(4));
  await see(page, "[role=status]", "outdated");
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Deploy");
  await see(page, "[role=status]", /deployed code.*Deployed/);
});

inBrowser("one creator's draft is not shown to the next", async (page, go) => {
  const [mia, noor] = ["mia", "noor"].map((name) => lanternfall("token", "creator", name));
  await go("scripts/plan");
  await signIn(page, mia);
  await page.getByLabel("Source").fill("-- mia's secret");
  await signIn(page, noor);
  await see(page, "[role=status]", "A new script");
  assert.doesNotMatch(await page.getByLabel("Source").inputValue(), /secret/);
  await signIn(page, mia);
  await see(page, "[role=status]", "not deployed");
});

inBrowser("in the demo world a lost answer is asked for again, also by the next press", async (page) => {
  const before = apples("ada") ?? 0;
  await see(page, "main", /sold at/);
  await loseAnswers(page, "**/events/buy", 1);
  await press(page, "ada buys");
  await see(page, ".feed li", /enjoy.*ada buys/);
  assert.equal(apples("ada"), before + 1);
  await loseAnswers(page, "**/events/buy");
  await press(page, "ada buys");
  await see(page, ".feed li", "may still apply");
  await page.unroute("**/events/buy");
  await Promise.all([page.waitForResponse("**/events/buy"), press(page, "ada buys")]);
  assert.equal(apples("ada"), before + 2, "the press after a lost answer bought again");
  await see(page, ".feed li", "answers the earlier try");
  await Promise.all([page.waitForResponse("**/events/buy"), press(page, "ada buys")]);
  assert.equal(apples("ada"), before + 3);
});

inBrowser("a purchase long after a lost answer is a new one", async (page, go) => {
  lanternfall("spawn", "eli", "--item", "coins=100");
  await preparePurchase(page, go, "eli");
  await loseAnswers(page, "**/events/buy", 1);
  await press(page, "Send");
  await see(page, "output .problem", "within 2 minutes");
  await page.clock.setFixedTime(Date.now() + 10 * 60_000);
  await Promise.all([page.waitForResponse("**/events/buy"), press(page, "Send")]);
  assert.equal(apples("eli"), 2);
});

inBrowser("a rollback after a lost answer and another deploy rolls back", async (page, go) => {
  [1, 2].forEach((number) => deploy("herald", edition(number)));
  lanternfall("spawn", "kiosk:herald", "--script", "herald");
  await go("scripts/herald");
  await loseAnswers(page, "**/rollback?*");
  await press(page, "Roll back");
  await see(page, "[role=status]", "may still apply");
  await page.unroute("**/rollback?*");
  // The same code again, so that the second rollback is the same request as the first.
  deploy("herald", edition(2));
  await page.reload();
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  assert.equal(running("kiosk:herald"), 1);
});

inBrowser("each rollback goes further back, and newer code returns only if it is chosen", async (page, go) => {
  [1, 2, 3].forEach((number) => deploy("courier", edition(number)));
  lanternfall("spawn", "kiosk:courier", "--script", "courier");
  await go("scripts/courier");
  const rollBackTo = async (/** @type {number} */ number) => {
    await Promise.all([page.waitForResponse("**/rollback?*"), press(page, "Roll back")]);
    await see(page, "[role=status]", "Rolled back");
    assert.equal(await page.getByLabel("Source").inputValue(), edition(number));
    assert.equal(running("kiosk:courier"), number);
  };
  await rollBackTo(2);
  await rollBackTo(1);
  await press(page, "Roll back");
  await see(page, "[role=status]", "oldest version");
  assert.equal(running("kiosk:courier"), 1);
  await page.getByLabel("Version to roll back to").selectOption({ index: 1 });
  await rollBackTo(3);
});

inBrowser("of two tabs that deploy at once, the second is told of the first", async (page, go) => {
  deploy("tribune", edition(1));
  lanternfall("spawn", "kiosk:tribune", "--script", "tribune");
  await go("scripts/tribune");
  const tab = await openTab(page, "scripts/tribune");
  await tab.getByLabel("Source").fill(edition(2));
  const release = await holdBack(tab, "PUT");
  await Promise.all([tab.waitForRequest((request) => request.method() === "PUT"), press(tab, "Deploy")]);
  await page.getByLabel("Source").fill(edition(3));
  await press(page, "Deploy");
  await see(page, "[role=status]", /Deployed \w{12}/);
  release();
  await see(tab, "[role=status] .problem", "changed from somewhere else");
  assert.equal(running("kiosk:tribune"), 3);
});
