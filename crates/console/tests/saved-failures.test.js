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

/** @param {string} id */
const listed = (id) =>
  /** @type {{ number: number }[]} */ (JSON.parse(lanternfall("failed", id, "--json")).failed).map((it) => it.number);

/** @param {import("playwright-core").Page} page */
const rowsOf = (page) => page.locator(".failures li");

inBrowser("a failure that comes while the pointer rests on a row moves no other under it", async (page, go) => {
  light("loft:kiln", 3);
  await go("objects/loft:kiln");
  await rowsOf(page).nth(2).waitFor();
  const [row, before] = [rowsOf(page).nth(1), listed("loft:kiln")];
  const aimed = Number(await row.getAttribute("data-key"));
  await row.getByRole("button", { name: "Clear" }).hover();
  lanternfall("send", "loft:kiln", "light", '{"pots": 1}');
  while (listed("loft:kiln").length < 4) await page.waitForTimeout(20);
  for (let read = 0; read < 2; read += 1) await page.waitForResponse(/\/failed/);
  await page.mouse.down().then(() => page.mouse.up());
  await see(page, "output", `Cleared #${aimed}.`);
  assert.deepEqual(
    listed("loft:kiln").slice(0, 2),
    before.filter((it) => it !== aimed),
  );
  await page.waitForFunction(() => document.activeElement?.closest(".failures"));
  await page.mouse.move(0, 0);
  await rowsOf(page).nth(2).waitFor();
});

inBrowser("an older page that has been cleared gives way to the newest", async (page, go) => {
  light("mill:kiln", 21);
  await go("objects/mill:kiln");
  await see(page, ".card", "1 failed before these.");
  await press(page, "Older");
  await rowsOf(page).nth(1).waitFor({ state: "detached" });
  await press(page, "Clear");
  await rowsOf(page).nth(19).waitFor();
});

inBrowser("a retry that fails again says so, and long arguments can be read to their end", async (page, go) => {
  deploy(
    "horn",
    'return { blow = function(_, event) world.send("hill:horn", "toot", event.args) end, toot = function() error("dented") end }',
  );
  for (const id of ["dale:horn", "hill:horn"]) lanternfall("spawn", id, "--script", "horn");
  lanternfall("send", "dale:horn", "blow", JSON.stringify(`${"o".repeat(900)}finis`));
  await go("objects/dale:horn");
  await see(page, ".failures", "a send from here is listed at its target");
  await go("objects/hill:horn");
  await see(page, ".failures pre", "finis");
  await press(page, "Retry");
  await see(page, "output", /toot has failed again, and is now #\d+/);
});

inBrowser("an event that failed after an effect can only be cleared", async (page, go) => {
  light("pier:kiln", 0);
  assert.throws(() => lanternfall("send", "pier:kiln", "spill"));
  await go("objects/pier:kiln");
  await see(page, ".failures", "spilt");
  assert.deepEqual(await rowsOf(page).getByRole("button").allInnerTexts(), ["Clear"]);
});
