// A page that says "doing it again is safe" keeps its word, whatever happens before the next press.

import assert from "node:assert/strict";
import { apples, inBrowser, lanternfall, loseAnswers, press, see, signalNode, signIn } from "./stage.js";

/** @import { Page } from "playwright-core" */

const TWICE = "the resend bought again";

/** @param {Page} page @param {string} buyer */
async function order(page, buyer) {
  await page.getByLabel("Handler").fill("buy");
  await page.getByLabel("Avatar").fill(buyer);
  await page.getByLabel("Offer").fill('{"give": {"coins": 10}, "want": {"apple": 1}}');
  await press(page, "Send");
}

/** @param {Page} page @param {string} buyer */
async function buy(page, buyer) {
  await order(page, buyer);
  await see(page, "output pre", "enjoy");
}

/** @param {Page} page @param {string} buyer */
async function buyUnanswered(page, buyer) {
  lanternfall("spawn", buyer, "--item", "coins=100");
  await loseAnswers(page, "**/events/buy", 1);
  await order(page, buyer);
  await see(page, "output .problem", "within 2 minutes is safe");
  assert.equal(apples(buyer), 1);
}

inBrowser("a purchase in doubt is made once, though another buyer's comes before its resend", async (page, go) => {
  lanternfall("spawn", "gus", "--item", "coins=100");
  await go("objects/market:stall");
  await buyUnanswered(page, "fay");
  await buy(page, "gus");
  await buy(page, "fay");
  assert.equal(apples("fay"), 1, TWICE);
});

inBrowser("a purchase in doubt is made once, though the token is rotated before its resend", async (page, go) => {
  const token = lanternfall("token", "operator", "ops").trim();
  await go("objects/market:stall");
  await signIn(page, token);
  await buyUnanswered(page, "hal");
  const successor = lanternfall("token", "rotate", String(token.split(".").at(-2))).trim();
  await page.getByLabel("Token").fill(successor);
  await press(page, "Sign in");
  await buy(page, "hal");
  assert.equal(apples("hal"), 1, TWICE);
});

inBrowser("a resend that meets a refused token keeps its key", async (page, go) => {
  const token = lanternfall("token", "operator", "ops").trim();
  await go("objects/market:stall");
  await signIn(page, token);
  await buyUnanswered(page, "ida");
  const error = { code: "denied", message: "the token has been revoked" };
  await page.route("**/events/buy", (route) => route.fulfill({ status: 401, json: { error } }), { times: 1 });
  await press(page, "Send");
  await page.getByLabel("Token").fill(token);
  await press(page, "Sign in");
  await buy(page, "ida");
  assert.equal(apples("ida"), 1, TWICE);
});

/** @param {Page} page @param {string} button @param {string} route */
async function pressUnanswered(page, button, route) {
  await loseAnswers(page, route);
  await press(page, button);
  await see(page, ".feed li", "in doubt");
  await page.unroute(route);
}

inBrowser("a key whose handover is in doubt moves once, though the page shows it moved", async (page, go) => {
  await go("world");
  await see(page, '[data-object="ada"]', "brass-key");
  await pressUnanswered(page, "Hand over the key", "**/v1/transfers");
  await see(page, '[data-object="bo"]', "brass-key");
  await press(page, "Hand over the key");
  await see(page, ".feed li:first-child", /to bo.*earlier try/);
  assert.equal(JSON.parse(lanternfall("get", "bo", "--json")).items["brass-key"], 1);
  await press(page, "Hand over the key");
  await see(page, '[data-object="ada"]', "brass-key");
});

inBrowser("a purchase in doubt is made once, though the price changes and the page is reloaded", async (page, go) => {
  await go("world");
  await see(page, '[data-object="market:stall"]', "at 10 coins");
  const before = apples("ada") ?? 0;
  await pressUnanswered(page, "ada buys", "**/events/buy");
  lanternfall("write", "market:stall", "--set", '{"price": 9}');
  await page.reload();
  await see(page, '[data-object="market:stall"]', "at 9 coins");
  await press(page, "ada buys");
  await see(page, ".feed li:first-child", "enjoy");
  lanternfall("write", "market:stall", "--set", '{"price": 10}');
  assert.equal(apples("ada"), before + 1, TWICE);
});

inBrowser("a resend at the node that the page links to keeps its key", async (page, go) => {
  const token = lanternfall("token", "operator", "ops").trim();
  await go("objects/market:stall");
  await signIn(page, token);
  await buyUnanswered(page, "joe");
  signalNode(1, "SIGSTOP");
  try {
    await page.locator("#notice a", { hasText: "node 2" }).click();
  } finally {
    signalNode(1, "SIGCONT");
  }
  await page.getByLabel("Token").fill(token);
  await press(page, "Sign in");
  await buy(page, "joe");
  assert.equal(apples("joe"), 1, TWICE);
});
