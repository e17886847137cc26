// Failures that no caller has heard are listed, retried and cleared.

import assert from "node:assert/strict";
import { deploy, inBrowser, lanternfall, press, see, signIn } from "./stage.js";

const KILN = `local kiln = {}
function kiln.light(self, event)
  for pot = 1, event.args.pots do world.after(1, "fire", { pot = pot }) end
end
function kiln.fire(self)
  if not self.state.mended then error("<b>cracked</b>") end
  self.state.fired += 1
end
function kiln.glaze(self) world.after(1, "spill") end
function kiln.spill(self)
  self.state.fired += 1
  world.sleep(1)
  error("spilt")
end
return kiln`;

const fired = (/** @type {string} */ id) => JSON.parse(lanternfall("get", id, "--json")).state.fired;

/** @param {string} id @param {number} pots */
function light(id, pots) {
  deploy("kiln", KILN);
  lanternfall("spawn", id, "--script", "kiln", "--state", '{"fired": 0}');
  lanternfall("send", id, "light", JSON.stringify({ pots }));
}

inBrowser("failures are retried and cleared, one by one and all at once", async (page, go) => {
  light("yard:kiln", 25);
  await go("objects/yard:kiln");
  const card = page.locator(".card", { hasText: "Saved failures" });
  await see(page, ".card", "5 failed before these.");
  await see(page, "li .problem", "<b>cracked</b>");
  await press(page, "Older");
  await card.locator("li").nth(5).waitFor({ state: "detached" });
  await card.getByRole("button", { name: "Clear", exact: true }).first().click();
  await see(page, "output", /Cleared #\d+\./);
  await press(page, "Newest");
  await see(page, ".card", "4 failed before these.");
  lanternfall("write", "yard:kiln", "--set", '{"mended": true}');
  await card.getByRole("button", { name: "Retry", exact: true }).first().click();
  await see(page, "pre.state", '"fired": 1,');
  await press(page, "Retry all");
  await see(page, "output", "Retried 23.");
  await see(page, "pre.state", '"fired": 24,');
  await see(page, "li", "No send, timer or watch has a saved failure.");
});

inBrowser("a retry that repeats an effect, and clearing all, are asked for twice", async (page, go) => {
  light("shed:kiln", 0);
  lanternfall("send", "shed:kiln", "glaze");
  await go("traces/shed:kiln");
  await see(page, ".card", /Saved failures.*spilt.*What it did before it failed stands/);
  for (const name of ["Retry", "Clear all"]) {
    const asked = new Promise((resolve) => page.once("dialog", (dialog) => resolve(dialog.dismiss())));
    await Promise.all([asked, press(page, name)]);
  }
  assert.match(lanternfall("failed", "shed:kiln"), /spilt/);
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Clear all");
  await see(page, "output", "Cleared 1.");
  assert.equal(fired("shed:kiln"), 1);
});

inBrowser("another creator is not shown an object's failures", async (page, go) => {
  light("barn:kiln", 1);
  await go("objects/barn:kiln");
  await see(page, "li .problem", "cracked");
  await signIn(page, JSON.parse(lanternfall("token", "creator", "finch", "--json")).token);
  await see(page, ".card", "Only the object's creator and operators can see this.");
  assert.doesNotMatch(await page.locator("main").innerText(), /Saved failures|cracked/);
});
