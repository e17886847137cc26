// The editor runs, hides and deletes only the code that its user means.

import assert from "node:assert/strict";
import { deploy, edition, inBrowser, lanternfall, loseAnswers, press, running, see, signIn } from "./stage.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page @param {(route: string) => Promise<unknown>} go @param {string} name @param {string[]} sources */
async function open(page, go, name, sources) {
  sources.forEach((source) => deploy(name, source));
  lanternfall("spawn", `kiosk:${name}`, "--script", name);
  await go(`scripts/${name}`);
  await see(page, "[role=status]", "This is the deployed code");
}

inBrowser("a rollback passes over code that was rolled back from", async (page, go) => {
  await open(page, go, "almanac", [1, 2].map(edition));
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  await page.getByLabel("Source").fill(edition(3));
  await press(page, "Deploy");
  await see(page, "[role=status]", /Deployed \w{12}/);
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  assert.equal(running("kiosk:almanac"), 1);
});

inBrowser("a rollback whose answer was lost is said to have applied, and is not made twice", async (page, go) => {
  await open(page, go, "bulletin", [1, 2, 3].map(edition));
  await loseAnswers(page, "**/rollback?*");
  await press(page, "Roll back");
  await see(page, "[role=status]", "Your last change has applied");
  await page.unroute("**/rollback?*");
  await press(page, "Roll back");
  await see(page, "[role=status]", "Choose the version");
  assert.equal(running("kiosk:bulletin"), 2);
});

inBrowser("a version that was deployed while the page asked is not deleted", async (page, go) => {
  await open(page, go, "chronicle", [edition(1)]);
  page.once("dialog", (dialog) => (deploy("chronicle", edition(2)), dialog.accept()));
  await press(page, "Delete");
  await see(page, "[role=status] .problem", "changed from somewhere else");
  assert.equal(running("kiosk:chronicle"), 2);
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Delete");
  await see(page, "[role=status]", "Deleted");
});

inBrowser("a rollback past a state_version is asked about first", async (page, go) => {
  const second = "return { state_version = 2, _upgrade = function() end, edition = function() return 2 end }";
  await open(page, go, "digest", [edition(1), second]);
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog").then(async (asked) => (await asked.dismiss(), asked)),
    press(page, "Roll back"),
  ]);
  assert.match(dialog.message(), /will refuse its events/);
  assert.equal(running("kiosk:digest"), 2);
});

inBrowser("an object's link does not pass off the operator's script as a new one", async (page, go) => {
  deploy("common", edition(1));
  await go("objects/plot:sign");
  await signIn(page, lanternfall("token", "creator", "mia"));
  await page.getByLabel("Script").fill("common");
  await press(page, "Spawn it");
  await page.getByRole("link", { name: "common", exact: true }).click();
  await see(page, "[role=status]", "its objects run the operator's");
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog").then(async (asked) => (await asked.dismiss(), asked)),
    press(page, "Deploy"),
  ]);
  assert.match(dialog.message(), /hides the operator's common/);
  assert.equal(running("plot:sign"), 1);
});

inBrowser("a discarded draft is no longer listed as unsaved", async (page, go) => {
  await open(page, go, "epistle", [edition(1)]);
  await page.getByLabel("Source").fill(edition(2));
  await page.reload();
  await see(page, ".scripts li", "unsaved");
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Discard changes");
  await page.locator(".scripts li", { hasText: "unsaved" }).waitFor({ state: "detached" });
});
