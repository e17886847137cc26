// Typing, selecting and mistakes have the results that they have in any other page.

import assert from "node:assert/strict";
import { deploy, edition, inBrowser, press, see, signIn } from "./stage.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page @param {(route: string) => Promise<unknown>} go @param {string} name */
async function edit(page, go, name) {
  deploy(name, edition(1));
  await go(`scripts/${name}`);
  await see(page, "[role=status]", "This is the deployed code");
  return page.getByLabel("Source");
}

inBrowser("undo goes back past a Tab", async (page, go) => {
  const source = await edit(page, go, "ledger");
  await source.focus();
  for (const key of ["End", "a", "Tab", "b"]) await page.keyboard.press(key);
  assert.equal(await source.inputValue(), `${edition(1)}a    b`);
  for (let undone = 0; undone < 3; undone += 1) await page.keyboard.press("Control+z");
  assert.equal(await source.inputValue(), edition(1));
});

inBrowser("the line of an error comes into view", async (page, go) => {
  const source = await edit(page, go, "scroll");
  await source.fill(`${"\n".repeat(168)}return )${"\n".repeat(100)}`);
  await press(page, "Deploy");
  await see(page, ".gutter .bad", "169");
  const [line, frame] = [await page.locator(".gutter .bad").boundingBox(), await page.locator(".editor").boundingBox()];
  assert.ok(line && frame && line.y >= frame.y - 1 && line.y < frame.y + frame.height);
});

inBrowser("an outdated draft is shown with the deployed code, and one's own delete outdates none", async (page, go) => {
  await (await edit(page, go, "tally")).fill(edition(2));
  deploy("tally", edition(3));
  await page.getByText("The code that is deployed now").click();
  await see(page, "details pre", edition(3));
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Delete");
  await see(page, "[role=status]", "Deleted.");
  await press(page, "Deploy");
  await see(page, "[role=status]", /Deployed \w{12}/);
});

inBrowser("a selection and the focus outlast a refresh", async (page, go) => {
  const refreshed = async (/** @type {RegExp} */ path) => [
    await page.waitForResponse(path),
    await page.waitForRequest(path),
  ];
  await go("objects/market:stall");
  await page.locator(".card", { hasText: "Recent transfers" }).locator("td").first().selectText();
  await refreshed(/transfers/);
  assert.match(await page.evaluate(() => String(getSelection())), /\d:\d/);
  await go("cluster");
  await page.getByRole("button", { name: "Takeovers" }).focus();
  await refreshed(/v1\/cluster$/);
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "Takeovers");
});

inBrowser("a read that timed out is not said to have applied", async (page, go) => {
  const error = { code: "timeout", message: "the request may have applied" };
  await page.route("**/transfers?*", (route) => route.fulfill({ status: 504, json: { error } }));
  await go("objects/market:stall");
  await see(page, ".problem", "Could not be read in time");
});

inBrowser("a browser that is offline blames no node", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "5 of 5");
  await page.context().setOffline(true);
  await see(page, "#notice", "This browser is offline");
  assert.doesNotMatch(await page.locator("main").innerText(), /stopped answering/);
});

inBrowser("dots for an id and spaces for a token get plain words", async (page, go) => {
  await go("objects/..");
  await see(page, ".note", ".. is not an id");
  await signIn(page, "  ");
  await see(page, ".problem", "only spaces");
});
