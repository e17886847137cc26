// What a page shows of a change is that change's own outcome, and what it shows of the world is true.

import assert from "node:assert/strict";
import { join } from "node:path";
import { deploy, folder, inBrowser, lanternfall, loseAnswers, press, see, signIn } from "./stage.js";

/** @import { Page } from "playwright-core" */

const PAINT = `return {
    set = function(self, event) self.state.color = event.args return event.args end,
    wilt = function(self) world.destroy() return "wilted" end,
}`;
const stateOf = (/** @type {string} */ id) => JSON.parse(lanternfall("get", id, "--json")).state;

/** @param {Page} page @param {string} handler @param {string} args */
async function send(page, handler, args) {
  await page.getByLabel("Handler").fill(handler);
  await page.getByLabel("Args").fill(args);
  await press(page, "Send");
}

inBrowser("an event that repeats one whose answer was lost is settled first, also after another", async (page, go) => {
  deploy("paint", PAINT);
  lanternfall("spawn", "yard:fence", "--script", "paint");
  await go("objects/yard:fence");
  await loseAnswers(page, "**/events/set", 1);
  await send(page, "set", '"red"');
  await see(page, "output .problem", "may still apply");
  await send(page, "set", '"blue"');
  await see(page, "output pre", "blue");
  await send(page, "set", '"red"');
  await see(page, "output", "answers the earlier try");
  assert.equal(stateOf("yard:fence").color, "blue");
  await Promise.all([page.waitForResponse("**/events/set"), press(page, "Send")]);
  await see(page, "output pre", "red");
  assert.doesNotMatch(String(await page.locator("output:has(pre)").textContent()), /earlier try/);
  assert.equal(stateOf("yard:fence").color, "red");
});

inBrowser("the answer to a resend is not shown as a new success", async (page, go) => {
  deploy("paint", PAINT);
  lanternfall("spawn", "yard:gate", "--script", "paint");
  await go("objects/yard:gate");
  await loseAnswers(page, "**/events/set", 1);
  await send(page, "set", '"red"');
  await see(page, "output .problem", "may still apply");
  lanternfall("send", "yard:gate", "set", '"blue"');
  await press(page, "Send");
  await see(page, "output", "answers the earlier try");
  assert.equal(stateOf("yard:gate").color, "blue");
});

inBrowser("a handler's own timeout is its outcome, and the next press is a new request", async (page, go) => {
  const stall = `return {
      slow = function() world.sleep(1000) end,
      ask = function(self, event)
          if not self.state.is_back then world.call(event.args, "slow", nil, { timeout_ms = 50 }) end
          return "served"
      end,
  }`;
  deploy("hasty", stall);
  ["lane:stall", "lane:sloth"].forEach((id) => lanternfall("spawn", id, "--script", "hasty"));
  await go("objects/lane:stall");
  await send(page, "ask", '"lane:sloth"');
  await see(page, "output .problem", "timeout");
  assert.doesNotMatch(String(await page.locator("output .problem").textContent()), /It may still apply\./);
  lanternfall("write", "lane:stall", "--set", '{"is_back": true}');
  await press(page, "Send");
  await see(page, "output pre", "served");
});

inBrowser("a handler's own refusal settles a try whose answer was lost", async (page, go) => {
  const ask = 'if not self.state.is_back then error({ code = event.args, message = "away" }) end return "served"';
  deploy("absent", `return { ask = function(self, event) ${ask} end }`);
  for (const code of ["refused", "stale"]) {
    lanternfall("spawn", `lane:${code}`, "--script", "absent");
    await go(`objects/lane:${code}`);
    await see(page, "h2", `lane:${code}`);
    await loseAnswers(page, "**/events/ask", 1);
    await send(page, "ask", `"${code}"`);
    await see(page, "output .problem", "may still apply");
    lanternfall("write", `lane:${code}`, "--set", '{"is_back": true}');
    await press(page, "Send");
    await see(page, "output .problem", "answers the earlier try");
    await press(page, "Send");
    await see(page, "output pre", "served");
  }
});

inBrowser("a spawn is listed, and the result of a handler that destroys its object is shown", async (page, go) => {
  deploy("paint", PAINT);
  await go("objects/meadow:poppy");
  await see(page, "main", "Region meadow is empty");
  await page.getByLabel("Script").fill("paint");
  await press(page, "Spawn it");
  await see(page, ".list li", "meadow:poppy");
  await send(page, "wilt", "");
  await see(page, "main", "There is no such object");
  await see(page, "output pre", "wilted");
  await see(page, "main", "Region meadow is empty");
});

inBrowser("another creator's log is said to be hidden, and not empty", async (page, go) => {
  await go("objects/gate:door");
  await signIn(page, lanternfall("token", "creator", "mia"));
  await see(page, ".card:has(h2:text-is('Log'))", "Only the object's creator and operators");
});

inBrowser("a door that has been deleted is not shown as shut", async (page) => {
  await see(page, "[data-object='gate:door']", /Open|Shut/);
  lanternfall("delete", "gate:door");
  await see(page, "[data-object='gate:door']", "gone");
});

inBrowser("the count that includes scripts says so", async (page, go) => {
  deploy("unused", PAINT);
  const { objects, scripts } = JSON.parse(lanternfall("backup", join(folder, "count.jsonl"), "--json"));
  await go("cluster");
  const tile = page.locator(".tile", { hasText: "Objects and scripts" });
  await tile.getByText(String(objects + scripts), { exact: true }).waitFor();
});

inBrowser("an error after an effect says that the effect stands", async (page, go) => {
  deploy("jug", `return { spill = function(self) self.state.spilt = true world.sleep(1) error("oh") end }`);
  lanternfall("spawn", "yard:jug", "--script", "jug");
  await go("objects/yard:jug");
  await send(page, "spill", "null");
  await see(page, "output .problem", "had an effect before it failed");
});
