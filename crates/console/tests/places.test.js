// A live panel changes under its reader, and keeps that reader's place.

import assert from "node:assert/strict";
import { deploy, inBrowser, lanternfall, see } from "./stage.js";

/** @import { Locator, Page } from "playwright-core" */

const CLOCK = `local clock = {}
function clock._init(self)
  for field = 10, 69 do self.state["field" .. field] = field end
  self.state.a_count = 0
  world.every(100, "tick")
end
function clock.tick(self)
  self.state.a_count += 1
  world.store("counts"):set("latest", string.rep(self.state.a_count .. " ", 300))
  print("tick " .. self.state.a_count)
end
return clock`;

/**
 * Returns once the panel has shown two more answers.
 * @param {Page} page
 * @param {RegExp} path
 */
async function refreshed(page, path) {
  for (let times = 0; times < 3; times += 1) await page.waitForRequest(path);
}

/** @param {Locator} panel @param {"scrollTop" | "scrollLeft"} way */
const placeIn = (panel, way) => panel.evaluate((element, way) => element[way], way);

/** @param {Locator} panel @param {"scrollTop" | "scrollLeft"} way @param {number} pixels */
async function scroll(panel, way, pixels) {
  await panel.evaluate((element, { way, pixels }) => (element[way] = pixels), { way, pixels });
  assert.equal(await placeIn(panel, way), pixels);
}

inBrowser("a changing state, log and store keep their places", async (page, go) => {
  deploy("clock", CLOCK);
  lanternfall("spawn", "tower:clock", "--script", "clock");
  await go("objects/tower:clock");
  await see(page, ".log li", "tick 40");
  const [state, log] = [page.locator("pre.state"), page.locator(".card", { hasText: /^Log/ }).locator(".log")];
  const store = page.locator(".card", { hasText: /^Stores/ }).locator(".scroll");
  await Promise.all([scroll(state, "scrollTop", 400), scroll(log, "scrollTop", 300), scroll(store, "scrollLeft", 200)]);
  const before = await Promise.all([state, log, store].map((panel) => panel.textContent()));
  await refreshed(page, /stores\/counts/);
  const after = await Promise.all([state, log, store].map((panel) => panel.textContent()));
  assert.deepEqual(
    after.map((text, at) => text === before[at]),
    [false, true, false],
  );
  const places = [placeIn(state, "scrollTop"), placeIn(log, "scrollTop"), placeIn(store, "scrollLeft")];
  assert.deepEqual(await Promise.all(places), [400, 300, 200]);
  await scroll(log, "scrollTop", 0);
  await refreshed(page, /v1\/logs/);
  assert.notEqual(await log.textContent(), before[1]);
});

inBrowser("the table of nodes keeps its place in a narrow window", async (page, go) => {
  await page.setViewportSize({ width: 700, height: 800 });
  await go("cluster");
  await scroll(page.locator(".scroll"), "scrollLeft", 100);
  await refreshed(page, /v1\/cluster$/);
  assert.equal(await placeIn(page.locator(".scroll"), "scrollLeft"), 100);
});

inBrowser("a link keeps the focus while its row moves up and down", async (page, go) => {
  const orders = ["abc", "cab", "bca", "acb"];
  let answers = 0;
  await page.route("**/v1/top?by=object*", (route) => {
    const figures = { creator: "wren", cpu_ms: 1, script_ms: 1, turns: 1, messages: 1, logged_bytes: 1 };
    const rows = [...orders[Math.min(answers++, 3)]].map((name) => ({ ...figures, object: `r:${name}` }));
    return route.fulfill({ json: { rows, seconds: 60, total_cpu_ms: 3, unreachable: [] } });
  });
  await go("top");
  await page.getByRole("link", { name: "r:c" }).focus();
  for (const order of orders.slice(1)) {
    await see(page, "tbody", new RegExp([...order].map((name) => `r:${name}`).join(".*")));
    assert.equal(await page.evaluate(() => document.activeElement?.textContent), "r:c");
  }
  await go("scripts");
  await page.locator("h3:text('Busiest scripts') + ul").getByRole("link", { name: "clock" }).focus();
  await refreshed(page, /v1\/usage/);
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "clock");
});

inBrowser("no page is wider than a phone", async (page, go) => {
  await page.setViewportSize({ width: 360, height: 740 });
  for (const [route, selector, text] of [
    ["world", ".legend", "ms old"],
    ["region", "td", "plaza:"],
    ["objects/tower:clock", ".log li", "tick"],
    ["scripts/clock", ".log li", "tick"],
    ["top", "td", "operator"],
    ["traces", "span", "newest first"],
    ["cluster", ".tile", "5 of 5"],
    ["creators", "p", "No creator is suspended."],
  ]) {
    await go(route);
    await see(page, selector, text);
    assert.deepEqual([route, await page.evaluate(() => document.documentElement.scrollWidth)], [route, 360]);
  }
});

inBrowser("a selection in the state outlasts a field that is added above it", async (page, go) => {
  lanternfall("spawn", "attic:trunk", "--state", '{"m": "moth", "z": "zither"}');
  await go("objects/attic:trunk");
  await see(page, "pre.state", "zither");
  await page.locator("pre.state").evaluate((state) => {
    const line = [...state.childNodes].find((it) => it.textContent?.includes("zither"));
    if (line) getSelection()?.setBaseAndExtent(line.firstChild ?? line, 8, line.firstChild ?? line, 14);
  });
  lanternfall("write", "attic:trunk", "--set", '{"a": 1}');
  await see(page, "pre.state", '"a": 1');
  assert.equal(await page.evaluate(() => String(getSelection())), "zither");
});
