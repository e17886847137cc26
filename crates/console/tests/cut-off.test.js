// The switch of the machine that serves the page dies, and its nodes live on.

import assert from "node:assert/strict";

process.env.DEMO_OPTIONS = "--nodes 8 --machines 4";
const { inBrowser, killSwitch, openTab, see } = await import("./stage.js");

inBrowser("a node that is cut off says so of itself, and blames no other", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "8 of 8");
  const tab = await openTab(page, "objects/ada");
  await see(tab, "dd", "coins");
  killSwitch(0);
  for (const shown of [page, tab]) await see(shown, "#notice", "Node 1, which serves this page, is cut off");
  await see(page, ".tile", "? of 8");
  await see(page, "#notice a", /node [2-8]/);
  assert.doesNotMatch(String(await page.locator("main").textContent()), /shards wait/);
  await page.reload();
  await see(page, "main .problem", "cut off");
  await see(page, "main a", /node [2-8]/);
  assert.doesNotMatch(String(await page.locator("main").textContent()), /token was refused/);
});
